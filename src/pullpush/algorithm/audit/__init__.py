"""The aggregation rule of a run whose workers' rounds are replayed by trusted auditors. See journal/audit-rule.md.

Every function takes an `AuditState` and returns a new state, without I/O, a clock or randomness of its own:

- `weights.weigh_round`, once per round;
- `picks.assign_audit`, whenever an auditor is idle, and `verdicts.apply_result` when the audit has finished;
- `spares.list_replacements` after each commit, and `spares.replace_worker` when an index has a new host.
"""
