# What the checks share: `ranvier` from $RANVIER on the PATH, and a fresh folder with a small model in it.
set -euo pipefail

root=$(realpath "$(dirname "$0")/../..")
PATH=$(dirname "$(realpath "${RANVIER:?must name a build with MPI}")"):$PATH
lab=$(mktemp --directory)
trap 'rm -rf "$lab"' EXIT
cd "$lab"
cp "$root/crates/cli/tests/processes/two-areas.toml" model

fail() {
  echo "FAILED: $*" >&2
  tail --lines=30 ./*.log >&2
  exit 1
}

# field STORE NAME
field() {
  ranvier status "$1" --json 2>/dev/null | python3 -c "import json, sys; print(json.load(sys.stdin)$2)" 2>/dev/null
}

# Rounded down, so that a run which stopped at 10.2 ms has not passed 10 before it goes on.
committed_ms() { field "$1" '["committed_ms"].__floor__()' || echo 0; }

has_passed() { (($(committed_ms "$1") > $2)); }

# The limit only turns a hang into a failure.
eventually() {
  local deadline=$((SECONDS + 180))
  until "$@"; do
    ((SECONDS < deadline)) || fail "waited in vain for: $*"
    sleep 0.2
  done
}

# expect CODE COMMAND...: the command's output is in last.log.
expect() {
  local code=0
  "${@:2}" >last.log 2>&1 || code=$?
  [[ $code == $1 ]] || fail "${*:2} ended with $code, not $1"
}

said() { grep --quiet --fixed-strings -- "$1" last.log || fail "nobody said: $1"; }

# same_digest STORE [OPTIONS...]: holds a store against an undisturbed run in one process.
same_digest() {
  rm -rf reference
  # A window may end at any step, so the time must not be rounded.
  local end_ms digest
  end_ms=$(field "$1" '["committed_ms"]') || fail "$1 cannot be read"
  # The digest of no spikes is all zeros, and would prove nothing.
  digest=$(field "$1" '["spike_digest"]') && [[ $digest == *[1-9a-f]* ]] || fail "$1 has no spikes to compare"
  ranvier run model --out reference --duration "$end_ms" --threads 1 "${@:2}" >reference.log 2>&1
  [[ $(field reference '["committed_ms"]') == "$end_ms" ]] || fail "the reference did not end at $end_ms ms"
  [[ $(field reference '["spike_digest"]') == "$digest" ]] || fail "$1 has another digest"
  ranvier verify "$1" >verify.log || fail "$1 is damaged"
  echo "ok: $1, at $end_ms ms"
}
