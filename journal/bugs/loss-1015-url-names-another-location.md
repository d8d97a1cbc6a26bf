# LOSS-1015: the only copy went to a new bucket or to `./localhost/`, and an export hid an archive

**Found** by a test against the libraries' documented behavior. `--keep-rounds` to `s3://modles/night` created that bucket, `file://localhost/PATH` was a relative path, and after an export to an archive's URL `verify` said that the archive was a file.

**Cause.** A failed write called `makedirs`, which creates a bucket in s3fs. The host of a file URL was taken as a directory. In S3, an object and a prefix can share a name.

**Fix.** No remote directory is created: object stores need none, and archives are written only to those. A missing bucket fails the first listing, before any write, which matters for a service that creates a bucket on a PUT.
A file URL follows RFC 8089, and another host is refused. An export refuses a name with objects under it, even with `--overwrite`, at the cost of one listing. A location with `rounds/` opens as an archive whatever object shares its name.
The container of an `abfs://CONTAINER@ACCOUNT` URL now stays in the name that the replicas store; that was found by reading, and Azure was not run.

**Tests.** `test_no_command_creates_a_bucket`, `test_export_cannot_hide_an_archive` and `test_file_url_names_a_path_on_this_host` in `tests/cli/test_remote_faults.py`.
