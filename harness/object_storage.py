"""A real S3-compatible server on loopback: `rclone serve s3`, which `make rclone` installs."""

import os
import secrets
import shutil
import socket
import time

from pullpush.launcher.local.ports import LOOPBACK
from pullpush.launcher.processes import ManagedProcess

BUCKET = "nights"
START_TIMEOUT_SECONDS = 30


class ObjectStorage:
    """Keeps the objects of BUCKET as files in `bucket_directory`."""

    def __init__(self, directory, port):
        program = shutil.which("rclone")
        assert program, "rclone is not on PATH; run the tests with `make test`"
        self.bucket_directory = directory / "objects" / BUCKET
        self.bucket_directory.mkdir(parents=True)
        self._port = port
        secret = secrets.token_hex(16)
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://{LOOPBACK}:{port}",
            "AWS_ACCESS_KEY_ID": "tester",
            "AWS_SECRET_ACCESS_KEY": secret,
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "NO_PROXY": "*",
            "no_proxy": "*",
        }
        """Makes a client use this server alone."""
        options = [f"--addr={LOOPBACK}:{port}", f"--auth-key=tester,{secret}", "--dir-cache-time=0", "--config="]
        command = [program, "serve", "s3", *options, str(directory / "objects")]
        self.process = ManagedProcess("rclone", command, directory / "rclone.log", {})

    def start(self):
        self.process.start()
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while True:
            try:
                return socket.create_connection((LOOPBACK, self._port)).close()
            except ConnectionRefusedError:
                assert time.monotonic() < deadline, self.process.read_log_tail()
                time.sleep(0.05)
