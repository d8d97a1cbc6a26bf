# Two processes with one worker identity

## Problem

Two DDP ranks joined under one index. Each subscription ended the other's without a word, both reconnected ten times a
second, and their models diverged from round 2. A restarted worker looks the same to a coordinator at first: a new
subscription while the old one is still open, since a host that lost power closes nothing.

## Options

| Option | Why not |
|---|---|
| Refuse the second subscription. | A restarted worker waits 6 s or more, until TCP gives up on its predecessor. |
| Ping the first, and refuse the second if it answers. | The restart waits for a timeout, and a slow answer is taken for death. |
| The newer process wins, and the older one ends. | A dead process's delayed request would end its live successor. The error also goes to the process that did nothing wrong, and a supervisor that restarts it makes the two end each other in turn. |
| Remember random process tokens, and refuse one that returns. | The same delayed request, and state that a restarted coordinator loses. |
| The replaced process reclaims its subscription (chosen). | |

A new subscription replaces the old one at once, with close code 4001. Only a live process reads that, and it subscribes
again at `/subscribe/reclaim`. That closes the other subscription with 4002, and a process that reads 4002 ends with a
ConfigError. No token, timer or stored state is needed. A worker's own reconnection is safe, because the close code goes to
the connection that it abandoned.

The second process lives for about one TLS handshake, and may deliver a valid contribution in that time. Two coordinators can
see them in opposite orders, so only the leader sends 4002: see [HANG-29](bugs/hang-29-launcher-races.md).
