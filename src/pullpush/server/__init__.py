"""The coordinator, aggregator and replica processes."""
