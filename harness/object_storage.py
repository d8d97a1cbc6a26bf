"""A real S3-compatible server, SeaweedFS, on loopback. `make test` obtains it."""

import contextlib
import json
import os
import time
from pathlib import Path

import s3fs

from pullpush.launcher.local.ports import LOOPBACK, PortReservations
from pullpush.launcher.processes import ManagedProcess

BUCKET = "models"
_KEY, _SECRET = "test-key", "test-secret"
_START_TIMEOUT_SECONDS = 120


class ObjectStorage:
    """`environment` directs S3 clients to this server, with dummy credentials and no lookup of real ones."""

    def __init__(self, directory, ports):
        identity = {"name": "test", "credentials": [{"accessKey": _KEY, "secretKey": _SECRET}], "actions": ["Admin"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        flags = {
            f"{component}.port{suffix}": ports.allocate_port()
            for component in ("master", "volume", "filer", "s3")
            for suffix in ("", ".grpc")
        }
        self.ports = list(flags.values())
        flags |= {"ip": LOOPBACK, "ip.bind": LOOPBACK, "master.telemetry": "false", "s3.port.iceberg": 0}
        flags |= {"dir": directory, "s3.config": directory / "s3.json", "master.volumeSizeLimitMB": 64}
        flags |= {"s3": "true", "master.peers": "none", "volume.max": 100, "volume.minFreeSpace": "100MiB"}
        command = ["weed", "-logtostderr", "server", *(f"-{name}={value}" for name, value in flags.items())]
        self.process = ManagedProcess("weed", command, directory / "weed.log")
        url = f"http://{LOOPBACK}:{flags['s3.port']}"
        self.environment = {
            "AWS_ENDPOINT_URL": url,
            "AWS_ENDPOINT_URL_S3": url,
            "AWS_ACCESS_KEY_ID": _KEY,
            "AWS_SECRET_ACCESS_KEY": _SECRET,
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "AWS_MAX_ATTEMPTS": "1",
            "no_proxy": LOOPBACK,
        }

    def start(self):
        """Returns a client once the server stores objects. `environment` must be in force."""
        self.process.start()
        client = s3fs.S3FileSystem(skip_instance_cache=True, use_listings_cache=False)
        deadline = time.monotonic() + _START_TIMEOUT_SECONDS
        while True:
            try:
                client.makedirs(BUCKET, exist_ok=True)
                client.pipe_file(f"{BUCKET}/probe", b"probe")
                return client
            except Exception:
                assert self.process.is_running and time.monotonic() < deadline, self.process.read_log_tail()
                time.sleep(0.2)


@contextlib.contextmanager
def create_object_storage(directory):
    with contextlib.closing(PortReservations()) as ports:
        storage = ObjectStorage(directory, ports)
        try:
            yield storage
        finally:
            storage.process.kill()
            for port in storage.ports:  # No flag moves these sockets.
                for path in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                    path.unlink()
