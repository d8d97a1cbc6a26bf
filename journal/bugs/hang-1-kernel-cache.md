# HANG-1: a damaged kernel cache stopped every start

**Found by** the tester of dependencies. After a power loss within 30 s of a host's first start, every process failed at
import with `EOFError`.

**Cause.** Numba renames its cache files without fsync, and handles only a missing file. A cache that cannot be written
raised too.

**Fix.** If compiling with the cache fails, `compile_kernel` empties the cache's index and tries again, and then
compiles without a cache. An error in the kernel itself is raised by that last attempt.

**A relative**, ported from 4564a81: Numba invalidates an entry only when the kernel's own file changes, so a kernel
kept the machine code of a callee that an upgrade had changed. The cache file's name now has a checksum of both files.

**Cost.** A process without a usable cache compiles at each start. A file whose machine code is damaged while its pickle
stays valid is not detected.

**Test.** `tests/algorithm/test_kernel_cache.py`.
