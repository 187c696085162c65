# The journal

One entry for each decision. It begins with what stands today, and goes on to the problem, what was tried, the numbers, and the wrong guesses.
[The bugs that were fixed](bugs/README.md) have a list of their own. The authors, reviewers and testers whom the entries mention were language models.

**Where we started**

- [What other simulators do, and what we take from them](prior-art.md)
- [The baseline, and the default window](baseline.md)
- [Measurements, with their aims and misses](measurements/README.md)
- [How we know that the answers are right](checking-the-answers.md)
- [Checking what is drawn against its exact law](exact-laws.md)
- [A model stays a tree until it is checked](model-as-a-tree.md)
- [A change of a model is checked by itself](building-a-model.md)
- [A script's changes reach its ranks as edits, or as a whole model](a-script-and-its-ranks.md)
- [A CI that builds twice, and runs its suites side by side](a-quicker-ci.md)
- [A script's own functions run untouched](a-scripts-functions-run-untouched.md)
- [The fronts and the readers are tested on both sides of each threshold of size](both-sides-of-each-threshold.md)
- [The field's words, and one library for system calls](names-and-libraries.md)

**The engine**

- [Drawing a synapse in the step in which it arrives](drawing-at-arrival.md)
- [Exact totals with no index, and rules that forbid some synapses](exact-totals.md)
- [Delay buffers, and reading stored rows](delay-buffers.md)
- [Threads without a barrier](scheduling-blocks.md)
- [What threads wait for, and how near the neurons are to their floor](waiting-and-the-neurons-floor.md)
- [Equations become machine code](machine-code.md)
- [Silent neurons take a step in one loop](silent-neurons.md)
- [The adaptive solver tries the whole step first](trying-the-whole-step.md)
- [Where a whole run on 32 threads spends its time](whole-runs-on-32-threads.md)
- [A signal is saved as partial sums](signals.md)
- [Memory orderings are checked by loom, on the real files](memory-orderings.md)
- [A rank loads whole blocks](loading-by-blocks.md)
- [State is saved as named columns](state-as-named-columns.md)
- [A plastic row is updated once, when its source fires, and saved by target](plastic-synapses.md)
- [The plastic path, built around what an event touches](the-plastic-path.md)
- [Plastic synapses find their pairings in vectors](pairing-in-vectors.md)
- [Thin plastic rows](thin-plastic-rows.md)
- [Wide plastic blocks, a pipeline of fetches, and helpers](wide-plastic-blocks.md)
- [Reading billions of weights](reading-weights.md)
- [Synapses as equations](synapse-equations.md)
- [A synapse has one invariant](a-synapses-invariant.md)
- [Switching `learning` is an event](switching-learning.md)
- [A chain of equations has a second form, which keeps its digits](chains-of-equations.md)
- [An engine that follows what it measures](following-the-run.md)
- [One kind of delay buffer, and where the engine stands against its aims](one-delay-buffer.md)
- [A spike's factor is worked out at its source, and saved as that neuron's state](payloads.md)
- [One cost model for the engine](engine-cost-model.md)
- [What was left to gain on the large models](tuning-the-large-models.md)
- [How far static synapses are from the hardware](roofline-of-static-synapses.md)
- [A cheaper generator and cheaper permutations for drawn synapses](cheap-drawing.md)
- [What binds the large models, and fewer instructions for an event](fewer-instructions-an-event.md)
- [Thousands of populations, and where a static step spends its time](many-populations.md)
- [Sums, weights and the precision of neurons](sums-and-weights.md)
- [Long schedules of input](long-schedules.md)
- [Noise without state, and sources with it](noise-without-state.md)
- [Rules between parts of populations](parts-and-unions.md)
- [Wiring by distance: thinning in compact cells](wiring-by-distance.md)

**The first engine, which that one replaced**

- [Rows and tiles: synapses as a pure function](rows-and-tiles.md)
- [A value can have a random stream of its own](separate-streams.md)
- [Stored or drawn](stored-or-drawn.md)
- [Ring or buckets](ring-or-buckets.md)
- [Threads within a rank](threads.md)

**Plans and exchange**

- [A delay of 0 acts at the beginning of the next step](a-delay-of-0.md)
- [One more step of lookahead](extra-step-of-lookahead.md)
- [Finding groups, and routing between them](finding-groups.md)
- [Placement and patterns, measured](placement-and-patterns.md)
- [Routes on a sheet: far spikes are filed later](routes-on-a-sheet.md)
- [A slow network](a-slow-network.md)
- [A network that loses packets](packet-loss.md)
- [Estimating cost, measuring it, and knowing when to re-plan](estimating-and-measuring-cost.md)
- [The balancer meets real runs](balancing-real-runs.md)
- [Planning for machines, not only for ranks](planning-for-machines.md)
- [Tracing real rounds, and a thread that moves the spikes](progress-thread.md)
- [A balancer that stays put](a-balancer-that-stays.md)
- [A machine that shares its cores, and spells of slowness](shared-cores.md)
- [Refine the plan by measured time, and try how many machines help](refining-plans.md)
- [One rule for a machine that holds the others up](machines-that-hold-the-others-up.md)
- [Pools of a few machines](pools.md), and stragglers
- [One regression explains the ranks' times](one-regression.md), and timings without a commit
- [The prices are fitted by a command](fitting-the-prices.md), and how close `plan` comes
- [Plans that last](plans-that-last.md), and one slow machine of four
- [Test a challenger on the next window](testing-a-challenger.md)
- [A thousand ranks that take turns on the cores](ranks-that-take-turns.md)
- [What ranks cost beside threads, and the forecast of both](ranks-beside-threads.md)
- [A hub copies bytes, and does not merge spikes](forwarding-bytes.md)
- [The rank's loop, and how far it runs ahead](rank-loop.md)
- [What a dry run measures](dry-run-memory.md)
- [The processes of one machine](process-tree.md)
- [Shared memory between the ranks of one machine](shared-memory.md)
- [Running over MPI without a second program](mpi.md)
- [MPI's collectives, or our own patterns?](collectives.md)

**Commits and failures**

- [The store as the only durable thing](only-the-store.md)
- [The commit log: what makes a record true](commit-log.md)
- [Checkpoints of the log](log-checkpoints.md)
- [A reader says what it does not know](readers-say-what-they-lack.md)
- [A launch names all its inputs](a-launch-names-its-inputs.md)
- [Recognising a fork's parent](recognising-a-parent.md)
- [A store owns its connection lists](owning-the-lists.md)
- [Spike files](spike-files.md)
- [S3: failing over without a fixed timeout](s3-gateways.md)
- [Saving at the rate of the disk, and seldom](saving-at-the-disks-rate.md)
- [A saved state's doubles are narrowed](narrow-doubles.md)
- [A machine limits its uploads by the delay of its heartbeats](limiting-uploads.md)
- [A frozen client stalls CephFS](cephfs.md)
- [A clock that is hours off](clocks-that-disagree.md)
- [Parts of more than 5 GB on S3](multipart-upload.md)
- [Control through the store, not a second mesh](control-through-the-store.md)
- [A machine is a protocol without I/O, and a driver](protocol-and-driver.md)
- [Hints over direct links, or the store alone?](hints.md)
- [Control of a thousand machines](a-thousand-machines.md)
- [Windows by the clock](windows-by-the-clock.md), which replaced [a window that grows with the plan](window-and-store.md)
- [Output streams through the machine, in pieces](streaming-windows.md)
- [A new plan takes over from running ranks](handing-neurons-over.md)
- [Neurons move without a save](moving-without-a-save.md)
- [Keep areas whole, and what many machines then gain](many-machines-measured.md)
- [Finding an address that other machines can reach](finding-an-address.md)
- [Timeouts, and whom to blame](timeouts.md)
- [Telling a lost peer from a busy one](lost-or-busy.md)
- [A thread that hangs in a process that lives](hung-threads.md)
- [Survivors keep their work, and replay the lost neurons](replaying-the-lost-neurons.md)
- [What a loss costs: idle machines replay side by side, and windows are bounded](what-a-loss-costs.md)
- [Everyone rolls back, which is now the fallback](rollback.md)
- [What the simulation found](simulating-faults.md)
- [Mutation testing: can the tests fail?](mutation-testing.md)
- [Read every release, and extend only your own](old-runs.md)
- [Runs of numerics 7 in numerics 8](numerics-8.md), which that has replaced
- [What the fixes since dba2d284 cost](what-the-fixes-of-numerics-8-cost.md)
- [Format 5](format-5.md)
- [Soaking the random tests](soaking-the-random-tests.md)
- [Searching for silent wrong answers](searching-for-wrong-answers.md)
- [Checking from outside, on real machines](checking-from-outside.md)
- [Faults aimed at handovers and saves, and the tests that were replaced](checking-clock-windows.md)
- [Checking the third design from outside](checking-the-third-design.md)
- [The promises as they stood with the store's format 3](promises-at-format-3.md)
- [Checking the fourth design from outside](checking-the-fourth-design.md)
- [Checking recovery by replay from outside](checking-recovery.md)
- [Joins, losses and stops within one window](losses-within-one-window.md)
- [A stop that lacks memory lets the kernel page](paging-for-a-stop.md)
- [Checking the upgrade to format 4 and numerics 7](checking-the-upgrade.md)
- [Checking the tests that were loosened or deleted](checking-changed-tests.md)
- [The promises under faults, before and during the fixes of format 4](promises-at-format-4.md)

**For the scientist**

- [Trials: a second key, for what is drawn as time passes](trials.md)
- [Neurons as equations: one graph, and an interpreter](equations.md)
- [Receptors that take their spikes one by one](spikes-one-by-one.md)
- [What a solver may get wrong, and what arithmetic may not](tolerances-and-last-bits.md)
- [Units: factors in one coherent set, and a check that infers](units.md)
- [A time that a unit may have widened is refused](times-that-a-unit-has-widened.md)
- [The exact method leaves its matrix to one instruction](matrix-exponential.md)
- [Recording any variable](recording-variables.md)
- [What is recorded can change within a store](changing-what-is-recorded.md)
- [Python starts the command, and only reads natively](python-starts-the-command.md)
- [A change between runs is a record with the whole new model](changes-between-runs.md)
- [An input is an edit of the model, and no part of the state](editing-in-place.md)
- [The weights of a list are state, once anything has set them](weights-of-lists-are-state.md)
- [A script steers ranks that stay alive, and keeps what is not yet committed](staying-alive.md)
- [All that a script gives after its last step is stored](after-the-last-step.md)
- [A machine says that it was stopped, and a long wait says what it is for](stops-and-stalls.md)
- [The PyNN backend](pynn-backend.md)
- [Brian's own statements run in the engine, with its step cut before the synapses](brian-device.md)
- [NEST's scripts run through a front that keeps NEST's picture of the network](nest-scripts.md)
- [NEST's synapses and neurons, key by key](nests-synapses-and-neurons.md)
- [No known difference from NEST is silent](differences-from-nest.md)
- [Running a cell again](running-again.md)
- [Matrices, and neurons in any order, end in Python](arrays-and-order.md)
- [Exports stream, through an HDF5 writer in Rust](streaming-exports.md)
- [A report is a few numbers and a script that draws them](one-page-report.md)
- [A replay is a rank whose peers are the store](replaying-neurons.md)
- [A kept state is a commit's state that is not collected](kept-states.md)
- [A quarter of the learning target, on real machines](a-quarter-of-the-target.md)
- [Machines in lock step](lock-step.md)
- [Planning by the tail of the delays](planning-by-the-tail.md): which machines work, and how many
- [The whole learning target, on real machines](the-whole-target.md)
- [The rate limit looks back over short windows](rate-limit.md), and [forces no save of a large state](rate-limit-without-saves.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [A script's rate limit is judged only where a stretch ends](verdicts-at-stretch-ends.md)

**A lab's many runs**

- [Statistics in one pass, on one thread](streaming-statistics.md)
- [Reading spikes on all cores](reading-on-all-cores.md)
- [SONATA circuits mean what PointNet makes of them](sonata-circuits.md)
- [The JSON Schema is made from the checks' own lists of keys](json-schema.md)
- [A sweep gives each run one or two threads, and widens the last by resuming them](packing-a-sweep.md)
- [Runs lie side by side, and a second log says which is current](runs-side-by-side.md)
- [Removing a run only retires it](removing-only-retires.md)
- [A record names those 1, 2, 4… before it](one-history.md)
- [Trials share a list by a hard link](sharing-lists.md)
- [Provenance lies beside the log, and a store's directory says who may write](provenance-and-sharing.md)
- [Every connection is encrypted, and only writing the store gives trust](encrypted-connections.md)
- [A stranger's text is escaped where it leaves, and a link of unknown owner is not followed](text-and-links-of-strangers.md)
