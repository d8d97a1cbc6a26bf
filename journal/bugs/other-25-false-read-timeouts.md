# OTHER-25: with aiohttp 3.14.1, `get_status` reported a healthy leader as unreachable

**Found by** `make test-lowest`. Four tests that poll one `Client` failed with "Timeout on reading data from socket".

**Cause.** It lies in aiohttp; the mechanism was not traced. With 3.14.1, 5 of 12 repetitions failed. With 3.14.2 and no other change, none of 24 did.

**Fix.** The lowest version is 3.14.2. That costs nothing.

**Test.** `make test-lowest ARGS=tests/faults/test_file_versions.py`.
