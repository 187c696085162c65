# Needs Rust and Python 3.11 or later. Everything else goes into .venv and target.

PYTHON ?= python3
BIN := $(CURDIR)/.venv/bin
RANVIER := target/release/ranvier

.PHONY: demo test test-rust test-python test-s3 lint docs validate bench build package

demo: build
	rm -rf scratch/demo
	$(RANVIER) run examples/microcircuit.json --out scratch/demo --duration 1000 --ranks 2
	$(RANVIER) verify scratch/demo

test: test-rust test-python

test-rust:
	cargo test --locked --workspace

test-python: build package
	$(BIN)/pytest

# Apart from `make test`, since it takes Ceph from Debian's packages.
test-s3: package
	tools/ceph/with-ceph.sh cargo test --locked -p ranvier-store --test store s3 -- --ignored
	tools/ceph/with-ceph.sh $(BIN)/pytest tests/package/test_s3.py

lint: package
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

docs: package
	$(BIN)/mkdocs build --strict

validate: build package
	$(BIN)/python tools/validate.py $(ARGS)

bench: build package
	$(BIN)/python tools/bench.py $(ARGS)

build:
	cargo build --locked --release

package: $(BIN)/maturin
	VIRTUAL_ENV=$(CURDIR)/.venv $(BIN)/maturin develop --locked --release --extras docs,lint,nest,test

$(BIN)/maturin:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet maturin
