"""The leader's side of replay audits. Start with keeper.py; journal/audit-leader.md has the reasons.

    auditor --poll--> leader --task: headers, slice hashes--> auditor --report--> leader
                      leader --announcement: state request--> worker --state--> auditor

Each contribution's header has a `ReplayClaim`, and aggregators report the hash of each slice that they receive. The
leader picks from round r only once round r + 1 has committed, with a secret that only coordinators have. The rule's
state has the picks and the hashes, so a verdict is durable with the next round. A conviction is committed at once, as a
change of the membership. Unlike a revocation, it is in neither the commit log nor the cluster file, so a pardon can
undo it. The audits of a former leader are lost, and a lost audit of a suspect starts again.
"""
