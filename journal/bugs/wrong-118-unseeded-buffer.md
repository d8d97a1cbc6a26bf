# WRONG-118: a resumed run ignored a changed unseeded buffer

**Found by** the tester of the recent changes. The scale of a buffer of random Fourier features was changed from 1 to 10 in a settings file. `run` resumed with no message, and exported scale 1.

**Cause.** Every buffer that varied with the entropy was accepted, for the sake of the statistics that a dry run leaves ([WRONG-107](wrong-107-capture-environment.md)).

**Fix.** Under round 0's random state, that exemption no longer covers a buffer that still has its initial values in the last round. Such a buffer is compared like a parameter.
Exempting BatchNorm's names was not taken, since other layers keep statistics too.

**Cost.** `run` replays the last round if a buffer differs. Statistics of an unseeded model that a dry run on another batch sets, and training never updates, are now refused, as those of a seeded model are.

**Test.** `test_changed_unseeded_buffer_that_training_keeps_is_refused`.
