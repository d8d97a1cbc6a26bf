# WRONG-1260: the checks of a schedule step the script's own inner scheduler

A test that compared ordinary scripts with the previous release found it, before the change was released. A warm-up wrapper stored its inner scheduler's state under another key than the attribute's name. Its rate never decayed, and the run reached 89.9% in place of 92.4% (measured on one machine, one run each).

## The cause

The fixes of [WRONG-1058](wrong-1058-schedule-length-and-unit.md) and WRONG-1154 copied only the attributes whose names are keys of the state dict. The copy kept the real inner scheduler, and the length check stepped it 100,000 times.
Reading the code showed the same mistake in the preview of later rates: it restored the state dict, but not a list of milestones that the state dict omits and `step` consumes.

## Options

| Option | Verdict |
|---|---|
| Copy all attributes deeply | An attribute may hold a model or a trainer ([WRONG-1265](wrong-1265-scheduler-copy-includes-the-trainer.md)). |
| Stop simulating and previewing a script's `step` | It reopens WRONG-1058 and WRONG-1061. |
| **Copy the containers of all attributes, and replace the schedulers and the optimizer in them** | Chosen. The preview also runs on such copies. |

Other objects are copied only if the state dict holds them. The length check therefore steps a copy only if the scheduler holds nothing but plain data, also when it has no `step` of its own.

## Cost

No step costs more. A recursive formula that can reach another object is not judged by its length, as in the previous release.

Tests: `test_checks_do_not_step_an_inner_scheduler_that_the_state_dict_nests` and the test after it in tests/pytorch/test_rising_rate.py.
