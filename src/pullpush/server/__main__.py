"""`python -m pullpush.server CLUSTER_FILE SERVER_NAME` runs one server."""

import sys

from pullpush.config import Config
from pullpush.errors import ConfigError, UnavailableError
from pullpush.exit_codes import get_exit_code
from pullpush.server.process import run_server

try:
    if len(sys.argv) != 3:
        raise ConfigError("usage: python -m pullpush.server CLUSTER_FILE SERVER_NAME")
    run_server(Config.load(sys.argv[1]), sys.argv[2])
except (ConfigError, UnavailableError) as error:
    print(error, file=sys.stderr)
    sys.exit(get_exit_code(error))
