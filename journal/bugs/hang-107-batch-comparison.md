# HANG-107: a restarted worker skipped through a shuffled loader

**Found by** the tester of the worker API. With a sampler of NumPy integers, or a stream of objects, a restart loaded over 3,200 samples where 16 to 48 suffice.

**Cause.** The comparison of first batches knew a list of types, and counted any other value as equal. A queue of such batches lost them.

**Failed attempts.** HANG-43, HANG-95, WRONG-91 and HANG-102 each added types to that list.

**Fix.** A batch is reduced to a fingerprint as soon as it is read, so a reused buffer no longer equals itself. Arrays are hashed, which makes NaN equal to NaN,
and other objects give their state through the pickle protocol. A value whose reading raises an exception equals nothing.

The tester's stream was still skipped after that, because [WRONG-22](wrong-22-replayed-batches.md) gives both epochs the same random numbers. Two consecutive batches are now also drawn from one
state of torch's generator. If they are equal, and differ from the first, the position does not matter and nothing is skipped.

**Cost.** A fixed order is replayed if its batches have an unreadable part and no labels, as in the open case of [WRONG-22](wrong-22-replayed-batches.md).
A batch that refers to a large dataset takes up to 5 s to read, four times a restart. A queue that refills one buffer is not skipped, but the up to four batches
that it gets back all hold the last one's values. Any other stream that shuffles with a global generator is still skipped, as WRONG-22 decided. A fixed order whose second and third batches are identical, and differ from its first, is replayed.

**Test.** tests/pytorch/test_batch_comparison.py.
