# ACCURACY-6: a tensor that one worker trains never changed

The tester of workers found it. Four honest workers with one head each reached 38%, against 99.6% under `mean`.
The tensor clip used the second largest norm even with f = 0, and that norm was zero.

It now uses the (f + 1)-th largest, as documented, so no single tensor is clipped with f = 0. The whole update's clip still uses the second largest, which protects a small fleet from one broken machine.
The tester's case now gives 99.6% on every head. `test_tensor_that_one_worker_trains_keeps_its_weight_if_f_is_zero` shows it.

With f of 1 or more, a tensor that at most f workers train still never changes. It looks the same as an attack on a tensor that no honest worker trains, and is listed under ACCURACY-13.
