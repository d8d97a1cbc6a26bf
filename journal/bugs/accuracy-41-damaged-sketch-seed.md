# ACCURACY-41: a flipped bit in one aggregator's sketch seed went undetected

**Found by** the fixer of the rule, from a tester's lead.

**Cause.** `sketch.seed` held a decimal number with no checksum. With another seed, one site's sketches are unrelated to the others'. In a simulation of 20 workers, whose f + 1 holders of four classes spanned two sites,
the worst class fell from 50% to 3% and the accuracy by 5 points. `mixture` lost nothing, and a change of the seed on all aggregators in round 30 cost at most 0.2.

**Fix.** A new seed has the remainder 1 modulo a prime of 61 bits. An aggregator refuses to start with any other, and names the remedy. The file is still one number, so every release reads it.

**What remains.** Seeds of releases up to 0.2.1 are below 2^128 and have no checksum. Only a character that is not a digit is detected in them.

**Test.** tests/algorithm/test_sketch_seed.py.
