# Transport

## Problem

An aggregator moves about 100 MB in and 230 MB out per round over mutual TLS, and the leader talks to up to 1,000
workers. Workers are forked, and must work with outward connections only. A relay's port is optional (download-relay.md).

## Options

Fan-in on one core over loopback, with mutual TLS, measured on one machine before the project began:

| Stack | GB/s | Notes |
|---|--:|---|
| Own framing on uvloop's BufferedProtocol | 1.0 to 1.4 | Needs our own multiplexing, flow control and parser |
| aiohttp on uvloop | 0.8 to 1.1 | |
| grpc.aio | 1.9 to 2.2, on several cores | Hangs in children forked after use; twice the memory |
| Blocking sockets, a thread each | 0.6 | |

The test machines' links carry about 0.25 GB/s, so aiohttp has a fourfold margin and was chosen. On real machines the
median worker has delivered 0.45 s after its last step, against 0.42 s for the link alone. A 10 Gbit/s server should run
several aggregators.

Announcements go over a WebSocket to every coordinator, standbys included. Long polling was the alternative: it costs a
request per worker per message, and a new leader would first need 1,000 TLS handshakes. The open socket is also how the
leader knows who is alive.

The exchange between sites is one request whose body is the site sum and whose reply is the aggregate. That saves a half
round trip over pulling, and a connection over pushing both ways.

## Failures

- `StreamReader.iter_chunks` never ends on an empty body. The first run of all hung the owner of the buffer slice at 100%
  CPU. The run still committed every round, because the leader moved the slices away from each aggregator that hung; the
  only signs were 22 s of CPU and 12.8 MB out of one site in place of 1.8.
- A response body that aiohttp sends after the handler returns is outside the limit on requests per worker. One worker
  with 100 slow reads took an aggregator from 186 MB to 1,875 MB. Bodies are now sent inside the handler, and a worker has
  at most two reads through to the replicas.
- Memory: see aggregator-memory.md. What one worker may cost: see worker-budget.md.
