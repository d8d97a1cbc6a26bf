# WRONG-1266: a stream is reopened although nothing has changed

`test_stream_stays_open_until_the_script_changes_it` failed when it was the first test of its process to use that stream's class. This was before the change was released.

Since a fix of [WRONG-1054](wrong-1054-stale-loader.md), the snapshot of a stream includes its class attributes. The worker took the snapshot and then wrapped `set_epoch` in the class, so its own change made each process reopen the stream once, and load the pass's earlier batches again.
It now wraps the method first, which costs nothing.

Test: `test_first_use_of_a_streams_class_is_no_change` in tests/pytorch/test_loader_changes.py.
