# SECURITY-1132: an outdated summary let a template admit a convicted host

**Found by** a test of the fix for SECURITY-1001. `wait` wrote `summary.json` at a missed deadline. The operator extended the run, a host was convicted, and the servers stopped. `init --template` wrote a bundle for that host.

**Cause.** Any summary counted as the complete list of convictions, and skipped the refusal for a run whose end nobody has seen.

**Options.** Deleting the summary when the run continues fails if it was extended from another machine. Ignoring summaries loses the convictions of earlier releases.

**Fix.** A summary always adds its hosts, but replaces the refusal only if it describes the final round.

**Cost.** An audited run that stopped unfinished needs its servers, its archive or `run.revoked_workers = []` to be a template, also after `wait`.

**Test.** `test_convictions_that_paused_the_run_pass_to_the_templates_after_its_servers_are_lost` in `tests/cli/test_pardon.py`.
