"""`python -m pullpush.server CLUSTER_FILE SERVER_NAME` runs one server."""

import sys

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.server.process import run_server

try:
    if len(sys.argv) != 3:
        raise ConfigError("usage: python -m pullpush.server CLUSTER_FILE SERVER_NAME")
    run_server(Config.load(sys.argv[1]), sys.argv[2])
except ConfigError as error:
    print(error, file=sys.stderr)
    sys.exit(2)
