"""Archives and models at URLs, on servers that fail in ways that SeaweedFS cannot."""

import contextlib
import http.server
import os
import threading
import urllib.parse
from functools import partial
from pathlib import Path

import fsspec
import pytest
import s3fs

from pullpush import Client, ConfigError, IntegrityError, UnavailableError
from pullpush.client import archiver
from pullpush.storage import remote_files
from pullpush.storage.remote_files import download_model, parse_location
from pullpush.storage.remote_store import RemoteStore
from tests.inspection.commands import read_json, run_command
from tests.inspection.test_archive_destination import run_after_passes
from tests.inspection.test_retention import start_run, train_rounds
from tests.server.test_repair import STORED_RUN

URL = "s3://models/night"


class FlatStorageHandler(http.server.BaseHTTPRequestHandler):
    """Serves S3's flat key space from `server.objects`. `server.find_fault(handler)` may give a status or "silence"."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_expect_100(self):
        if self.server.find_fault(self) == "silence":
            self.rfile.read()
            return False
        return super().handle_expect_100()

    def serve_request(self):
        body, objects = self.rfile.read(int(self.headers.get("Content-Length", 0))), self.server.objects
        path, _, query = self.path.partition("?")
        if status := self.server.find_fault(self):
            self.send_content(status, b"")
        elif self.command == "PUT" and path.count("/") == 1:
            self.server.buckets.add(path[1:])
            self.send_content(200, b"")
        elif path.split("/")[1] not in self.server.buckets:
            self.send_content(404, b"<Error><Code>NoSuchBucket</Code><Message>No bucket</Message></Error>")
        elif self.command == "DELETE":
            objects.pop(path, None)
            self.send_content(204, b"")
        elif source := self.headers.get("x-amz-copy-source"):
            if (content := objects.get(f"/{urllib.parse.unquote(source)}")) is None:
                return self.send_content(404, b"<Error><Code>NoSuchKey</Code></Error>")
            objects[path] = content
            self.send_content(200, b"<CopyObjectResult><ETag>0</ETag></CopyObjectResult>")
        elif self.command == "PUT":
            objects[path] = body
            self.send_content(200, b"")
        elif "list-type" in query:
            self.send_content(200, self.list_objects(path, urllib.parse.parse_qs(query).get("prefix", [""])[0]))
        elif path in objects:
            self.send_content(200, objects[path])
        else:
            self.send_content(404, b"<Error><Code>NoSuchKey</Code></Error>")

    do_DELETE = do_GET = do_HEAD = do_PUT = serve_request

    def list_objects(self, bucket_path, prefix):
        entries = set()
        for path, content in list(self.server.objects.items()):
            if path.startswith(start := f"{bucket_path}/{prefix}"):
                name, slash, _ = path.removeprefix(start).partition("/")
                file_entry = f"<Contents><Key>{prefix}{name}</Key><Size>{len(content)}</Size></Contents>"
                entries.add(
                    f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>" if slash else file_entry
                )
        return f"<ListBucketResult>{''.join(sorted(entries))}</ListBucketResult>".encode()

    def send_content(self, status, content):
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def serve_http(handler):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler, bind_and_activate=False) as server:
        server.request_queue_size = 64
        server.server_bind()
        server.server_activate()
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture(autouse=True)
def isolate_test(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(archiver, "_PAUSE_SECONDS", 0.01)


@pytest.fixture
def storage(monkeypatch):
    with serve_http(FlatStorageHandler) as server:
        server.objects, server.buckets, server.find_fault = {}, {"models"}, lambda handler: None
        variables = dict.fromkeys(("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"), server.url)
        variables |= dict.fromkeys(("AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"), os.devnull)
        variables |= dict.fromkeys(("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"), "dummy")
        variables |= {"AWS_DEFAULT_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true", "AWS_MAX_ATTEMPTS": "1"}
        for name, value in variables.items():
            monkeypatch.setenv(name, value)
        s3fs.S3FileSystem.clear_instance_cache()  # A cached instance keeps its endpoint.
        yield server
        s3fs.S3FileSystem.clear_instance_cache()


def test_no_command_creates_a_bucket(storage):
    """LOSS-1015"""
    for arguments in [("archive", STORED_RUN), ("export", STORED_RUN, "--output")]:
        with pytest.raises(ConfigError, match="s3://modles/night cannot be accessed"):
            run_command(*arguments, "s3://modles/night")
    assert storage.buckets == {"models"}


def test_export_cannot_hide_an_archive(storage):
    """LOSS-1015"""
    run_command("archive", STORED_RUN, URL)
    for url in (URL, f"{URL}/rounds"):
        for options in ([], ["--overwrite"]):
            with pytest.raises(ConfigError, match="names a directory"):
                run_command("export", STORED_RUN, "--output", url, *options)
    storage.objects["/models/night"] = b"an export of an earlier release"
    assert read_json("verify", URL)["is_final"]


def test_file_url_names_a_path_on_this_host(tmp_path):
    """LOSS-1015"""
    assert parse_location("file://localhost/a%20b/c") == parse_location("FILE:///a b/c") == Path("/a b/c")
    assert parse_location("file://./a") == tmp_path / "a"
    assert parse_location("file://~/a") == Path.home() / "a"
    for url in ("file://backup-host/a", "file://a", "file://"):
        with pytest.raises(ConfigError, match="write file:///PATH"):
            parse_location(url)


def test_unanswered_upload_is_repeated(storage, monkeypatch):
    """HANG-1010"""
    faults = ["silence"]
    storage.find_fault = lambda handler: faults.pop() if faults and handler.command == "PUT" else None
    location = parse_location(URL)
    location.list_sizes()
    monkeypatch.setattr(remote_files, "_TIMEOUT_SECONDS", 2)
    location.write_file(b"content")
    assert not faults and storage.objects == {"/models/night": b"content"}


def test_follower_waits_while_a_gateway_answers_not_found(storage, tmp_path, monkeypatch):
    """HANG-1010. A lifecycle rule also removes the cluster file, which the next pass uploads again (WRONG-1011)."""
    patterns = ["list-type", "archive.json", "00000015.record", "00000001.record"] * 5

    def find_fault(handler):
        if pattern := next((pattern for pattern in patterns.copy() if pattern in handler.path), None):
            patterns.remove(pattern)
            return 404
        return None

    def start_outage():
        del storage.objects["/models/night/cluster.toml"]
        storage.find_fault = find_fault
        train_rounds(cluster, 6)

    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 14)
        run_after_passes(monkeypatch, start_outage)
        assert client.archive(URL, follow=True, keep_rounds=1).round == 20
    assert not patterns and read_json("verify", URL)["is_final"] and "/models/night/cluster.toml" in storage.objects


def test_follower_does_not_write_to_another_archive_at_its_url(storage, tmp_path, monkeypatch):
    """LOSS-1012"""
    run_command("archive", STORED_RUN, URL)
    expected_objects, storage.objects = storage.objects, {}

    def replace_archive():
        storage.objects = expected_objects.copy()
        train_rounds(cluster, 13)

    with start_run(tmp_path / "run") as (cluster, client), pytest.raises(ConfigError, match="holds another run"):
        train_rounds(cluster, 7)
        run_after_passes(monkeypatch, replace_archive)
        client.archive(URL, follow=True)
    assert storage.objects == expected_objects


def create_other_archive(storage, tmp_path):
    """Returns the objects of another run's archive at URL, and leaves the bucket empty."""
    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 2)
        client.archive(URL)
    objects, storage.objects = storage.objects, {}
    return objects


