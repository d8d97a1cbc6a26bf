"""The commands that deploy a run on several hosts. Each imports what it needs, to start quickly."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from pullpush.cli.options import (
    AllowEarlyExit,
    AsJson,
    BatchNormStart,
    ClusterFilePath,
    Command,
    FinishBy,
    InitialModel,
    Quorum,
    Resume,
    RuleOption,
    Settings,
    StepTimeoutSeconds,
    create_path_option,
    print_result,
)
from pullpush.config import MAX_WORKER_COUNT, Config

Host = Annotated[str | None, typer.Option(help="The host's name in the cluster file; by default that of the bundle.")]
HostLists = list[str] | None


def init(
    cluster_file: ClusterFilePath,
    command: Annotated[list[str] | None, typer.Argument(metavar="[-- COMMAND...]", help="Training command.")] = None,
    servers: Annotated[HostLists, typer.Option(metavar="SITE=HOST,...", help="A site's server hosts.")] = None,
    workers: Annotated[HostLists, typer.Option(metavar="SITE=HOST,...", help="A site's worker hosts.")] = None,
    spares: Annotated[HostLists, typer.Option(metavar="SITE=HOST,...", help="A site's spare worker hosts.")] = None,
    auditors: Annotated[HostLists, typer.Option(metavar="SITE=HOST,...", help="Best with the SITE `all`.")] = None,
    workers_per_host: Annotated[
        int | None, typer.Option(min=1, max=MAX_WORKER_COUNT, help="Workers per host; default 1.")
    ] = None,
    first_port: Annotated[
        int | None, typer.Option(min=1, max=65000, help="Each host's first port; default 7400.")
    ] = None,
    rounds: Annotated[int | None, typer.Option(min=1, max=10**7, help="Rounds in the schedule.")] = None,
    local_steps: Annotated[int | None, typer.Option(min=1, max=10**9, help="Steps per round; default 500.")] = None,
    quorum: Quorum = None,
    rule: RuleOption = None,
    seed: Annotated[
        int | None,
        typer.Option(
            min=0, max=2**32 - 1, help="Data order seed; by default, or if 0, derived from the initial model."
        ),
    ] = None,
    finish_by: FinishBy = None,
    initial_model: InitialModel = None,
    batch_norm_start: BatchNormStart = None,
    template: Annotated[Path | None, create_path_option("An earlier run's cluster file to take the rest from.")] = None,
    settings: Settings = None,
    resume: Resume = False,
    allow_missing_rounds: Annotated[
        bool, typer.Option("--allow-missing-rounds", help="Move an absent replica whose copies may be needed.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Write a cluster file, the initial model and a bundle per host. After editing the file, run it again.

    The training command runs up to its `pullpush.Worker` call, and gives the model of round 0. With `--initial-model`
    too, it supplies what the file lacks after a change of the classes: a layer with more rows keeps the file's as its
    first, and a layer with fewer rows or a missing output layer comes from the script. Any other difference is refused.

    For a started run, it submits the edited file to the leader. It refuses to replace another run's files.
    """
    from pullpush.launcher.deploy.bundles import BUNDLES_DIRECTORY_NAME, list_obsolete_bundles, write_bundles
    from pullpush.launcher.deploy.cluster_plan import ClusterPlan
    from pullpush.launcher.deploy.file_submission import submit_cluster_file
    from pullpush.launcher.initial_model import prepare_initial_model
    from pullpush.launcher.overrides import parse_overrides

    plan = ClusterPlan(
        servers,
        workers,
        workers_per_host,
        first_port,
        rounds,
        local_steps,
        quorum,
        rule,
        finish_by,
        template,
        seed=seed,
        spares=spares,
        auditors=auditors,
        overrides=parse_overrides(settings),
        batch_norm_start=batch_norm_start,
    )
    config = plan.write_or_load(cluster_file)
    prepare_initial_model(config, command or [], initial_model, resume=resume)
    submission = submit_cluster_file(config, allow_missing_rounds=allow_missing_rounds)
    bundles = write_bundles(config)
    for path in list_obsolete_bundles(config):
        print(f"{path} is for a host that left the cluster file, and holds valid keys; delete it", file=sys.stderr)
    if submission.has_moved_majority:
        print(
            f"{cluster_file}: most replicas have changed hosts. An unfinished run waits until you stop the previous "
            "hosts' servers and copy their data directories. If those hosts are lost or never ran, use the `pullpush "
            "resume` command that `status` shows",
            file=sys.stderr,
        )
    directories = {bundle.host: str(bundle.directory) for bundle in bundles if not bundle.is_second}
    second_bundles = [bundle for bundle in bundles if bundle.is_second]
    worker_directories = {bundle.host: str(bundle.directory) for bundle in second_bundles if not bundle.is_for_servers}
    server_directories = {bundle.host: str(bundle.directory) for bundle in second_bundles if bundle.is_for_servers}
    quorum = submission.membership.quorum if submission.membership else config.quorum
    lines = [
        f"{cluster_file}: {len(config.servers)} servers, {config.worker_count} workers, quorum {quorum}",
        f"Wrote {len(directories)} bundles to {cluster_file.parent / BUNDLES_DIRECTORY_NAME}; "
        "copy each one to its host and run there",
        "  pullpush server cluster.toml                        (server hosts)",
        "  pullpush workers cluster.toml -- python train.py    (worker hosts)",
    ]
    if config.auditors:
        lines.append("  pullpush auditor cluster.toml -- python train.py    (auditor hosts)")
    if submission.differences:
        lines.append(
            f"The run has this file's edits, but keeps changes from elsewhere: {'; '.join(submission.differences)}"
        )
    elif submission.membership:
        lines.append("The run has applied this file; only a host that is new or gains a process needs its bundle")
    elif submission.is_edit:
        lines.append(
            "No leader answered. A run that has started applies this edit once the server hosts have these "
            "bundles, or when you repeat `init`"
        )
    for host, directory in worker_directories.items():
        lines.append(f"{host} has both roles; run its workers from {directory}, as another user than its servers")
    document = {"cluster_file": str(config.path), "bundles": directories, "worker_bundles": worker_directories}
    for host, directory in server_directories.items():
        lines.append(f"{host} has both roles; run its servers from {directory}, as another user than its workers")
    print_result(
        as_json,
        document
        | {"server_bundles": server_directories, "is_applied": submission.membership is not None}
        | ({"differences": submission.differences} if submission.differences else {}),
        "\n".join(lines),
    )


