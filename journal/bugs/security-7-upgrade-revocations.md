# SECURITY-7: the upgrade forgot revocations

The tester of the operator's tools revoked a worker under 0.1.0, and the next `init --template` admitted it. That release stored revocations only on the servers, and the failed read was ignored. If summary.json lacks `revoked` and no record can be read, `init` now refuses unless the template has `run.revoked_workers`. A run without a summary was still taken for one that never started, so the same now holds for any cluster file of that release that has credentials beside it. Cost: such a run that really never started needs `revoked_workers = []` too.

Test: tests/cli/test_first_release_inputs.py.
