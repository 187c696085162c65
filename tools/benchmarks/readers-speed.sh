#!/usr/bin/env bash
# Times each command that reads all spikes of a run, on a billion spikes of 8 million neurons in 64 populations, two of them busy.
# Poisson sources stand in for a network, since they take seconds to simulate and not minutes.
#
#   readers-speed.sh FOLDER [DURATION_MS]
#
# The store stays in FOLDER for the next call. It takes 2 GB, and an export up to 17 GB more while it is timed.
set -euo pipefail
ranvier=${RANVIER:-target/release/ranvier} folder=${1:?usage: readers-speed.sh FOLDER [DURATION_MS]}
store=$folder/store

mkdir -p "$folder"
for number in $(seq 64); do
  rate=$((number <= 2 ? 140 : 8))
  printf '[[populations]]\nname = "P%d"\nsize = 125000\nmodel = "poisson_source"\nparams.rate = %d\n' "$number" "$rate"
done >"$folder/model.toml"
[[ -e $store ]] || "$ranvier" run "$folder/model.toml" --out "$store" --duration "${2:-10300}" --window 500 --progress none | grep '^spikes'

timed() { TIMEFORMAT="$1: %R s, and %U s of computing" && time "$ranvier" "${@:2}" >/dev/null 2>&1; }
timed statistics statistics "$store"
timed spikes spikes "$store"
timed verify verify "$store"
for suffix in ${SUFFIXES:-parquet h5 nwb}; do
  timed "export to $suffix" export "$store" "$folder/out.$suffix"
  rm "$folder/out.$suffix"
done
