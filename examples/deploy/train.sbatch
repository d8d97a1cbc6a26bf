#!/bin/bash
#SBATCH --nodes=11
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --time=08:00:00
#
# Usage: sbatch train.sbatch RUN_DIRECTORY python train.py
#
# The first three nodes are servers and the others workers. RUN_DIRECTORY must be on a shared file system, and receives
# model.safetensors. The job's exit code is that of `pullpush wait`. To resume a run, submit it again with the same
# --nodelist; if its deadline has passed, first set a later finish_by in its cluster file.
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

trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
for node in "${servers[@]}"; do
    start_on_node "$node" server
done
worker_pids=()
for node in "${workers[@]}"; do
    start_on_node "$node" workers -- "$@"
    worker_pids+=($!)
done

pullpush wait "$directory/cluster.toml"
wait "${worker_pids[@]}" || true
