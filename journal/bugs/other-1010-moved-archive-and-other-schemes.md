# OTHER-1010: a moved archive was adopted only if its path sorted later, and only S3 URLs worked

**Found** by tests of the operator's commands and of the libraries. After `scratch` and then `durable`, the replicas still named `scratch`. `verify` of an `http://` archive said that it was a file.

**Cause.** Two retentions of one round were ordered by the archive's name. For HTTP, `isfile` means that the URL answers. SFTP rejects the option that turns the listings' cache off, and FTP's threads shared one connection.

**Fix.** A retention counts the changes of its archive. The archiver verifies a new archive at least as far as the old one, so a larger `--keep-rounds` also moves it, and an open client asks again after a failed read.
An archive is read at any URL, with one call at a time on a synchronous file system. It is written only to directories and object stores, and other schemes are refused before any write: they overwrite in place, and fsspec's generic rename is a copy.
SFTP and FTP were not run; the test has a file system with their two restrictions.

**Tests.** `test_moved_archive_is_adopted_whatever_its_name` in `tests/inspection/test_archive_destination.py`; `test_archive_on_a_web_server_is_read_and_not_written` and `test_synchronous_file_system_gets_one_call_at_a_time_with_a_timeout` in `tests/cli/test_remote_faults.py`.
