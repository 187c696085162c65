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

# disturb STORE SIGNAL WHOM CODE: signals the launcher of a live run, or its --oldest or --newest rank.
disturb() {
  mpirun.mpich -n 3 "${run[@]}" --out "$1" --duration 1e8 --timeout 4 >"$1.log" 2>&1 &
  local launcher=$! victim=$!
  eventually has_passed "$1" 0
  [[ $3 == launcher ]] || victim=$(pgrep "$3" --parent "$(pgrep --parent $launcher)")
  kill "-$2" "$victim"
  expect "$4" wait $launcher
  expect 0 mpirun.mpich -n 2 "${run[@]}" --out "$1" --duration $(($(committed_ms "$1") + 100))
  same_digest "$1"
}
# MPICH's launcher may report 0 once it has passed a signal on, so the run itself must say that it stopped.
disturb relayed USR1 launcher '@(0|75)'
grep --quiet 'the same command resumes' relayed.log || fail "the warning did not stop the run"
disturb warned USR1 --oldest 75
disturb killed KILL --newest '[1-9]*'
disturb hung STOP --newest '[1-9]*'
grep --quiet 'rank 2 (pid [0-9]*) was silent' hung.log || fail "the rank that hung was not named"

expect 1 mpirun.openmpi --allow-run-as-root --oversubscribe -n 2 "${run[@]}" --out refused --duration 100
said '2 copies were started'
echo "ok: another library's mpirun is refused"
