# The field's words, and one library for system calls

**Decision.** Types have the names that someone who knows NEST, Raft or a table format would search for, and `ARCHITECTURE.md` has a glossary. Names on disk and in JSON
stay as they were. System calls go through `nix`.

**Names.** Many were metaphors of our own: a *genesis* was the run header, a *volley* a group of spikes, a *tail* the in-flight spikes. And 118 type names were defined more
than once in the crates' sources, with six `Piece`s and seven `State`s. The renames are 86a9428 and the commit before it, ee188e8 and b404578. The first record of a log is still
spelt `genesis`, heartbeats still lie in `notices/`, and an unfinished export still ends in `.draft`, since stores and scripts hold those.

Text search is the wrong tool for a name that is defined several times. We marked one definition `#[deprecated]`, and took the places to change from the compiler's warnings.

**`nix` or `rustix`.** We used both, in one crate even.

1. Only `rustix`. It has no `getifaddrs`, no lookup of a user's name and no `ptrace`, and signal masks and an unlisted socket option would need `unsafe` code of ours. Reasoned, not built.
2. Only `nix` (4d1fffa). It lacks two things that we need: extended attributes, for which there is `xattr`, and a futex between processes, for which there is `linux-futex`.

So our code has one style of system call, but the build is no smaller: `tempfile` and `xattr` still depend on `rustix`. `linux-futex` panics if the kernel refuses a
timeout, which `Duration::MAX` would cause, so the timeout is capped.

**Varints and bit sets.** The store needed no change. Its indexes are `postcard`, and it has no bit set. Its Rice coder is 70 lines, and its bits are part of the format, so it stays ours.
For the report's plots, see [the report](one-page-report.md).

**Shims.** The store no longer looks for connection lists in `.ranvier-inputs`, where the Python package once left them (5ba4696). Spikes and samples are read without the lists, so
the results of such a store stay readable. What stays is the reading of format 1, and of forks whose parent has no fingerprint.

Trying that on a store made by 3914ed5 found a bug: `verify` called its state damaged, because since 4530768 it expected named columns there. For format 1 it now checks only the
checksums and that each neuron is held once.

**Names, again.** 18 type names were still defined more than once. One was a single concept, and is now `PopulationRange` in `model`. The others were two concepts each, so one of them
was renamed (27081bd): the plan's `Wiring` is a `PopulationGraph`, and there are `ProposedPlan`, `StateAssignment` and so on. Four stay on purpose: a crate's own `Error` and `Result`, the `Waker`
of each transport, and `MpiJob` with and without the feature.

**Import circles.** There were four between sibling modules. `TileSynapse` moved to `batch`, the interpreter's `Workspace` out of `equations`, and thinning out of `sampler`. `InputSpec`
no longer carries the sizes of ordered inputs. In Python, a `Population` knows its model through a protocol of four members. `tests/package/test_imports.py` keeps circles away. It reads text,
so it misses one that runs through a re-export. It allows the circle of annotations in `pynn/`: PyNN requires each object to know the simulator, whose state lists them all, and
the only ways out were to drop the types or to set the simulator from outside.

**Dead code.** The compiler never calls a public item dead. So we made a copy with all crates as private modules of one, which lets it. That found three items: `Method::Definition`, which is the
kernels' scalar twin, `Plan::groups`, which tests read, and `Costs::over`, which went with the example that used it. One dependency was unused. The experiment with
[MPI's collectives](collectives.md) and the store's own benchmark are gone too (4117298), as is the example `round`, which timed shared memory against sockets. Of the repeats that a search for equal lines reported, one was worth merging, in `wiring`. The others are
fields of dataclasses, options of two commands, or JSON types that are kept apart from the inner ones on purpose.

So there was little to delete. The three examples were 488 lines. The shipped sources grew by about 80, mostly the headers and imports of files that were split, and the tests by about 290.

**Left as it is.** `sweep` has a function of ten lines that replaces a file atomically, as `AtomicFile` in `export` does. Sharing it would make sweeps depend on HDF5 and Parquet.

**Trying the recipes.** Someone who had not written the code added a quadratic neuron, an in-degree given as a percentage, a copy of a learning rule and a transport over Unix datagrams, on a branch
that was then deleted. A model with the first three gave one digest on one rank, on three, and on three over the new transport. The tests against NEST and the Python class were not written.
Three things were surprising, and the recipes now warn of them:

- The generators of random models fall back on an existing rule, or on static synapses, for a name that they do not know. So a new rule passes all those tests without being used in one.
- A connection rule is parsed by its name, so the compiler does not ask for that step as it does for the others.
- The command takes any transport but TCP to be MPI.
