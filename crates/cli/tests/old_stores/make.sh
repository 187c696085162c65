#!/bin/sh
# Makes the stores of one format with the release that wrote it, and notes what that release reads from them.
# Usage, in this folder: ./make.sh RANVIER FORMAT
set -eu
ranvier=$1 format=$2
rm -rf "format-$format" && mkdir "format-$format" && cd "format-$format"
cp ../listed.parquet .
cat ../static.toml >model.toml
[ "$format" = 1 ] || cat ../plastic.toml >>model.toml

launch() { "$ranvier" run model.toml --seed 7 --window 20 --ranks 2 --threads 1 "$@" >/dev/null; }
launch --out parent --duration 40
if [ "$format" != 1 ]; then
    change="--set populations.E.params.I_e=420"
    launch --out parent --duration 80 --change-at 40 $change --note "made by an old release"
fi
[ "$format" -lt 4 ] || at=@80
launch --out fork --from "parent${at:-}" --duration 120 ${change:-}
rm -f model.toml listed.parquet ./*/*secret

for store in parent fork; do
    set -- "spikes $store" "voltages $store"
    [ "$format" = 1 ] || set -- "$@" "weights $store" "weights $store --traces" "synapses $store --digest"
    for words; do
        echo "\$ $words"
        "$ranvier" $words
    done
done >expected.txt

# A log that is long enough for a checkpoint.
if [ "$format" = 3 ]; then
    cd .. && rm -rf long-log
    "$ranvier" run static.toml --out long-log/store --duration 15 --window 1 --threads 1 >/dev/null
    rm long-log/store/*secret
fi
