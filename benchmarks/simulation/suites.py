"""The runs behind docs/accuracy.md. A row holds the fields of Scenario and AlgorithmSettings that it changes."""

SUITES = {"custom": {"pullpush": {}}}
