#!/usr/bin/env bash
# Checks launches by srun and the scripts of examples/slurm. `make test-slurm` runs it, inside with-slurm.sh.
# shellcheck source=tools/clusters/common.sh
source "$(dirname "$0")/common.sh"

scripts=$root/examples/slurm
run=(ranvier run model --duration 200)
# Open MPI avoids loopback, which is all that joins these nodes.
export OMPI_MCA_btl_tcp_if_include=lo SLURM_MPI_TYPE=pmix
has_shape() { [[ $(field "$1" '["machines"].__len__()') == "$2" ]] || fail "$1 did not run on $2 machines"; }
is_idle() { [[ -z $(squeue --noheader) ]]; }
has_restarted() { scontrol show job "$1" | grep --quiet 'Restarts=1' && [[ $(squeue -h -j "$1" -o %T) == RUNNING ]]; }

expect 0 srun --nodes=2 --cpus-per-task=2 "${run[@]}" --out tcp --interface lo
has_shape tcp 2
same_digest tcp

expect 0 srun --nodes=2 --ntasks=4 "${run[@]}" --out mpi --transport mpi
has_shape mpi 2
same_digest mpi

expect 0 sbatch --wait --ntasks=4 --output=plain.log --wrap="${run[*]} --out plain"
has_shape plain 1
same_digest plain

expect 1 srun --ntasks=4 "${run[@]}" --out refused
said --ntasks-per-node=1
expect '[1-9]*' srun --ntasks=4 --mpi=none "${run[@]}" --out refused --transport mpi
expect 1 salloc --mem=2M srun "${run[@]}" --out refused
said 'has 2.0 MiB'
[[ ! -e refused ]] || fail "a refused run has written"
echo "ok: refusals"

# srun is not told to end the others, so the job must end by itself.
for signal in KILL STOP; do
  srun --nodes=2 --ntasks=4 --kill-on-bad-exit=0 ranvier run model --out $signal --duration 1e8 --transport mpi \
    >$signal.log 2>&1 &
  eventually has_passed $signal 0
  kill -$signal "$(pgrep --newest --full "^[^ ]*ranvier run model --out $signal")"
  eventually is_idle
  expect '[1-9]*' wait $!
  same_digest $signal
done

expect 0 sbatch --wait --array=5-7 --output=seeds.log "$scripts/seeds.sbatch" sweep model --duration 200
eventually is_idle
for seed in 5 6 7; do same_digest "sweep/seed-$seed" --seed $seed; done

# The warning is due as soon as the job starts, and Slurm looks for due ones every half minute.
for transport in tcp mpi; do
  tasks=$([[ $transport == mpi ]] && echo 2 || echo 1)
  job=$(sbatch --parsable --nodes=2 --ntasks-per-node="$tasks" --time=3 --signal=USR1@150 --output=long.log \
    "$scripts/long-run.sbatch" model --out "long-$transport" --duration 1e8 --transport $transport --interface lo)
  eventually has_restarted "$job"
  grep --quiet 'the same command resumes' long.log || fail "the warning did not stop the run"
  eventually has_passed "long-$transport" "$(sed -n 's/^stopped with \([0-9]*\).*/\1/p' long.log | tail -1)"
  scancel "$job"
  eventually is_idle
  same_digest "long-$transport"
  rm long.log
done
