"""The operator's recorded changes of the membership, through the functions of `init`, `drain` and `revoke`."""

import shutil
import time

import msgspec

from harness.faults.history import Requested, Revoked
from harness.faults.membership import list_changes, list_file_settings
from pullpush import Client, ConfigError, UnavailableError
from pullpush.config import Config
from pullpush.launcher.deploy.file_submission import record_cluster_file, submit_cluster_file
from pullpush.transport.certificate_authority import create_credentials
from pullpush.transport.credentials import Identity


def _list_settings(document):
    """A file that lacks a revocation does not ask for its end."""
    settings = list_file_settings(msgspec.to_builtins(document))
    return {key: value for key, value in settings.items() if not key.startswith("revocation")}


class Operator:
    """One directory with a cluster file and the signing keys. Each command returns its Requested event."""

    def __init__(self, config, recorder):
        self.config = config
        self.settings = _list_settings(config.document)
        """Those of the last file that the run has confirmed."""
        self._unconfirmed_keys = set()
        self._recorder = recorder

    @classmethod
    def start_run(cls, config, recorder):
        config.document.save(config.path)
        record_cluster_file(config)
        return cls(config, recorder)

    def copy_directory(self, directory):
        """Returns a second operator, who has a copy of this one's files."""
        config = Config(self.config.document, directory / self.config.path.name)
        shutil.copytree(self.config.credentials_directory, config.credentials_directory)
        config.document.save(config.path)
        return Operator(config, self._recorder)

    def submit_file(self, document, live_indices=()):
        """Saves `document` and runs `init`. If the run refuses it, the operator restores the previous file."""
        settings = _list_settings(document)
        changes = list_changes(self.settings, settings) | {key: settings.get(key) for key in self._unconfirmed_keys}

        def submit_document():
            document.save(self.config.path)
            return submit_cluster_file(Config.load(self.config.path)).membership

        event = self._record_request(submit_document, changes, live_indices)
        if event.outcome == "refused":
            self.config.document.save(self.config.path)
            return event
        self._issue_certificates(Config(document, self.config.path))
        self._unconfirmed_keys = set() if event.outcome == "confirmed" else set(changes)
        self.settings = settings if event.outcome == "confirmed" else self.settings
        return event

    def _issue_certificates(self, config):
        for member in config.get_servers("etcd"):  # Its certificate names its host.
            if member.host != self.config.servers.get(member.name, member).host:
                (config.credentials_directory / Identity(member.role, member.name).file_name).unlink()
        create_credentials(config)
        self.config = config

    def drain_workers(self, indices, live_indices=(), *, undo=False, timeout_seconds=10):
        changes = {f"drain of worker {index}": None if undo else "True" for index in indices}
        with Client(self.config.path, timeout_seconds=timeout_seconds) as client:
            return self._record_request(lambda: client.drain(*indices, undo=undo), changes, live_indices)

    def revoke_hosts(self, hosts, timeout_seconds=30):
        with Client(self.config.path, timeout_seconds=timeout_seconds) as client:
            changes = {f"revocation of {host}": "True" for host in hosts}
            event = self._record_request(lambda: client.revoke(*hosts), changes, ())
        if event.outcome == "confirmed":
            for host in hosts:
                self._recorder.record(Revoked(host=host, time=event.time))
        self.config = Config.load(self.config.path)  # `revoke` appends to the file.
        return event

    def _record_request(self, send_request, changes, live_indices):
        """`send_request` returns None if the change is still pending."""
        event = Requested(changes=changes, outcome="unknown", requested_at=time.time(), live_indices=live_indices)
        try:
            event.outcome = "unknown" if send_request() is None else "confirmed"
        except ConfigError as error:
            event.outcome, event.error = "refused", str(error)
        except UnavailableError as error:
            event.error = str(error)
        self._recorder.record(event)
        return event
