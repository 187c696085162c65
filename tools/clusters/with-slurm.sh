#!/usr/bin/env bash
# Runs a command beside a fresh Slurm from Debian's packages, whose two nodes of two cores are both this machine.
#
#   sudo with-slurm.sh srun --nodes=2 hostname
#
# It all happens in namespaces of its own, so nothing can reach the daemons and none outlives the command.
set -euo pipefail

if (($$ != 1)); then
  data=$(mktemp --directory)
  trap 'rm -rf "$data"' EXIT
  unshare --net --uts --pid --fork --mount-proc --kill-child "$0" "$data" "$@"
  exit
fi
data=$1
shift
chmod 755 "$data"
hostname localhost
ip link set lo up
# With no address but loopback's, the resolver finds none at all for Slurm.
ip address add 192.0.2.1/32 dev lo

export SLURM_CONF=$data/slurm.conf
cat >"$SLURM_CONF" <<CONF
ClusterName=test
SlurmctldHost=localhost
SlurmUser=root
AuthInfo=socket=$data/munge.socket,cred_expire=10
StateSaveLocation=$data/state
SlurmctldPidFile=$data/slurmctld.pid
SlurmctldLogFile=$data/slurmctld.log
SlurmdSpoolDir=$data/%n
SlurmdPidFile=$data/%n.pid
SlurmdLogFile=$data/%n.log
TmpFS=$data/%n
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=500
SchedulerParameters=sched_interval=1,batch_sched_delay=0
MailProg=/bin/true
NodeName=a NodeAddr=127.0.0.1 Port=7001 CPUs=2 RealMemory=1000
NodeName=b NodeAddr=127.0.0.1 Port=7002 CPUs=2 RealMemory=1000
PartitionName=all Nodes=a,b Default=YES State=UP
CONF

mungekey --create --keyfile="$data/munge.key"
munged --force --key-file="$data/munge.key" --socket="$data/munge.socket" \
  --pid-file="$data/munged.pid" --log-file="$data/munged.log" --seed-file="$data/munged.seed"
slurmctld
for node in a b; do
  mkdir "$data/$node"
  unshare --uts sh -c "hostname $node && slurmd -N $node"
done
timeout 60 srun --quiet --nodes=2 true || { tail "$data"/*.log >&2 && exit 1; }

# As the first process, this shell must stay to reap orphans.
"$@" &
wait $!
