# Validation does not count against the step rate

## Problem

The deadline follows the median worker's last round. When all workers validate once in 50 steps, for as long as 40 steps take,
the round with the validation was cut short, and the next got a deadline three times too long.

## Options

| Option | Why not |
|---|---|
| The script marks its validation | Every script would have to, and a checkpoint or a slow log has the same effect. |
| Add the mean pause to every deadline | With a straggler, every round lasts until its deadline. |
| Workers report a pause, and the leader moves the deadline | A new message and a deadline that can grow, for what the worker can predict. |
| The worker finds its pauses, leaves them out of its rate, and adds those that their period puts into the next round | Chosen. |

The leader still takes the median, so a minority cannot stretch a round. The first two pauses cannot be predicted. But a round that
is still open after a pause beyond its deadline lacks its quorum, so the others have paused too, and the worker goes on.
Slow steps in a row are a new rate, not pauses; otherwise a worker that slows down would overrun the deadline.

Measured on one machine, with three workers and 20 steps of 50 ms per round: a mean of 19.8 steps.

Workers whose epochs end in different rounds do not get this: each loses its pause from one round's steps.
