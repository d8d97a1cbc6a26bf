# HANG-1070: an aggregator's receipts travelled in one message

**Found by** a test at the documented limits. With 20,000 tensors and 184 held contributions, a restarted coordinator never committed again, and logged nothing. Without any fault, three sites of 16 workers at 100 Mbit/s lost two healthy aggregators in every round.

**Cause.** A report had every queued receipt, at 76 bytes per tensor and worker, and a link's first report every held one: 280 MB here. The leader accepted 256 MiB, and took a message that needed over 2 s for silence. Each new link began with the same message.
The plans had the same shape, at 4 bytes per tensor and worker, and the first order has the manifest.

## Options

| Option | Verdict |
|---|---|
| Bounded batches of receipts alone | One receipt can have 1.5 MB, so a link under 6 Mbit/s would still be silent. The plans would stay. |
| Read the time of the last received byte from the kernel | A stalled leader fills its receive buffer, after which the kernel sees silence too. |
| **Batches of 256 KiB, and every message of the link in fragments of 16 KiB** | Chosen. A fragment is one TLS record, the smallest unit that a receiver can see. |

**Fix.** Each fragment restarts the timeout. A link's first report has no receipts. An aggregator sends keepalives while its first order arrives, and both ends log why a link has ended.

The first version kept the aggregators, but sealed only 27 to 36 of 48 workers: the deadline passed while their receipts were queued. A report now says whether more are queued, and the seal waits for them, at most for a second deadline. All 48 are sealed.

## The timeout under load

A reading of the code had suggested two more ways to drop a live aggregator. Both were reproduced in tests of the parts, and not on a cluster.

- A stall of the leader used up the whole timeout. It now has four steps, of which a stall uses up one, and it grows with the lease.
- The blob cache read and wrote its file on the event loop, so a slow disk stopped the heartbeats. It now uses its own threads.

aiohttp's `RuntimeError: Connection closed.` in the launchers' logs came from status requests that outlived their closed transport. It now means an unavailable server.

## What still grows with workers times tensors

Status, records, announcements and audit tasks grow with only one of the two. The audited rule's state grows with both, as the leader's memory does. It is one HTTP body, with no size limit and a timeout only between reads.
MessagePack limits a whole state to 4 GiB, which an audited run reaches at about 20 million workers times tensors (computed). Its leader would then need several times that memory.

**Cost.** A large model's round on a slow link lasts until its receipts have arrived: 13.5 s for 8 s of training in the case above, on one machine.

**Tests.** `tests/server/test_aggregator_links.py`, `tests/server/test_receipt_backlog.py`, and `test_slow_disk_does_not_block_the_event_loop` in `tests/server/test_blob_cache.py`.
