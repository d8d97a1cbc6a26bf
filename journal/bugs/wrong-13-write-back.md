# WRONG-13: optimizers that write their weights back pass

Found by a review of the code.

## Symptom and cause

The watch ended after 64 samples, so it missed Lookahead with a longer period. The probe required a change along the shift,
which FTRL's own steps hide.

## Fix

The watch samples 48 values for the whole run, and before each upload looks for an exact interpolation toward any of the last
8,192 samples. The probe also compares two copies with the same gradients, of which one was shifted. It was tested on an
implementation of FTRL, not on A2Grad or the 139 optimizers of the earlier survey.

## Cost

Two small samples per step, and two more temporary copies of an optimizer that is not from `torch.optim`.

## Test

The long periods in tests/pytorch/test_weight_copies.py, and
`test_optimizer_that_computes_the_weights_from_its_state_is_refused` in tests/pytorch/test_final_and_late_models.py.
