#!/usr/bin/env bash
# One run that may take many time limits: it commits when it is warned, goes back into the queue, and resumes.
#
#   sbatch --nodes=16 --cpus-per-task=128 long-run.sbatch model.json --out $SCRATCH/run1 --duration 100000
#   sbatch --nodes=16 --ntasks-per-node=8 --cpus-per-task=16 long-run.sbatch model.json ... --transport mpi
#
#SBATCH --job-name=ranvier
#SBATCH --ntasks-per-node=1
#SBATCH --time=12:00:00
#SBATCH --signal=USR1@120
#SBATCH --requeue
#SBATCH --no-kill
#SBATCH --open-mode=append

# Over TCP the run goes on without a machine that fails, so sbatch and srun must too. An MPI job ends by itself.
srun --cpus-per-task="${SLURM_CPUS_PER_TASK:-1}" --no-kill --kill-on-bad-exit=0 --wait=0 ranvier run "$@"
status=$?

# Told to stop before the end. Any other failure would only happen again.
if ((status == 75)); then
  exec scontrol requeue "$SLURM_JOB_ID"
fi
exit "$status"
