#!/usr/bin/env bash
# Written by `ranvier sweep --slurm`. Each task is one run. Shortly before its time limit it commits, and is queued again.
#
#SBATCH --job-name=ranvier-sweep
#SBATCH --signal=USR1@60
#SBATCH --requeue

# LOGS
log=$logs${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID.log
# Slurm would follow a link that a colleague has put in the log's place. So each start of a task makes a new file.
rm -f -- "$log"
set -o noclobber
exec >"$log" 2>&1

case $SLURM_ARRAY_TASK_ID in
  # CASES
esac

# Slurm's warning goes to steps, so the run must be one.
srun --cpus-per-task="$SLURM_CPUS_PER_TASK" "${run[@]}"
status=$?
echo "exit code $status"
if ((status == 75)); then
  exec scontrol requeue "${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID"
fi
exit "$status"
