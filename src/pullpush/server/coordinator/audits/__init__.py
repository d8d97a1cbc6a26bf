"""The leader's side of replay audits. Start with keeper.py; journal/audit-leader.md has the reasons.

    auditor --poll--> leader --task: headers, slice hashes--> auditor --report--> leader
                      leader --announcement: state request--> worker --state--> auditor

Each contribution's header has a `ReplayClaim`, and aggregators report the hash of each slice that they receive. The
leader picks from round r only once round r + 1 has committed, with a secret that only coordinators have. The rule's
state has the picks and the hashes, and is stored with each round. An audit that did not pass is also committed at once,
in the roster, so that it survives a leader even if it pauses the run. A conviction is in the commit log too, but
unlike a revocation it can be pardoned. The audits of a former leader are lost; a suspect's start again.

Each decision about a worker has one owner: see journal/standing.md.
"""
