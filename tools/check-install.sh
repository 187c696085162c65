#!/usr/bin/env bash
# Installs Ranvier into a fresh environment outside the checkout, and runs the tutorial and the demo with nothing else on the PATH.
#
#   check-install.sh URL    of a wheel or a git repository
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
folder=$(mktemp --directory)
trap 'rm -rf "$folder"' EXIT
cd "$folder"

"${PYTHON:-python3}" -m venv venv
venv/bin/pip install --quiet "ranvier[analysis] @ $1" elephant
awk '/^```/ { inside = ($0 == "```python"); next } inside' "$root/docs/tutorial.md" >tutorial.py

alone() { env -i HOME="$folder" PATH="$folder/venv/bin" MPLBACKEND=agg "$@"; }
alone python tutorial.py
alone ranvier run "$root/examples/brunel.toml" --out brunel --duration 200 --ranks 2 --threads 1
alone ranvier verify brunel
cp "$root/examples/microcircuit.json" .
alone ranvier run microcircuit.json --out demo --duration 1000
alone ranvier report demo demo.html
echo "$1 works"
