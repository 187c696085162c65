# Needs Rust and Python 3.11 or later, and for the tests what CONTRIBUTING.md lists. Everything else goes into .venv and target.

PYTHON ?= python3
BIN := $(CURDIR)/.venv/bin
RANVIER := target/release/ranvier
PYNN_VERSION := 0.13.0
PYNN := $(CURDIR)/target/pynn-$(PYNN_VERSION)
BRIAN_VERSION := 2.9.0
BRIAN := $(CURDIR)/target/brian-$(BRIAN_VERSION)
CORES ?= $(shell nproc)

# With FEATURES=mpi the Rust tests include those of MPI, which take Open MPI and libclang.
TEST_BUILD := --locked --workspace --features '$(FEATURES)'
PYTEST := $(BIN)/pytest -p no:cacheprovider
SUITES := test-rust test-python test-pynn test-pynest test-brian test-faults test-known-issues
# Most Python tests start a simulation with several threads.
WORKERS := $(shell echo $$(( ($(CORES) + 3) / 4 )))

# The suites whose tests rest on timeouts get 3 of every 8 cores to themselves. On a small machine, the suites take turns.
ifeq ($(shell test $(CORES) -ge 16 && echo many),many)
cores = $(shell $(PYTHON) -c 'import os; print(*sorted(os.sched_getaffinity(0))[$(1)], sep=",")')
QUIET_CORES := taskset --cpu-list $(call cores,:$(CORES) * 3 // 8)
SHARED_CORES := taskset --cpu-list $(call cores,$(CORES) * 3 // 8:)
JOBS := $(CORES)
else
JOBS := 1
endif

.PHONY: demo test $(SUITES) build-tests test-s3 test-s3-store test-s3-paused test-s3-python test-s3-faults ceph test-cephfs test-mpich test-slurm
.PHONY: repeat soak mutants lint lint-rust lint-python docs pages pictures validate bench bench-brian bench-brian-scripts bench-coupling bench-encryption bench-mpi wheel test-install build package

demo: build
	rm -rf scratch/demo
	$(RANVIER) run examples/microcircuit.json --out scratch/demo --duration 1000
	$(RANVIER) report scratch/demo scratch/demo.html
	@printf '\nOpen the report in a browser: file://%s\n' '$(CURDIR)/scratch/demo.html'

# First all that the suites need is built, on all cores. Then they run side by side. Each prints its output when it has ended.
test:
	$(MAKE) --jobs $(JOBS) --output-sync --keep-going build package build-tests $(PYNN) $(BRIAN)/examples $(BESIDE_BUILDS)
	$(MAKE) --jobs $(JOBS) --output-sync --keep-going --assume-old build --assume-old package $(SUITES) $(BESIDE_SUITES)

build-tests:
	cargo test $(TEST_BUILD) --no-run

test-rust:
	$(SHARED_CORES) cargo nextest run $(TEST_BUILD)
	$(SHARED_CORES) cargo test $(TEST_BUILD) --doc

# The Rust tests again and again, each time with a fresh seed, until one fails. ARGS chooses among them, as for nextest.
ROUNDS ?= 10
soak:
	for seed in $$(shuf --input-range 2-4000000000 --head-count $(ROUNDS)); do \
		echo PROPTEST_RNG_SEED=$$seed && PROPTEST_RNG_SEED=$$seed cargo nextest run $(TEST_BUILD) $(ARGS) || exit; \
	done

# The tests of real processes that are new or changed since the commit BASE, 20 times each on a loaded host.
BASE ?= origin/main
repeat: build package $(BRIAN)/examples
	cargo test --locked -p ranvier-cli --test processes --no-run
	BRIAN_EXAMPLES=$(BRIAN)/examples $(BIN)/python -m tools.repeat_tests $(BASE) --brian-python $(BRIAN)/bin/python $(ARGS)

test-python: build package
	$(SHARED_CORES) $(PYTEST) --ignore tests/under_faults --ignore tests/known_issues --ignore tests/pynest --ignore tests/brian --numprocesses $(WORKERS) --dist loadfile

test-faults: build package
	$(QUIET_CORES) $(PYTEST) tests/under_faults

# The open bugs, as expected failures. Most of their time is waiting.
test-known-issues: build package
	$(QUIET_CORES) $(PYTEST) tests/known_issues --numprocesses $$(( ($(WORKERS) + 1) / 2 )) --dist worksteal

# Scripts for NEST, among them the examples in its package, on NEST and on ranvier.nest. Both live in the tests' own process.
test-pynest: package
	$(SHARED_CORES) $(PYTEST) tests/pynest --numprocesses $$(( ($(WORKERS) + 1) / 2 )) --dist worksteal $(ARGS)

# PyNN's own scenarios and examples, which only its source distribution has.
test-pynn: package $(PYNN)
	cd $(PYNN) && PYTHONPATH=$(CURDIR)/tests/pynn $(SHARED_CORES) $(PYTEST) -p scenarios -ra test/system/scenarios $(ARGS)
	PYNN_SOURCE=$(PYNN) $(SHARED_CORES) $(PYTEST) tests/pynn/test_examples.py

$(PYNN): | $(BIN)/maturin
	$(BIN)/pip download --quiet --no-deps --no-binary PyNN --dest target PyNN==$(PYNN_VERSION)
	tar --extract --file $(PYNN).tar.gz --directory target

# The device for Brian 2: our own tests, Brian's examples, and Brian's tests. Those two print how many pass and are refused.
BRIAN_PYTEST := $(SHARED_CORES) $(BRIAN)/bin/pytest -p no:cacheprovider --numprocesses $(WORKERS) --dist worksteal
test-brian: package $(BRIAN)/examples
	BRIAN_EXAMPLES=$(BRIAN)/examples $(BRIAN_PYTEST) tests/brian $(ARGS)
	cd $(BRIAN) && PYTHONPATH=$(CURDIR)/tests/brian $(BRIAN_PYTEST) -p brians_tests \
		--config-file lib/python*/site-packages/brian2/tests/pytest.ini --confcutdir . lib/python*/site-packages/brian2/tests

# Brian gets an environment of its own, so that the other tests keep the latest NumPy. That finds the package in python/,
# where `make package` puts its native module. Only Brian's source distribution has the examples.
$(BRIAN)/examples:
	$(PYTHON) -m venv $(BRIAN)
	$(BRIAN)/bin/pip install --quiet brian2==$(BRIAN_VERSION) 'numpy<2.3' matplotlib pandas pyarrow pytest pytest-xdist scipy tqdm
	echo $(CURDIR)/python > $$(echo $(BRIAN)/lib/python*/site-packages)/ranvier.pth
	$(BRIAN)/bin/pip download --quiet --no-deps --no-binary brian2 --dest $(BRIAN) brian2==$(BRIAN_VERSION)
	tar --extract --file $(BRIAN)/brian2-$(BRIAN_VERSION).tar.gz --directory $(BRIAN) --strip-components 1 brian2-$(BRIAN_VERSION)/examples

# Apart from `make test`, since they take Ceph from Debian's packages. Each has a Ceph of its own.
test-s3: test-s3-store test-s3-paused test-s3-python test-s3-faults

test-s3-store: ceph
	$(QUIET_CORES) tools/ceph/with-ceph.sh cargo test $(TEST_BUILD) --test store s3 -- --ignored --skip paused_at_any_call

# These make some 400,000 requests, and would hold up the tests that need the cluster to themselves.
test-s3-paused: ceph
	$(QUIET_CORES) tools/ceph/with-ceph.sh cargo test $(TEST_BUILD) --test store paused_at_any_call -- --ignored

test-s3-python: package ceph
	$(QUIET_CORES) tools/ceph/with-ceph.sh $(PYTEST) tests/package/test_s3.py tests/operating/test_sequences.py::test_no_run_is_lost_on_s3 tests/operating/test_each_file.py::test_no_damage_passes_on_s3 tests/operating/test_admission.py::test_a_guest_joins_through_s3

test-s3-faults: build package ceph
	$(QUIET_CORES) tools/ceph/with-ceph.sh $(PYTEST) tests/under_faults -k ceph

ceph:
	tools/ceph/unpack.sh target/ceph

# As root, with /dev/fuse.
test-cephfs: build package
	tools/ceph/with-cephfs.sh 3 $(BIN)/pytest tests/under_faults/test_cephfs.py

# These two take libclang, Open MPI, and MPICH or Slurm: see docs/clusters.md.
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

lint: lint-rust lint-python

# In a folder of its own, so that it need not wait for the build of the tests.
CLIPPY := cargo clippy --locked --workspace --all-targets --target-dir target/lint
lint-rust:
	cargo fmt --all --check
	$(CLIPPY) -- -D warnings
	$(if $(FEATURES),$(CLIPPY) --features '$(FEATURES)' -- -D warnings)

lint-python: package
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

docs: package
	$(BIN)/mkdocs build --strict

# The tables and plots about speed, from docs/measurements.toml.
pages: package
	$(BIN)/python -m tools.docs.pages

# The pictures of the tutorial and the gallery, from real runs.
pictures: package
	$(BIN)/python -m tools.docs.pictures

validate: build package
	$(BIN)/python -m tools.validation.validate $(ARGS)

bench: build package
	$(BIN)/python -m tools.benchmarks.bench $(ARGS)

# It takes a C++ compiler.
bench-brian: build $(BRIAN)/examples
	$(BRIAN)/bin/python -m tools.benchmarks.bench_brian $(ARGS)

bench-coupling: build package $(BRIAN)/examples
	$(BIN)/python -m tools.benchmarks.bench_coupling --brian-python $(BRIAN)/bin/python $(ARGS)

bench-brian-scripts: package $(BRIAN)/examples
	$(BRIAN)/bin/python -m tools.benchmarks.brian_scripts $(BRIAN)/examples $(ARGS)

# What encryption costs: for a frame and a handshake, and in a run whose ranks talk only through sockets.
bench-encryption: build package
	cargo run --locked --release -p ranvier-crypto --example encryption_cost
	$(BIN)/python -m tools.benchmarks.bench microcircuit:2000 --no-nest --repeats 5 --cores $(CORES) $(ARGS) \
		--variant='--ranks $(CORES)' --variant='--ranks $(CORES) --no-shared-memory'

# The same cores as threads, as TCP ranks and as MPI ranks.
bench-mpi: package
	cargo build --locked --release -p ranvier-cli --features mpi
	$(BIN)/python -m tools.benchmarks.bench microcircuit:5000 --no-nest --repeats 5 --cores $(CORES) $(ARGS) \
		--variant='--threads $(CORES)' --variant='--ranks $(CORES)' \
		--variant='mpirun --allow-run-as-root --oversubscribe --bind-to none -n $(CORES) ranvier'

# A wheel for any Linux with glibc 2.17 or later, in target/wheels. Zig links it against that old library.
wheel: $(BIN)/maturin
	$(BIN)/pip install --quiet ziglang
	PATH="$(BIN):$$PATH" maturin build --locked --release --strip --zig --compatibility manylinux2014 --out target/wheels

# Installs that wheel, and then the last commit from its git URL. Each runs the tutorial and the demo outside the checkout.
test-install: wheel
	PYTHON=$(PYTHON) tools/check-install.sh file://$(CURDIR)/target/wheels/$$(ls -t target/wheels | head -1)
	PYTHON=$(PYTHON) tools/check-install.sh git+file://localhost$(CURDIR)

# Naming both packages gives their dependencies the same features, so that one build of those serves `package` too.
build:
	cargo build --locked --release -p ranvier-cli -p ranvier-python --bin ranvier

package: $(BIN)/maturin
	VIRTUAL_ENV=$(CURDIR)/.venv $(BIN)/maturin develop --locked --release --extras docs,lint,nest,pynn,test

$(BIN)/maturin:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet maturin
