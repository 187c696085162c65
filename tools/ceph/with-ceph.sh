#!/usr/bin/env bash
# Runs a command beside a fresh three-member Ceph on loopback, which is gone afterwards whatever happens.
#
#   with-ceph.sh cargo test -p ranvier-store --test s3 -- --ignored
#
# The command gets the AWS_* variables, an empty bucket in RANVIER_TEST_S3 (s3://BUCKET), and in
# RANVIER_TEST_CEPH a folder whose 0/, 1/ and 2/ hold each member's *.pid files and a `start` script.
set -euo pipefail

(($#)) || { echo "usage: with-ceph.sh COMMAND..." >&2 && exit 2; }
here=$(dirname "$(realpath "$0")")
ceph=$(realpath --canonicalize-missing "$here/../../target/ceph")
"$here/unpack.sh" "$ceph"

# Addresses of our own, so that several clusters can share a machine.
subnet=127.$((RANDOM % 250 + 1)).$((RANDOM % 250))
addresses=("$subnet".{1,2,3})
data=$(mktemp --directory)
starters=()

stop() {
  # Each starter leads a process group; the daemons leave it, but write down their pids.
  for starter in "${starters[@]}"; do kill -KILL -- "-$starter" 2>/dev/null || true; done
  for file in "$data"/*/*.pid; do
    pid=$(cat "$file" 2>/dev/null) || continue
    # A member that a test killed leaves a pid that may since be someone else's.
    if grep --quiet --no-messages --fixed-strings "$data" "/proc/$pid/environ"; then kill -KILL "$pid" || true; fi
  done
  rm -rf "$data"
}
trap stop EXIT
trap 'exit 130' INT
trap 'exit 143' TERM HUP

for member in 0 1 2; do
  mkdir "$data/$member"
  {
    echo '#!/usr/bin/env bash'
    printf '%q ' exec timeout 300 "$here/member.sh" "$ceph" "$data/$member" "$member" "${addresses[@]}"
    printf '>>%q 2>&1 </dev/null\n' "$data/$member/start.log"
  } >"$data/$member/start"
  chmod +x "$data/$member/start"
  "$data/$member/start" &
  starters+=($!)
done
for starter in "${starters[@]}"; do
  wait "$starter" || { tail "$data"/*/start.log >&2 && exit 1; }
done
starters=()

endpoints=("http://$subnet".{1,2,3}:7480)
"$here/make-bucket.sh" "${endpoints[0]}/ranvier"

unset "${!AWS_@}"
AWS_ENDPOINT_URL=$(IFS=, && echo "${endpoints[*]}")
export AWS_ENDPOINT_URL AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=testtest
export NO_PROXY=127.0.0.0/8${NO_PROXY:+,$NO_PROXY} RANVIER_TEST_S3=s3://ranvier RANVIER_TEST_CEPH=$data
"$@"
