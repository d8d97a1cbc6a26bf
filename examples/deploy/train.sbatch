#!/bin/bash
#SBATCH --nodes=11
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --time=08:00:00
#
# Usage: sbatch train.sbatch [--resume] RUN_DIRECTORY COMMAND
#
# --mem=0 asks for all memory of each node, and --no-kill keeps the job when a node other than the first fails. Add the
# option with which your cluster grants devices, such as --gpus-per-node=8. To use all devices of a node, either make them
# one worker, with the COMMAND `torchrun --standalone --nproc-per-node gpu train.py`, or set WORKERS_PER_NODE and let
# `python train.py` select its device by LOCAL_RANK.
#
# From ten workers on, add --auditors or --set run.trust_workers=true to the second `pullpush init` below.
#
# The first three nodes are servers and the others workers. RUN_DIRECTORY must be on a shared file system, and receives
# the committed rounds and model.safetensors, but no key. Keys stay under LOCAL_DIRECTORY (by default /var/tmp), which must
# be on each node's own disk: the signing keys on the first node, and on every node its own bundle.
# The job's exit code is that of `pullpush wait`, of an earlier command that fails (1 for `check`), 10 if a script fails
# after the final model, or 143 if all workers keep failing.
#
# To resume a run, submit it again with the same --nodelist; if its deadline has passed, first set a later finish_by in
# its cluster file. The script must give the same initial model as before, unless you pass --resume or Slurm has
# requeued the job.
set -euo pipefail

resume_option=
if [[ $1 == --resume ]]; then
    resume_option=--resume
    shift
elif ((${SLURM_RESTART_COUNT:-0} > 0)); then
    resume_option=--resume
fi
directory=$(realpath -m "$1")
shift
mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
servers=("${nodes[@]:0:3}")
workers=("${nodes[@]:3}")
if [[ " ${workers[*]} " == *" $SLURMD_NODENAME "* ]]; then
    echo "this script creates the signing keys, so it must not run on the worker node $SLURMD_NODENAME" >&2
    exit 2
fi

# Workers can read RUN_DIRECTORY, so it holds only symbolic links to this node's disk.
if [[ -L $directory/credentials ]]; then
    key_directory=$(dirname "$(readlink "$directory/credentials")")
else
    key_directory=$(mktemp -d -p "${LOCAL_DIRECTORY:-/var/tmp}" pullpush.XXXXXXXX)
fi
mkdir -p "$directory/data"
install -d -m 700 "$key_directory" "$key_directory/credentials" "$key_directory/bundles"
ln -sfn -t "$directory" "$key_directory/credentials" "$key_directory/bundles"

if [[ -e $directory/cluster.toml ]]; then
    hosts=$(sed -En "s/^ *host *= *[\"']([^\"']*).*/\1/p" "$directory/cluster.toml" | sort -u | paste -sd ,)
    if [[ $hosts != "$(printf '%s\n' "${nodes[@]}" | sort -u | paste -sd ,)" ]]; then
        echo "$directory/cluster.toml has other hosts than this job; submit it with --nodelist=$hosts" >&2
        exit 2
    fi
    echo "Resuming with the settings in $directory/cluster.toml, not those in this script" >&2
    pullpush init "$directory/cluster.toml" $resume_option -- "$@"
else
    pullpush init "$directory/cluster.toml" --rounds 600 --finish-by 7h45m \
        --servers "main=${servers[*]}" --workers "main=${workers[*]}" --workers-per-host "${WORKERS_PER_NODE:-1}" \
        -- "$@"
fi

# Sends the node its bundle through standard input, and runs a pullpush command on it.
run_on_node() {
    local srun=(srun --nodes=1 --ntasks=1 --cpu-bind=none --nodelist="$1") bundle="$key_directory-$1"
    tar -c --mode=go= -C "$directory/bundles/$1" . |
        "${srun[@]}" sh -c 'install -d -m 700 "$0" && tar -x -C "$0"' "$bundle" &&
        "${srun[@]}" pullpush "$2" "$bundle/cluster.toml" "${@:3}"
}

# Ends `pullpush wait` if the workers of every node have failed. Returns 10 if a script failed after the final model.
run_workers() {
    local pids=() has_survivor=false exit_code=0
    for node in "${workers[@]}"; do
        run_on_node "$node" workers -- "$@" &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do
        wait "$pid" && node_code=0 || node_code=$?
        case $node_code in
        0) has_survivor=true ;;
        10) has_survivor=true exit_code=10 ;;
        esac
    done
    $has_survivor || kill "$wait_pid"
    return "$exit_code"
}

for node in "${servers[@]}"; do
    ln -sfn -t "$directory/bundles/$node" "$directory/data" # The rounds outlast the allocation.
    run_on_node "$node" server &
done
pullpush check "$directory/cluster.toml" --wait-seconds 300

pullpush wait "$directory/cluster.toml" &
wait_pid=$!
run_workers "$@" &
workers_pid=$!
wait "$wait_pid"
wait "$workers_pid" # Slurm ends the servers with the job.
