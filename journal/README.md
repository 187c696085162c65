# The journal

Each entry records one decision: the problem, what was tried, the numbers, and the wrong guesses. This index lists each entry once, in one of three parts:

- [What stands today](#what-stands-today) explains the present design. A note says where a later decision has changed part of an entry.
- [Measurements and checks](#measurements-and-checks) describe the commits on which they were made.
- [What was replaced](#what-was-replaced) describes earlier designs, and why they were chosen.

[The bugs that were fixed](bugs/README.md) have a list of their own. The authors, reviewers and testers whom the entries mention were language models.

## What stands today

### Foundations and tests

- [What other simulators do, and what we take from them](prior-art.md)
- [How we know that the answers are right](checking-the-answers.md)
- [Checking what is drawn against its exact law](exact-laws.md)
- [A model stays a tree until it is checked](model-as-a-tree.md)
- [A change of a model is checked by itself](building-a-model.md)
- [A script's changes reach its ranks as edits, or as a whole model](a-script-and-its-ranks.md)
- [A CI that builds twice, and runs its suites side by side](a-quicker-ci.md)
- [A script's own functions run untouched](a-scripts-functions-run-untouched.md)
- [The interfaces for NEST and PyNN, and the readers, are tested on both sides of each threshold of size](both-sides-of-each-threshold.md)
- [The field's words, and one library for system calls](names-and-libraries.md)
- [Making work land](work-that-lands.md)

### The engine

- [Drawing a synapse in the step in which it arrives](drawing-at-arrival.md)
- [Exact totals with no index, and rules that forbid some synapses](exact-totals.md)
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
- [A plastic row is updated once, when its source fires, and saved by target](plastic-synapses.md) (its layout in memory was replaced)
- [Wide plastic blocks, a pipeline of fetches, and helpers](wide-plastic-blocks.md) (its rule for cutting a share and its pipeline were replaced)
- [Plastic rows are fetched in bursts again](fetching-in-bursts.md)
- [Learning on an EPYC: blocks that are cut for a hot spot, and a save on several threads](plasticity-on-an-epyc.md)
- [Reading billions of weights](reading-weights.md)
- [Synapses as equations](synapse-equations.md)
- [A user's own rule keeps its traces with the neurons](own-rules.md)
- [Synapses act on a clock through one mechanism, the pass](passes.md)
- [A target's decaying traces are computed again, and not kept for each step](replaying-traces.md)
- [A value for each synapse is a column of its list](values-for-each-synapse.md)
- [A synapse has one invariant](a-synapses-invariant.md)
- [Switching `learning` is an event](switching-learning.md)
- [A chain of equations has a second form, which keeps its digits](chains-of-equations.md)
- [An engine that follows what it measures](following-the-run.md)
- [One kind of delay buffer, and where the engine stands against its aims](one-delay-buffer.md)
- [A spike's factor is worked out at its source, and saved as that neuron's state](payloads.md)
- [How far static synapses are from the hardware](roofline-of-static-synapses.md)
- [A cheaper generator and cheaper permutations for drawn synapses](cheap-drawing.md)
- [A value can have a random stream of its own](separate-streams.md)
- [What binds the large models, and fewer instructions for an event](fewer-instructions-an-event.md)
- [Thousands of populations, and where a static step spends its time](many-populations.md)
- [Sums, weights and the precision of neurons](sums-and-weights.md)
- [Long schedules of input](long-schedules.md)
- [Noise without state, and sources with it](noise-without-state.md)
- [Rules between parts of populations](parts-and-unions.md)
- [Wiring by distance: thinning in compact cells](wiring-by-distance.md)
- [Ordered receptors: Brian's additions, to the bit](ordered-receptors.md)
- [Quick ordered additions: Brian's bits at about the price of a sum](quick-ordered-additions.md)
- [Suspicions about the engine, and what came of them](suspicions-about-the-engine.md)
- [What a saved state depends on](what-a-state-depends-on.md)

### Plans and exchange

- [A delay of 0 acts at the beginning of the next step](a-delay-of-0.md)
- [A synapse reads its source from a ring of recent values](reading-the-source.md), for gap junctions and rates
- [The values of coupled neurons go straight to those who subscribe](values-between-ranks.md), and a loss is a rollback
- [One more step of lookahead](extra-step-of-lookahead.md)
- [Finding groups, and routing between them](finding-groups.md) (its search over groupings was replaced)
- [Routes on a sheet: far spikes are filed later](routes-on-a-sheet.md)
- [A network that loses packets](packet-loss.md)
- [Estimating cost, measuring it, and knowing when to re-plan](estimating-and-measuring-cost.md) (its rule for when to re-plan was replaced)
- [Tracing real rounds, and a thread that moves the spikes](progress-thread.md)
- [Refine the plan by measured time, and try how many machines help](refining-plans.md) (its filter and its rule for moving were replaced)
- [Planning by the tail of the delays](planning-by-the-tail.md)
- [How many machines should work](how-many-machines.md)
- [Cores that stay awake](cores-that-stay-awake.md)
- [A core for each thread](a-core-for-each-thread.md)
- [Twins: two machines for each slice](twins.md)
- [Planning in proportion to the model and the machines](planning-in-proportion.md)
- [Areas that short delays join share a machine](partitioning-by-delays.md)
- [One rule for a machine that holds the others up](machines-that-hold-the-others-up.md)
- [Pools of a few machines](pools.md) (its rules for machines that stall were replaced)
- [One regression explains the ranks' times](one-regression.md), and timings without a commit
- [The prices are fitted by a command](fitting-the-prices.md), and how close `plan` comes
- [Plans that last](plans-that-last.md) (its layers are now cut within pools)
- [Test a challenger on the next window](testing-a-challenger.md) (its rule of blame was replaced)
- [A thousand ranks that take turns on the cores](ranks-that-take-turns.md) (its huge pages were removed)
- [Many small processes on many machines](many-small-processes.md)
- [What ranks cost beside threads, and the forecast of both](ranks-beside-threads.md)
- [A hub copies bytes, and does not merge spikes](forwarding-bytes.md)
- [The rank's loop, and how far it runs ahead](rank-loop.md) (what it says of running ahead and of memory was replaced)
- [What a dry run measures](dry-run-memory.md)
- [The processes of one machine](process-tree.md)
- [Shared memory between the ranks of one machine](shared-memory.md)
- [Running over MPI without a second program](mpi.md)
- [MPI's collectives, or our own patterns?](collectives.md)

### Commits and failures

- [The store as the only durable thing](only-the-store.md)
- [The commit log: what makes a record true](commit-log.md)
- [Checkpoints of the log](log-checkpoints.md)
- [A reader says what it does not know](readers-say-what-they-lack.md)
- [A launch names all its inputs](a-launch-names-its-inputs.md)
- [Recognising a fork's parent](recognising-a-parent.md) (what a parent without a time means has changed since)
- [A store owns its connection lists](owning-the-lists.md)
- [Spike files](spike-files.md)
- [S3: failing over without a fixed timeout](s3-gateways.md)
- [Saving at the rate of the disk, and seldom](saving-at-the-disks-rate.md)
- [A saved state's doubles are narrowed](narrow-doubles.md)
- [The last steps of a trace are saved as the errors of a prediction](saving-traces.md)
- [A machine limits its uploads by the delay of its heartbeats](limiting-uploads.md)
- [A frozen client stalls CephFS](cephfs.md)
- [A clock that is hours off](clocks-that-disagree.md)
- [Parts of more than 5 GB on S3](multipart-upload.md)
- [Control through the store, not a second mesh](control-through-the-store.md)
- [A machine is a protocol without I/O, and a driver](protocol-and-driver.md)
- [Hints over direct links, or the store alone?](hints.md)
- [Control of a thousand machines](a-thousand-machines.md)
- [One machine creates the run](one-creator.md)
- [A quicker launch](a-quicker-launch.md)
- [Windows by the clock](windows-by-the-clock.md)
- [Output streams through the machine, in pieces](streaming-windows.md)
- [Neurons move without a save](moving-without-a-save.md)
- [Keep areas whole, and what many machines then gain](many-machines-measured.md)
- [Finding an address that other machines can reach](finding-an-address.md)
- [Telling a lost peer from a busy one](lost-or-busy.md)
- [A thread that hangs in a process that lives](hung-threads.md)
- [Survivors keep their work, and replay the lost neurons](replaying-the-lost-neurons.md)
- [What a loss costs: idle machines replay side by side, and windows are bounded](what-a-loss-costs.md)
- [Where the seconds of a loss go](the-seconds-of-a-loss.md)
- [What the simulation found](simulating-faults.md)
- [Mutation testing: can the tests fail?](mutation-testing.md)
- [Read every release, and extend only your own](old-runs.md)
- [Format 5](format-5.md)
- [Soaking the random tests](soaking-the-random-tests.md)
- [Searching for silent wrong answers](searching-for-wrong-answers.md)
- [Faults aimed at handovers and saves, and the tests that were replaced](checking-clock-windows.md)
- [Joins, losses and stops within one window](losses-within-one-window.md)
- [A stop that lacks memory lets the kernel page](paging-for-a-stop.md)
- [A verdict of the rate limit follows from the spikes and the options of whoever asks](a-new-rate-limit-and-earlier-spikes.md)

### For the scientist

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
- [Lists are read in columns, and arrays of weights stay out of the model](quick-lists.md)
- [A script steers ranks that stay alive, and keeps what is not yet committed](staying-alive.md)
- [All that a script gives after its last step is stored](after-the-last-step.md)
- [A machine says that it was stopped, and a long wait says what it is for](stops-and-stalls.md)
- [The PyNN backend](pynn-backend.md)
- [Brian's own statements run in the engine, with its step cut before the synapses](brian-device.md)
- [The device for Brian works out where to cut a step, and unfolds the synapses that the engine cannot express](brian-phases.md)
- [NEST's scripts run through a front that keeps NEST's picture of the network](nest-scripts.md)
- [NEST's synapses and neurons, key by key](nests-synapses-and-neurons.md)
- [No known difference from NEST is silent](differences-from-nest.md)
- [Running a cell again](running-again.md) (what `overwrite` means has changed since)
- [Matrices, and neurons in any order, end in Python](arrays-and-order.md)
- [Exports stream, through an HDF5 writer in Rust](streaming-exports.md)
- [A report is a few numbers and a script that draws them](one-page-report.md)
- [A replay is a rank whose peers are the store](replaying-neurons.md)
- [A kept state is a commit's state that is not collected](kept-states.md)
- [The rate limit looks back over short windows](rate-limit.md) (with a large state, a commit no longer ends each stretch that it judges)
- [The rate limit forces no save of a large state](rate-limit-without-saves.md)
- [A script's rate limit is judged only where a stretch ends](verdicts-at-stretch-ends.md)
- [Waiting for a silent source](waiting-for-a-silent-source.md) (why lazy equations can name their time constants)
- [Weights at spikes](weights-at-spikes.md) (a `weight_recorder` that does not stop the run)
- [What ordinary users met](what-ordinary-users-met.md) (own models in NEST scripts, recorders, backups, passing errors and paging for a fork)
- [Three rules match a script to its run](a-script-and-its-run.md)
- [The Brian device: names, workers' stores, and interruptions](brian-state.md)
- [What the rules for scripts do not reach](what-a-script-leaves-open.md)
- [Where the other simulator errs](where-the-other-simulator-errs.md)
- [Workers of a front](workers-of-a-front.md)
- [Ten doubts about stores, and what became of them](doubts-about-stores.md)

### A lab's many runs

- [Statistics in one pass, on one thread](streaming-statistics.md)
- [Reading spikes on all cores](reading-on-all-cores.md)
- [SONATA circuits mean what PointNet makes of them](sonata-circuits.md)
- [The JSON Schema is made from the checks' own lists of keys](json-schema.md)
- [A sweep gives each run one or two threads, and widens the last by resuming them](packing-a-sweep.md)
- [Runs lie side by side, and a second log says which is current](runs-side-by-side.md) (its ways of removing and trimming runs were replaced)
- [Removing a run only retires it](removing-only-retires.md)
- [A record names those 1, 2, 4… before it](one-history.md)
- [Trials share a list by a hard link](sharing-lists.md)
- [Provenance lies beside the log, and a store's directory says who may write](provenance-and-sharing.md)
- [Every connection is encrypted, and only writing the store gives trust](encrypted-connections.md)
- [A stranger's text is escaped where it leaves, and a link of unknown owner is not followed](text-and-links-of-strangers.md)

## Measurements and checks

The present figures are in [the manual](../docs/performance.md), and the present promises in [the guarantees](../docs/guarantees.md).

### Speed

- [The baseline, and the default window](baseline.md)
- [Measurements, with their aims and misses](measurements/README.md)
- [The first version on real machines](measurements/first-version.md)
- [Three versions, NEST and Brian 2](measurements/three-versions.md)
- [Measurements on one machine](measurements/one-machine.md)
- [Measurements of many processes](measurements/many-processes.md)
- [Measurements on many machines](measurements/many-machines.md)
- [Distances between Ranvier's distributions and NEST's](measurements/distances-from-nest.md)
- [What the fixes since dba2d284 cost](what-the-fixes-of-numerics-8-cost.md)
- [A quarter of the learning target, on real machines](a-quarter-of-the-target.md)
- [Machines in lock step](lock-step.md)
- [The whole learning target, on real machines](the-whole-target.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [Why the engine is slower in a run on real machines than alone](the-engine-on-real-machines.md)
- [One host after the work on speed](one-host-after-the-work-on-speed.md)

### Promises and faults

- [Checking from outside, on real machines](checking-from-outside.md)
- [Checking the third design from outside](checking-the-third-design.md)
- [The promises as they stood with the store's format 3](promises-at-format-3.md)
- [Checking the fourth design from outside](checking-the-fourth-design.md)
- [The promises under faults, before and during the fixes of format 4](promises-at-format-4.md)
- [The promises under faults, with the store's format 6](promises-at-format-6.md)
- [Checking recovery by replay from outside](checking-recovery.md)
- [Checking the upgrade to format 4 and numerics 7](checking-the-upgrade.md)
- [Checking the tests that were loosened or deleted](checking-changed-tests.md)

## What was replaced

Each of these entries links near its top to its successor.

### The engine

| entry | replaced by | what still holds |
|---|---|---|
| [Rows and tiles: synapses as a pure function](rows-and-tiles.md) | drawing a synapse in the step in which it arrives | synapses are a pure function of the seed |
| [Stored or drawn](stored-or-drawn.md) | the engine that follows what it measures | the choice changes no spike |
| [Ring or buckets](ring-or-buckets.md) | delay buffers that are only buckets |  |
| [Threads within a rank](threads.md) | threads without a barrier | one thread has a block at a time |
| [One cost model for the engine](engine-cost-model.md) | the engine that follows what it measures | a rough estimate for the first plan |
| [Delay buffers, and reading stored rows](delay-buffers.md) | one kind of delay buffer | an event waits in the bucket of its step |
| [What was left to gain on the large models](tuning-the-large-models.md) | in part, the engine that follows what it measures | how a tuning is measured |
| [The plastic path, built around what an event touches](the-plastic-path.md) | pairing in vectors, and then wide plastic blocks | batches of the rows of several steps |
| [Plastic synapses find their pairings in vectors](pairing-in-vectors.md) | thin plastic rows, and then wide plastic blocks | decays that are computed in vectors |
| [Thin plastic rows](thin-plastic-rows.md) | wide plastic blocks, for its bursts of fetches and its blocks | one record for each synapse |

### Plans and exchange

| entry | replaced by | what still holds |
|---|---|---|
| [The balancer meets real runs](balancing-real-runs.md) | the balancer that refines plans | waiting for the store is not taken for the network's |
| [A balancer that stays put](a-balancer-that-stays.md) | the balancer that refines plans | a steady run must settle |
| [A machine that shares its cores, and spells of slowness](shared-cores.md) | the balancer that refines plans, and then the one rule for a machine that holds the others up |  |
| [A slow network](a-slow-network.md) | the balancer that refines plans, and planning by the tail of the delays | a rank spins only if a round trip is short |
| [Placement and patterns, measured](placement-and-patterns.md) | the rules of the balancer that refines plans | tightly coupled populations stay together |
| [Planning for machines, not only for ranks](planning-for-machines.md) | trying how many machines help, and planning by the tail of the delays | groups get whole machines |

### Commits, failures and old runs

| entry | replaced by | what still holds |
|---|---|---|
| [A window that grows with the plan](window-and-store.md) | windows by the clock |  |
| [Everyone rolls back, which is now the fallback](rollback.md) | survivors that keep their work | it is the fallback |
| [A new plan takes over from running ranks](handing-neurons-over.md) | neurons that move without a save | ranks keep their engines, and send neurons straight to their new owners |
| [Timeouts, and whom to blame](timeouts.md) | hints, for the lengths of the timeouts and the sides of a partition | silence is not counted while the store does not answer |
| [Runs of numerics 7 in numerics 8](numerics-8.md) | one rule for all old runs | its last paragraph |
