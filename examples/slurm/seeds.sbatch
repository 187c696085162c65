#!/usr/bin/env bash
# One run for each seed, in FOLDER/seed-N. Submitted again, it resumes those that are not finished.
#
#   sbatch --array=1-100 --cpus-per-task=16 seeds.sbatch FOLDER model.json --duration 10000
#
#SBATCH --job-name=ranvier-seeds
#SBATCH --array=1-10
#SBATCH --ntasks=1
#SBATCH --time=1:00:00
#SBATCH --signal=USR1@120
#SBATCH --requeue
#SBATCH --open-mode=append

folder=$1
shift
seed=$SLURM_ARRAY_TASK_ID
mkdir -p "$folder"

# Slurm's warning goes to steps, so the run must be one.
srun --cpus-per-task="${SLURM_CPUS_PER_TASK:-1}" \
  ranvier run "$@" --seed "$seed" --out "$folder/seed-$seed" --json >"$folder/seed-$seed.json"
status=$?

# The last task of an array has the number of the whole, so this one is named in full.
if ((status == 75)); then
  exec scontrol requeue "${SLURM_ARRAY_JOB_ID}_$seed"
fi
exit "$status"
