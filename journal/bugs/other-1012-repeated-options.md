# OTHER-1012: a batch script of release 0.1.0 could not resume its run

**Found by** a test of upgrades. That script repeats `init` with its options, which exited with 2 after the upgrade.

**Cause.** `init` built a whole file from the options and today's defaults, and compared it with the stored one. The file does not say which values came from options. So every changed default, such as `download_bits`, broke every such script, and so did the changed placement of replicas on two hosts.

**Options.** Storing the options would be exact, but the released files lack them. Comparing only the given options would accept a command that has lost its `--auditors` or `--quorum`.

**Fix.** The comparison takes from the stored file what releases choose: `[algorithm]` except its rule, and the placement of the roles if the hosts and the first port are equal. Any `--set` is applied on top, so a different value is still refused.

**Cost.** A repeated command that omits an earlier `--set algorithm.KEY` keeps the file's value, as `init` without options does, where it was refused before.

**Test.** `test_repeated_options_accept_the_defaults_of_an_earlier_release`.
