# HANG-69: workers with scaled rates and one floor are refused

Found by the retester of training.

The digest of WRONG-12 holds the rate relative to the initial one, which depends on the initial rate if the schedule has an absolute floor, such
as `eta_min`. The leader now compares only workers with the same initial rate. So a schedule that differs along with its initial rate is not detected.
`test_workers_with_other_initial_rates_and_one_floor_are_not_compared` in tests/pytorch/test_schedule_agreement.py shows it.