def check(
    cluster_file: ClusterFilePath,
    command: Annotated[list[str] | None, typer.Argument(metavar="[-- COMMAND...]", help="Script to replay.")] = None,
    offline: Annotated[bool, typer.Option("--offline", help="Check only what needs no server.")] = False,
    wait_seconds: Annotated[int, typer.Option(min=0, help="How long to wait for servers that are starting.")] = 0,
    as_json: AsJson = False,
) -> None:
    """Check placement, certificates, links, disk space and that the script replays. Exits with 1 for an error.

    It also checks the initial model and the deadline. It does not connect to workers, and its link probes compete with
    a live run.
    """
    from pullpush.cli.audit_check import check_audits
    from pullpush.launcher.deploy.preflight import run_checks, run_offline_checks

    config = Config.load(cluster_file)
    audit_findings = check_audits(config, command or [])  # Forks, so it must run before the client starts threads.
    findings = (run_offline_checks(config) if offline else run_checks(config, wait_seconds)) + audit_findings
    has_error = any(finding.level == "error" for finding in findings)
    text = "\n".join(f"{finding.level:<8} {finding.topic:<13} {finding.message}" for finding in findings)
    print_result(as_json, {"passed": not has_error, "findings": findings}, text)
    raise typer.Exit(1 if has_error else 0)


def server(cluster_file: ClusterFilePath, host: Host = None) -> None:
    """Run this host's servers, etcd included, until a signal arrives. One that dies is restarted."""
    from pullpush.launcher.deploy.host import run_servers

    run_servers(Config.load(cluster_file), host)


def workers(
    cluster_file: ClusterFilePath,
    command: Command,
    host: Host = None,
    allow_early_exit: AllowEarlyExit = False,
    step_timeout_seconds: StepTimeoutSeconds = None,
) -> None:
    """Run this host's workers until the run ends. One that dies or hangs is restarted.

    A spare waits here until it is given a worker index. Workers that an edit adds to this host start by themselves. A
    drained or revoked worker ends with `RunFailedError`, and is not restarted. After the deadline, the exit code is 7
    if a leader confirms that the run is unfinished, and otherwise 3.
    """
    from pullpush.launcher.deploy.host import run_workers
    from pullpush.launcher.script_monitor import ScriptPolicy

    policy = ScriptPolicy(allow_early_exit=allow_early_exit, step_timeout_seconds=step_timeout_seconds)
    run_workers(Config.load(cluster_file), host, command, policy)


def auditor(cluster_file: ClusterFilePath, command: Command, host: Host = None) -> None:
    """Replay the workers' rounds with the training command, until the run ends. An auditor that dies is restarted."""
    from pullpush.launcher.deploy.host import run_auditors

    run_auditors(Config.load(cluster_file), host, command)


def stop(
    cluster_file: ClusterFilePath,
    host: Host = None,
    allow_missing_rounds: Annotated[
        bool, typer.Option("--allow-missing-rounds", help="Stop although only this host has a round.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Stop this host's `server`, `workers` and `auditor`, and wait until they have exited. Their data stays.

    It waits up to 60 s for another replica to copy a round that only this host has, and fails if all others lack it.
    """
    from pullpush.launcher.deploy.host import stop_host

    names = stop_host(Config.load(cluster_file), host, allow_missing_rounds=allow_missing_rounds)
    text = f"Stopped: {', '.join(names)}" if names else f"Nothing runs here for {cluster_file}"
    print_result(as_json, {"stopped": names}, text)


def reset_etcd(cluster_file: ClusterFilePath, host: Host = None, as_json: AsJson = False) -> None:
    """Start an empty etcd cluster on this host, if etcd has no quorum and one of its hosts will not return."""
    from pullpush.launcher.deploy.host import reset_etcd_member

    name = reset_etcd_member(Config.load(cluster_file), host)
    print_result(as_json, {"member": name}, f"{name} starts a new etcd cluster once `pullpush server` runs here")
