# WRONG-29: replaced replicas lost the timings

The tester of the operator's tools replaced each replica in turn, and a good run got exit code 8. A replica that caught up copied no timings, and the statistics took the size of the fleet from them. They now take it from each record's membership, and replicas copy missing timings from their peers. Cost: a replica with a gap downloads all of its peers' timings.

Test: tests/inspection/test_lost_timings.py.
