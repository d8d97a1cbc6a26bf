# LOSS-13: the scrub missed damage beneath cached files

**Found by** the review of dependencies. It was found by reading.

**Cause.** The scrub's own reads kept the files in the page cache, so it never read the disk again.

**Fix.** The scrub, `verify` and the rereading in `archive` evict each file with `POSIX_FADV_DONTNEED` before they read
it.

**Cost.** The scrub's twentieth of the time is now disk reads. Systems without `posix_fadvise` still read the cache.

**Tests.** `test_scrub_finds_damage_beneath_the_page_cache` in `tests/server/test_repair.py`, which simulates the disk:
the damage appears at the eviction. It was not shown on a block device.
