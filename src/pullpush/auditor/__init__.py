"""The trusted process that replays workers' rounds. docs/audits.md explains the protocol."""
