SUITES: dict[str, dict[str, dict]] = {"custom": {"custom": {}}}
