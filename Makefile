# Needs Rust and Python 3.11 or later, and strace and faketime for the tests. Everything else goes into .venv and target.

PYTHON ?= python3
BIN := $(CURDIR)/.venv/bin
RANVIER := target/release/ranvier
PYNN_VERSION := 0.13.0
PYNN := $(CURDIR)/target/pynn-$(PYNN_VERSION)
CORES ?= $(shell nproc)

.PHONY: demo test test-rust test-python test-known-issues test-pynn test-s3 test-cephfs test-mpi test-mpich test-slurm mutants lint docs pages pictures validate bench bench-brian bench-mpi wheel test-wheel build package

demo: build
	$(RANVIER) run examples/microcircuit.json --out scratch/demo --overwrite --duration 1000
	$(RANVIER) report scratch/demo scratch/demo.html
	@printf '\nOpen the report in a browser: file://%s\n' '$(CURDIR)/scratch/demo.html'

test: test-rust test-python

test-rust:
	cargo test --locked --workspace

# One worker for each 8 cores, since most tests start a simulation with several threads. Those with faults rest on timeouts,
# so they get the machine to themselves.
test-python: build package
	$(BIN)/pytest --ignore tests/under_faults --ignore tests/known_issues --numprocesses $$(( $(CORES) / 8 )) --dist loadfile
	$(BIN)/pytest tests/under_faults

# The open bugs, as expected failures. Most of their time is waiting, so there is a worker for each 4 cores.
test-known-issues: build package
	$(BIN)/pytest tests/known_issues --numprocesses $$(( ($(CORES) + 3) / 4 )) --dist worksteal

# PyNN's own scenarios and examples, which only its source distribution has.
test-pynn: package $(PYNN)
	cd $(PYNN) && PYTHONPATH=$(CURDIR)/tests/pynn $(BIN)/pytest -p scenarios -ra test/system/scenarios $(ARGS)
	PYNN_SOURCE=$(PYNN) $(BIN)/pytest tests/pynn/test_examples.py

$(PYNN): | package
	$(BIN)/pip download --quiet --no-deps --no-binary PyNN --dest target PyNN==$(PYNN_VERSION)
	tar --extract --file $(PYNN).tar.gz --directory target

# Apart from `make test`, since it takes Ceph from Debian's packages.
# With --workspace, the build of `make test` serves again. For one package alone, its dependencies would get other features.
test-s3: build package
	tools/ceph/with-ceph.sh cargo test --locked --workspace --test store s3 -- --ignored
	tools/ceph/with-ceph.sh $(BIN)/pytest tests/package/test_s3.py
	tools/ceph/with-ceph.sh $(BIN)/pytest tests/under_faults -k ceph

# As root, with /dev/fuse.
test-cephfs: build package
	tools/ceph/with-cephfs.sh 3 $(BIN)/pytest tests/under_faults/test_cephfs.py

# These three take Open MPI and libclang, and the last two also MPICH and Slurm: see docs/clusters.md.
test-mpi:
	cargo test --locked --workspace --features mpi --test mpi
	cargo test --locked --workspace --features mpi --test processes mpi::

test-mpich:
	MPICC=mpicc.mpich cargo build --locked --release -p ranvier-cli --features mpi --target-dir target/mpich
	RANVIER=target/mpich/release/ranvier tools/clusters/check-mpich.sh

test-slurm:
	cargo build --locked --release -p ranvier-cli --features mpi
	RANVIER=$(RANVIER) tools/clusters/with-slurm.sh tools/clusters/check-slurm.sh
	RANVIER=$(RANVIER) tools/clusters/with-slurm.sh tools/clusters/check-sweep.sh

# Breaks the store in one place at a time, and lists the changes that no test notices. It takes cargo-mutants, and
# is too slow for CI: see journal/mutation-testing.md. The limit on memory ends the mutants that allocate for ever.
mutants:
	mkdir -p scratch
	ulimit -d 4000000 && PROPTEST_MAX_SHRINK_ITERS=0 cargo mutants -p ranvier-store --output scratch \
		--jobs $$(( ($(CORES) + 3) / 4 )) --timeout 60 --cargo-arg=--tests \
		--cargo-arg=--config=profile.dev.package.ranvier-store.opt-level=0 $(ARGS)

lint: package
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings
	if command -v mpicc; then cargo clippy --locked --workspace --all-targets --features mpi -- -D warnings; fi
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

docs: package
	$(BIN)/mkdocs build --strict

# The tables and plots about speed, from docs/measurements.toml.
pages: package
	$(BIN)/python -m tools.docs.pages

# The pictures of the README, the tutorial and the gallery, from real runs.
pictures: package
	$(BIN)/python -m tools.docs.pictures

validate: build package
	$(BIN)/python -m tools.validation.validate $(ARGS)

bench: build package
	$(BIN)/python -m tools.benchmarks.bench $(ARGS)

# Brian 2 gets an environment of its own, since for Python 3.11 it needs an older NumPy. It also takes a C++ compiler.
bench-brian: build
	$(PYTHON) -m venv scratch/brian
	scratch/brian/bin/pip install --quiet brian2 'numpy<2.3'
	scratch/brian/bin/python -m tools.benchmarks.bench_brian $(ARGS)

# The same cores as threads, as TCP ranks and as MPI ranks.
bench-mpi: package
	cargo build --locked --release -p ranvier-cli --features mpi
	$(BIN)/python -m tools.benchmarks.bench microcircuit:5000 --no-nest --repeats 5 --cores $(CORES) $(ARGS) \
		--variant='--threads $(CORES)' --variant='--ranks $(CORES)' \
		--variant='mpirun --allow-run-as-root --oversubscribe --bind-to none -n $(CORES) ranvier'

# A wheel for any Linux with glibc 2.17 or later, in target/wheels. Zig links it against that old library.
wheel: $(BIN)/maturin
	$(BIN)/pip install --quiet ziglang
	PATH="$(BIN):$$PATH" maturin build --locked --release --zig --compatibility manylinux2014 --out target/wheels

# Installs that wheel where there is neither Rust nor a compiler, and runs the tutorial.
test-wheel: wheel
	PYTHON=$(PYTHON) tools/check-wheel.sh target/wheels/ranvier-*manylinux*.whl

build:
	cargo build --locked --release

package: $(BIN)/maturin
	VIRTUAL_ENV=$(CURDIR)/.venv $(BIN)/maturin develop --locked --release --extras docs,lint,nest,pynn,test

$(BIN)/maturin:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet maturin