@pytest.mark.parametrize("replaced_after", ["archive.json", "00000000.record", "00000006.record"])
def test_pass_stops_writing_once_another_run_has_taken_its_url(storage, tmp_path, monkeypatch, replaced_after):
    """LOSS-1014"""
    expected_objects = create_other_archive(storage, tmp_path)
    write_file, upload_file, lock = RemoteStore._write_file, RemoteStore._upload_file, threading.RLock()

    def write_under_lock(store, path, pieces):
        with lock:
            write_file(store, path, pieces)

    def upload_and_replace(store, content, name):
        with lock:
            upload_file(store, content, name)
            if name.endswith(replaced_after):
                storage.objects = expected_objects.copy()

    monkeypatch.setattr(RemoteStore, "_write_file", write_under_lock)
    monkeypatch.setattr(RemoteStore, "_upload_file", upload_and_replace)
    with pytest.raises((ConfigError, IntegrityError), match="another"):
        run_command("archive", STORED_RUN, URL)
    assert storage.objects == expected_objects


@pytest.mark.parametrize(
    "delayed_name", ["archive.json", "timings.jsonl", "00000001.record", "00000006.record", ".aggregate"]
)
def test_delayed_request_does_not_change_the_archive_of_another_run(storage, tmp_path, delayed_name):
    """LOSS-1014. The other run takes the URL while the server holds the first write of `delayed_name`."""
    expected_objects, is_replaced = create_other_archive(storage, tmp_path), threading.Event()
    handle_request, lock = FlatStorageHandler.serve_request, threading.Lock()

    def replace_and_handle(handler):
        with lock:
            if handler.path.endswith(delayed_name) and not is_replaced.is_set():
                is_replaced.set()
                storage.objects = expected_objects.copy()
            handle_request(handler)

    storage.RequestHandlerClass = type("Handler", (FlatStorageHandler,), {"do_PUT": replace_and_handle})
    s3fs.S3FileSystem.clear_instance_cache()  # Open connections keep their handler.
    with pytest.raises((ConfigError, IntegrityError), match="another"):
        run_command("archive", STORED_RUN, URL)
    added_names = storage.objects.keys() - expected_objects.keys()
    assert all(".aggregate" in name or ".snapshot" in name for name in added_names)  # They name another attempt.
    assert storage.objects.items() >= expected_objects.items() and read_json("verify", URL)["round"] == 2


