#!/bin/sh
# Makes a store in which the release of format 4 has trimmed a run, and notes what that release read from it before.
# The run is a fork with a change and a kept state, and its parent is gone.
# Usage, in this folder: ./make-trimmed.sh RANVIER
set -eu
ranvier=$1
rm -rf trimmed && mkdir trimmed && cd trimmed
cp ../listed.parquet ../static.toml .

launch() { "$ranvier" run static.toml --window 10 --ranks 2 --threads 1 "$@" >/dev/null; }
launch --out warm --duration 10
launch --out store --from warm --duration 30 --keep-state-at 20
launch --out store --from warm --duration 50 --change-at 30 --set populations.E.params.I_e=420
for words in "spikes store" "voltages store"; do
    echo "\$ $words"
    "$ranvier" $words
done >expected.txt
# The parts that are about to be deleted, as a mirror that deletes nothing still has them.
mkdir parts && cp -r store/spikes store/state parts && rm -r parts/state/fork-*
for seed in 2 3 4; do launch --out store --duration 10 --seed $seed --overwrite; done
rm -rf warm listed.parquet static.toml store/*secret
