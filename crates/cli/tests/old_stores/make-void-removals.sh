#!/bin/sh
# Makes two stores in which a removal by the release of format 5 has left a record that does not count, and notes what that
# release reads from them. In one the run was extended before the record came. The other is a backup into which it came.
# Usage, in this folder: ./make-void-removals.sh RANVIER
set -eu
ranvier=$1
rm -rf void-removals && mkdir void-removals && cd void-removals
echo '{"populations": [{"name": "E", "size": 2, "model": "iaf_psc_exp", "params": {"I_e": 900}}]}' >model.json

launch() { "$ranvier" run model.json --threads 1 --progress none --overwrite "$@" >/dev/null; }
for seed in 1 2; do launch --out backup --duration 20 --seed $seed; done
cp -r backup extended && cp -r backup twin
# Beside a foreign file, that release leaves the run log.
touch twin/report.html && "$ranvier" remove twin
launch --out extended --duration 40 --seed 2
record=$(ls twin/run-log/*-0000000003.json)
cp "$record" backup/run-log && cp "$record" extended/run-log
# A killed removal leaves its ticket, so here only the extension makes its record void.
python3 -c 'import json, os, sys
premise = json.load(open(sys.argv[1]))["body"]["runs"]["premise"]
os.makedirs("extended/probes", exist_ok=True)
open("extended/probes/{run}-{ticket:016x}".format(**premise), "w")' "$record"
for store in backup extended; do "$ranvier" spikes $store >$store.csv; done
rm -rf twin model.json ./*/*secret
