# WRONG-1063: class names were not compared behind a wrapper, or between two holders

**Found by** a test of ordinary training scripts. A shard that lacked one class shifted its labels, and cost 5 points with exit code 0.

**Behind a wrapper.** Only torch's own wrappers were opened. Now the search goes through every attribute that holds a dataset, and stops at the outermost one with names, since a wrapper that has names may have mapped the labels.
The cost is that a wrapper which maps differing shards' labels and names no classes is now stopped; the error names `class_names`.

**Two holders: open, and no fix exists.** Take f = 1 and the lists `ab`, `ab`, `abcd` and `abdc`. In one history, the last worker is honest and has exchanged two classes. In the other, it is hostile.
The leader receives the same messages. If it stops either holder, a hostile worker can stop every worker with a rare class, by listing all classes in another order, which breaks P5.
A script avoids the case by declaring all classes on every worker.

**Tests.** `test_names_are_found_behind_any_wrapper_that_has_none`, and the expected failure `test_two_holders_that_exchange_their_classes_are_stopped`.
