# Where the time goes

## The question

The customer's round has 256 workers with ResNet-50. One machine holds 32 of them, which share one memory and have no latency between them, so it cannot say what that round waits for.
Which phases and which machines set the idle time of the full-size round, with eight and with two aggregators a site, and how far is it from the limit of the links?

The smallest fleet that answers this has one core for each worker, four for each of 32 servers, and two for each of eight auditors.
