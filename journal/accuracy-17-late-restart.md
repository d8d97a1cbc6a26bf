# ACCURACY-17: a restart near the end exports a worse model

**Found by** the tester of the operator's tools. With skewed labels and a constant rate, a stop after round 39 of 40
cost 5 to 41 points. A cosine schedule held.

**Likely cause.** All workers lose their drift correction and momentum together.

**Open.** No fix was tried, and no test shows it yet.
