# SECURITY-1003: a presigned URL's signature was printed

**Found** by a test against the libraries' documented behavior. With a server that answered 503, `init --initial-model URL` printed the signature ten times.

**Cause.** fsspec logs each retry with the URL and the `repr` of the error. In the final error, yarl had decoded `%2F` and not `%2B`, so replacing the known query failed.

**Fix.** Errors and the records of the `fsspec.http` logger lose the user and everything from the `?` on, whatever its encoding. A pattern for the URL alone would not do: the `repr` also has the Authorization header, and a decoded query can have spaces and quotes.
A password with an unescaped `/`, `?` or `#` was parsed as a path and printed, and is now refused. The stored names, in the retention and in the cache of models, never had a query.

**Tests.** `test_no_message_has_a_secret_of_a_url` and `test_password_that_would_be_parsed_as_a_path_is_refused` in `tests/cli/test_remote_faults.py`.
