# HANG-3: a mistyped host name crashed running servers

**Found by** the tester of dependencies. `init` accepted `server-d..invalid`, and every coordinator and replica that
read the file crashed with `UnicodeError`.

**Cause.** The pattern for hosts accepted empty labels, labels over 63 characters and invalid IP addresses, which the
resolver and the URL builder reject with a `ValueError`.

**Fix.** The cluster file refuses them, so `init` fails and a running server ignores the edit. No host reaches the
transport by another way, so the transport needed no second check. It has no cost.

**Test.** `tests/test_config.py`.
