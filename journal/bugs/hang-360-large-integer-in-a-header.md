# HANG-360: one worker's header stopped the whole run

**Found by** listing the fields that a worker chooses. `first_layer.layer` of the BatchNorm report was the only integer of a contribution's header with no limit. With 2^70 in it, five mock workers and real servers committed no round, and `status` said "no aggregator is reachable".
Every rule was affected, also for a model without BatchNorm.

**Cause.** The header is JSON, which has integers of any size. The aggregator copies it into a MessagePack report, which raised `OverflowError`. It reconnected, and tried the same receipt again, 288 times in 15 s.

**Fix.** The field is limited to the number of tensors, so the aggregator refuses that upload. The header is the only JSON that a server takes from a worker.

**Test.** `test_header_with_an_integer_beyond_64_bits_does_not_stop_the_run` in `tests/server/test_audit_protocol.py`.
