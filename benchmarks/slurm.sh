#!/bin/bash
# Runs examples/deploy/train.sbatch under Debian's slurm-wlm and munge: five nodes on this machine's loopback, one of
# which fails during the run. It needs root, and `pullpush` and `etcd` on PATH. Its namespaces isolate it from any other
# Slurm, and end all its processes.
#
# Usage, from the root of a clone: benchmarks/slurm.sh NEW_DIRECTORY [FAILED_NODE]
set -euo pipefail
[[ $$ == 1 ]] || exec unshare --net --uts --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"

root=$PWD directory=$(realpath -m "$1") failed_node=${2:-node5}
mkdir "$directory" && cd "$directory"
ip link set lo up
ip address add 127.1.0.1/8 dev lo # Without a second address, getaddrinfo with AI_ADDRCONFIG resolves no name.
hostname node1
{ echo 127.0.0.1 localhost && for index in {1..5}; do echo "127.0.0.1$index node$index"; done; } >hosts
mount --bind hosts /etc/hosts
mount -t tmpfs tmpfs /run && mkdir /run/munge

export SLURM_CONF=$directory/slurm.conf LOCAL_DIRECTORY=$directory/local XDG_STATE_HOME=$directory/state
mkdir local spool
cat >slurm.conf <<END
ClusterName=pullpush
SlurmctldHost=node1
SlurmUser=root
StateSaveLocation=$directory/spool
SlurmdSpoolDir=$directory/spool/%n
SlurmdPidFile=/run/slurmd-%n.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_Core_Memory
SlurmdParameters=config_overrides
MessageTimeout=60
$(for index in {1..5}; do echo "NodeName=node$index Port=$((17000 + index)) CPUs=2 RealMemory=4000"; done)
PartitionName=main Nodes=ALL Default=YES State=UP
END
mungekey --keyfile munge.key
munged --force --key-file "$directory/munge.key" --log-file "$directory/munge.log" --seed-file "$directory/munge.seed"
slurmctld -D &>slurmctld.log &
for index in {1..5}; do slurmd -D -N "node$index" &>"node$index.log" & done

wait_until() { timeout 900 sh -c "until $1; do sleep 1; done"; }
wait_until '[ "$(sinfo --noheader --states=idle --format=%D)" = 5 ]'
sed 's/--rounds 600/--rounds 30 --local-steps 20 --quorum 1/' "$root/examples/deploy/train.sbatch" >train.sbatch
sbatch --wait --nodes=5 --output=job.log train.sbatch night python "$root/examples/frameworks/train_moving_average.py" &
job_pid=$!
wait_until "[ -e night/data/replica-0/rounds/00000005.record ] || ! kill -0 $job_pid"
scontrol update NodeName="$failed_node" State=DOWN Reason=test
wait "$job_pid"
pullpush archive night/data/replica-0 archive && pullpush verify archive && ls night/model.safetensors
