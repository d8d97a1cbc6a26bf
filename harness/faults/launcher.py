"""The `pullpush` command, whose workers have the priority of the suite's other workers.

At their usual niceness, they can wait minutes for a core beside the dozens of processes that have none.
"""

from pullpush.cli.main import main
from pullpush.launcher import topology

if __name__ == "__main__":
    topology.get_worker_niceness = lambda worker_count: 0
    main()
