# Needs Rust and Python 3.11 or later. Everything else goes into .venv and target.

PYTHON ?= python3
BIN := $(CURDIR)/.venv/bin
RANVIER := target/release/ranvier

.PHONY: demo test test-rust test-python lint validate bench build

demo: build
	rm -rf scratch/demo
	$(RANVIER) run examples/microcircuit.json --out scratch/demo --duration 1000 --ranks 2
	$(RANVIER) verify scratch/demo

test: test-rust test-python

test-rust:
	cargo test --locked --workspace

test-python: build .venv/ready
	$(BIN)/pytest --numprocesses auto --maxprocesses 8

lint: .venv/ready
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

validate: build .venv/ready
	$(BIN)/python tools/validate.py $(ARGS)

bench: build .venv/ready
	$(BIN)/python tools/bench.py $(ARGS)

build:
	cargo build --locked --release

.venv/ready: requirements-dev.txt
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check --requirement $<
	touch $@
