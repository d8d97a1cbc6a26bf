# WRONG-1261: a restart takes its first step with the initial `requires_grad`

A test that compared ordinary scripts with the previous release found it, before the change was released. A script unfroze its head under `if epoch == 3`, and then trained only the head. After one kill, `backward` raised in every restart.

## The cause

The fix of [WRONG-1157](wrong-1157-restored-flags-skip-guarded-code.md) restored the flags only after one step, so that a test of a flag inside the batch would see the initial value. Not every script can take that step.
It also restored the modules' modes only along with a flag, so a script that assigns its flags in every epoch, but its modes once, lost them.

## Options

| Option | Verdict |
|---|---|
| Restore at once if the previous process died before its first step | It needs a crash and a stored fact. |
| Restore only the flags that become true before the first batch | A step can also fail on a flag that should be false, as in `numpy()` of a frozen encoder's output. |
| Restore before the top of the epoch, as the previous release did | Code under `if not weight.requires_grad` is then silently absent for the rest of the run. |
| **Restore after the top of the epoch, before the first batch** | Chosen. Every batch has the recorded flags and modes. |

## Cost and limits

No step is undone any more. Code that tests a flag inside a batch is skipped again, which is WRONG-1157's expected failure.
The code at the top of a restart's first epoch sees the initial flags, so a list of trainable parameters that it builds is the initial one for that epoch. No order serves both that code and a guard; the guard's harm lasts longer.

Test: `test_first_batch_of_a_restart_has_the_recorded_flags_and_modes` in tests/pytorch/test_loop_record.py.

That choice caused [WRONG-1267](wrong-1267-late-restoration-freezes-layers.md), so the third option replaced it.
