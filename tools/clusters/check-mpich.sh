#!/usr/bin/env bash
# Checks a build against MPICH under its own launcher. `make test-mpich` runs it.
# shellcheck source=tools/clusters/common.sh
source "$(dirname "$0")/common.sh"

run=(ranvier run model --threads 1)

expect 0 mpirun.mpich -n 5 "${run[@]}" --out launched --duration 200
same_digest launched

expect 0 "${run[@]}" --out moved --duration 100 --ranks 3
expect 0 env MPIR_CVAR_NUM_CLIQUES=2 mpirun.mpich -n 4 "${run[@]}" --out moved --duration 300
[[ $(field moved '["machines"].__len__()') == 2 ]] || fail "two cliques did not make two machines"
same_digest moved

# disturb STORE SIGNAL WHOM CODE: signals the --oldest or the --newest rank of a live run.
disturb() {
  mpirun.mpich -n 3 "${run[@]}" --out "$1" --duration 1e8 --timeout 4 >"$1.log" 2>&1 &
  local launcher=$!
  eventually has_passed "$1" 0
  kill "-$2" "$(pgrep "$3" --parent "$(pgrep --parent $launcher)")"
  expect "$4" wait $launcher
  expect 0 mpirun.mpich -n 2 "${run[@]}" --out "$1" --duration $(($(committed_ms "$1") + 100))
  same_digest "$1"
}
# A signal that went through MPICH's launcher would stop the run too, but the launcher then reports 0.
disturb warned USR1 --oldest 75
disturb killed KILL --newest '[1-9]*'
disturb hung STOP --newest '[1-9]*'
grep --quiet 'rank 2 (pid [0-9]*) was silent' hung.log || fail "the rank that hung was not named"

expect 1 mpirun.openmpi --allow-run-as-root --oversubscribe -n 2 "${run[@]}" --out refused --duration 100
said '2 copies were started'
echo "ok: another library's mpirun is refused"
