# OTHER-4: the documents contradict each other

**Found by** the review of f832a16. It listed 18 contradictions.

**Done.** The README names the revision of its figures, the worst known attack, and `resume` as the exception to P1 and
P2.

**Open.** The other contradictions have not been checked against the current documents.
