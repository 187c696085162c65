#!/usr/bin/env bash
# Makes a store in which the release of format 4 has committed spikes twice: `make-repeats.sh RANVIER`.
#
# A machine joins, and others are killed while they replay the steps before that. It takes luck, so this tries until it has some.
set -euo pipefail
ranvier=$(realpath "$1")
cd "$(dirname "$0")"

launch() {
  "$ranvier" run repeats.toml --out repeats/store --duration 100000 --window 100000 --machines 2 --address 127.0.0.1 \
    --threads 1 --placement interleaved --synapses drawn --no-replan --progress none >/dev/null 2>&1 &
  machines+=($!)
}

# Waits until so many records of the log have this field.
await_records() {
  until (($(grep -rls "\"$2\"" repeats/store/log | wc -l) >= $1)); do sleep 0.05; done
}

until "$ranvier" spikes repeats/store | uniq --repeated | grep .; do
  rm -rf repeats
  machines=()
  launch && launch && await_records 1 listeners
  launch && launch && launch && launch && await_records 1 handover && sleep 1
  kill -KILL "${machines[@]:0:3}" && await_records 1 recovery && sleep 0.7
  kill -KILL "${machines[3]}" && await_records 2 recovery
  kill -TERM "${machines[@]:4}"
  wait
done
rm -rf repeats/store/{provenance,notices,probes,*secret}
