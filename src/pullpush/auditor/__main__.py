"""Usage: python -m pullpush.auditor CLUSTER_FILE NAME -- COMMAND..."""

import sys

from pullpush.auditor.service import run_auditor
from pullpush.config import Config
from pullpush.errors import PullPushError
from pullpush.exit_codes import get_exit_code
from pullpush.logs import log_event
from pullpush.worker_status import record_error

if __name__ == "__main__":
    cluster_file, name, _, *command = sys.argv[1:]
    try:
        run_auditor(Config.load(cluster_file), name, command)
    except PullPushError as error:
        record_error(error)
        log_event(str(error), "error", server=name)
        sys.exit(get_exit_code(error))
