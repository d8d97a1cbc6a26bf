"""Audits honest workers while they, their auditors and the servers fail, counts the verdicts, and checks the history.

Usage: python -m benchmarks.audit_soak DIRECTORY SCENARIO AUDIT_COUNT SEED. harness/audited_script.py has the scenarios.
"""

import json
import sys
from pathlib import Path

from harness.faults.audited_faults import start_audited_fault_run


def main(directory: Path, scenario: str, audit_count: int, seed: int) -> None:
    with start_audited_fault_run(directory, scenario, seed) as fault_run:
        run = fault_run.run
        while len(run.events) < audit_count and not run.count_verdicts()["convicted"]:
            fault_run.inject_fault()
            summary = {
                "rounds": len(run.records) - 1,
                "verdicts": run.count_verdicts(),
                "faults": fault_run.fault_counts,
            }
            (directory / "summary.json").write_text(json.dumps(summary))
        violations = fault_run.find_violations()
    print(json.dumps(summary), *violations.items(), f"{len(violations)} checks failed", sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]), int(sys.argv[4]))