def test_only_one_of_two_first_copies_writes_to_a_url(storage, tmp_path):
    """LOSS-1014. Both have found the URL empty, and the other run finishes while the server holds the first write."""
    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 2)
        expected_objects, pending_clients = {}, [client]

        def archive_other_run(handler):
            if handler.command == "PUT" and handler.path.endswith("archive.json") and pending_clients:
                pending_clients.pop().archive(URL)
                expected_objects.update(storage.objects)

        storage.find_fault = archive_other_run
        with pytest.raises(ConfigError, match="holds another run"):
            run_command("archive", STORED_RUN, URL)
    assert storage.objects == expected_objects and read_json("verify", URL)["round"] == 2


def test_archive_keeps_files_that_it_has_not_staged(storage):
    expected_objects = {f"/models/night/{name}/model": b"model" for name in ("staging", ".pullpush-staging")}
    storage.objects = expected_objects.copy()
    run_command("archive", STORED_RUN, URL)
    assert storage.objects.items() >= expected_objects.items()


def test_copy_whose_source_another_process_has_deleted_is_repeated(storage):
    """SeaweedFS reports that as an invalid argument."""
    sources = []

    def delete_source(handler):
        if (source := handler.headers.get("x-amz-copy-source")) and not sources:
            sources.append(storage.objects.pop(f"/{source}"))
            return 400
        return None

    storage.find_fault = delete_source
    run_command("archive", STORED_RUN, URL)
    assert sources and read_json("verify", URL)["is_final"]


def test_failed_upload_names_its_file_and_not_the_random_staged_one(storage):
    storage.find_fault = lambda handler: 507 if handler.command == "PUT" else None
    with pytest.raises(UnavailableError, match=f"{URL}/archive.json cannot be accessed"):
        run_command("archive", STORED_RUN, URL)


def test_bucket_that_denies_deletions_takes_an_archive(storage):
    storage.find_fault = lambda handler: 403 if handler.command == "DELETE" else None
    for _ in range(2):
        run_command("archive", STORED_RUN, URL)
    assert read_json("verify", URL)["model_hash"] == read_json("verify", STORED_RUN)["model_hash"]


def test_archive_on_a_web_server_is_read_and_not_written(tmp_path):
    """OTHER-1010"""
    run_command("archive", STORED_RUN, "night")
    with serve_http(partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)) as server:
        for suffix in ("", "/"):
            assert read_json("verify", f"{server.url}/night{suffix}") == read_json("verify", "night")
        with pytest.raises(ConfigError, match="may overwrite files in place"):
            run_command("archive", STORED_RUN, f"{server.url}/night")


def test_synchronous_file_system_gets_one_call_at_a_time_with_a_timeout(tmp_path, monkeypatch):
    """OTHER-1010, HANG-1010. Like SFTP's, this file system accepts no option, and has one connection."""
    connection, is_answering = threading.Lock(), threading.Event()

    class SerialFileSystem(fsspec.AbstractFileSystem):
        protocol, root_marker, cachable = "serial", "/", False

        def __init__(self):
            super().__init__()

        def ls(self, path, detail=True):
            return fsspec.filesystem("file").ls(path, detail)

        def cat_file(self, path):
            assert connection.acquire(blocking=False)
            try:
                is_answering.wait()
                return Path(path).read_bytes()
            finally:
                connection.release()

    fsspec.register_implementation("serial", SerialFileSystem, clobber=True)
    is_answering.set()
    with Client(f"serial://{STORED_RUN}") as client:
        assert len(list(client.verify())) == 7
    is_answering.clear()
    location = parse_location(f"serial://{STORED_RUN}")
    monkeypatch.setattr(remote_files, "_TIMEOUT_SECONDS", 0.01)
    with pytest.raises(UnavailableError, match="TimeoutError"):
        location.read_file("cluster.toml", 0)
    is_answering.set()


@pytest.mark.parametrize("status", [403, 404, 503])
@pytest.mark.parametrize("user", ["", "name:SECRET@"])
def test_no_message_has_a_secret_of_a_url(storage, caplog, monkeypatch, status, user):
    """SECURITY-1003. "bmFtZTpTRUNSRVQ" is the user and the password in the Authorization header."""
    storage.find_fault = lambda handler: status
    monkeypatch.setattr("fsspec.implementations.http._RETRY_MAX_WAIT", 0, raising=False)
    url = f"{storage.url.replace('//', f'//{user}')}/model?token=a%2Fb%2Bc%27%20SECRET&signature=SECRET"
    with caplog.at_level("DEBUG", "fsspec"), pytest.raises((ConfigError, UnavailableError)) as caught:
        download_model(url)
    for text in (str(caught.value), caplog.text):
        assert "/model" in text and "SECRET" not in text and "bmFtZTpTRUNSRVQ" not in text


@pytest.mark.parametrize("password", ["SECRET/a", "SECRET?a", "SECRET#a"])
def test_password_that_would_be_parsed_as_a_path_is_refused(password):
    """SECURITY-1003"""
    with pytest.raises(ConfigError, match="percent-encode") as caught:
        parse_location(f"unknown://name:{password}@host/night")
    assert "SECRET" not in str(caught.value)
