#!/bin/bash
#SBATCH --nodes=11
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --time=08:00:00
#
# Usage: sbatch train.sbatch RUN_DIRECTORY python train.py
#
# The first three nodes are servers and the others workers. RUN_DIRECTORY must be on a shared file system, and receives
# model.safetensors. The job's exit code is that of `pullpush wait`, or 143 if all workers keep failing. To resume a run,
# submit it again with the same --nodelist; if its deadline has passed, first set a later finish_by in its cluster file.
set -euo pipefail

directory=$(realpath -m "$1")
shift
mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
servers=("${nodes[@]:0:3}")
workers=("${nodes[@]:3}")

pullpush init "$directory/cluster.toml" --rounds 600 --finish-by 7h45m \
    --servers "main=${servers[*]}" --workers "main=${workers[*]}" -- "$@"

start_on_node() {
    srun --nodes=1 --ntasks=1 --nodelist="$1" pullpush "$2" "$directory/bundles/$1/cluster.toml" "${@:3}" &
}

# Fails if the workers of every node have failed.
run_workers() {
    local pids=() exit_code=1
    for node in "${workers[@]}"; do
        start_on_node "$node" workers -- "$@"
        pids+=($!)
    done
    for pid in "${pids[@]}"; do
        wait "$pid" && exit_code=0
    done
    return "$exit_code"
}

for node in "${servers[@]}"; do
    start_on_node "$node" server
done
pullpush check "$directory/cluster.toml" --wait-seconds 300

pullpush wait "$directory/cluster.toml" &
wait_pid=$!
{ run_workers "$@" || kill "$wait_pid"; } &
workers_pid=$!
wait "$wait_pid"
wait "$workers_pid" # Slurm ends the servers with the job.
