# Clipping, in total and per tensor

Norms are exact, so clipping holds even against an attacker who knows the projection. Figures are from a single-process
simulation, one run each.

## The limit

The first limit was 1.5 times the median norm. Recorded honest norms reach 2.8 times the median with very unequal
shards (90th percentile: 1.8) and 2.5 at Dirichlet 0.01, so it clipped more than a tenth of the honest workers there.

The limit is now 1.25 times the (f + 1)-th largest norm. Attackers can raise that norm only to the largest honest one.
With equal shards it comes to about 1.5 times the median again. With clipping alone on the long-tail task, honest
workers kept 99.9% of their weight. A second limit of 4 times the median remains for more than f attackers.
Tighter limits gained nothing against flipped updates (cnn-under-attack.md).

## Small tensors

A bias vector has a tiny share of the norm and of the sketch, so an attacker could put its whole budget there. Each
tensor is limited to twice its (f + 1)-th largest norm; honest tensors reached 1.6 times that, and 2.9 times the median.

A factor on one tensor has a flaw (reasoned, not run): the sketch covers the whole update, so the filter would see what
was sent while the sum used something else. An attacker could push a tensor for seven rounds and cancel that in the
history with one large, clipped round.

| Option | Problem |
|---|---|
| A factor per tensor | The flaw above |
| The smallest tensor factor for the whole update | One odd bias vector drops an honest worker |
| A sketch per tensor | 161 times the traffic for a ResNet-50 |
| **Per tensor up to 5% of the norm limit; beyond that, the whole update** | A large tensor that at most f workers train scales those workers down |

Shifting only the output bias cost 0.7 points at 64 workers and 300 rounds, of which 0.4 is the loss of the attackers' data.

Within its limit, a tensor that is a negligible share of a large model is invisible to the filter. The attackers' shift
there is bounded by twice an honest update's norm, times their share, times the amplification of drift correction.
That case was not measured: the simulated models have at most 15,000 values.
