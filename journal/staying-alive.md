# A script steers ranks that stay alive, and keeps what is not yet committed

**Decision.** A script's controller tells living ranks how far to go, and waits for their replies but never for a commit. Its inputs are saved with the window in which they first act.
Until that is committed the controller keeps them, and gives them again to each new epoch. So the store stays the only durable thing, and the protocol of epochs is that of any run.

**The problem.** Each further run was a launch, with a build and a commit: [22 ms at best](changes-between-runs.md), and seconds for a large network. A closed loop turns a thousand times in a biological second.

## What was chosen, and what was not

The other options were reasoned about and not built, unless it says so.

- **An input is [an edit of the model](editing-in-place.md).** The model of any step is the last whole one with the edits since, so forks, repairs and readers have one way to find it.
  The state at a step is the same before and after an edit, so a window may end anywhere.
- **Inputs are parts, and the log has their digest.** A record for each input would need a durable write for each turn. A `change` record for each window would copy the whole model, and lose the times within it.
- **`run` stays an ordinary launch,** on the living processes. It has a known end, so it keeps the forecast, the checks of memory and the progress bar. It therefore still costs an epoch and a commit.
  `advance` and `get` use a launch without an end.
- **Instructions take the machine's tree of processes,** over a connection of their own. A connection to each rank would save two hops, but the script would need a thousand sockets and its own search for failures.
- **Answers are saved with the inputs,** up to 256 KiB each. A script that is run again then needs no ranks for its past. What was not saved is computed again in the script's process, as a repair does.
- **The last turn's questions are answered with the next steps.** A loop asks the same each time, so a turn with a `get`, a `set` and an `advance` is one round trip.
- **The controller and the machines sleep while they wait.** We tried to keep them awake for 0.3 ms after each message, yielding. On a busy machine an `advance` of 100 neurons then took 0.47 to 0.62 ms, and 0.20 without.

## What it costs

`python -m tools.benchmarks.closed_loop` reads ten voltages, sets ten currents and goes on for 1 ms, on one thread. The machine had 32 cores and was never idle, so these are no results.
Each is the median of 500 turns in ms, first at a load of about 40 and then of about 75:

| neurons | Ranvier | NEST |
|--:|--:|--:|
| 100 | 0.54, 0.88 | 0.46, 0.56 |
| 10,000 | 1.2, 1.3 | 11, 18 |

The aim was 0.3 ms beyond the computing at any size, and never to be slower than NEST. Neither has been shown. Of a turn with 100 neurons, about 0.15 ms are the calls of `get` and `set`, mostly in Python,
and 0.2 ms or more are the threads that wake each other. With 10,000 neurons a turn took about 1 ms beyond its computing, and we have not found why that is more. A further `run` took 30 to 140 ms at these loads.

Trials of a list of 15 million edges at first spent 1.7 s each before their first step, although the ranks kept the synapses. The check of light weights read the list again, and so did the store
before it linked to another trial's copy. Both remember it now, which leaves 0.13 s. The aim of 30 trials in 30 s is missed all the same, since a trial's computing took 1.8 to 2 s on four threads at a load of 40.

The same benchmarks on the idle machine, at bbe88e9d, show that the load had caused about half of a turn's time. These are the medians of three runs, in ms:

| neurons | Ranvier | of which beyond its computing (mean) | NEST |
|--:|--:|--:|--:|
| 100 | 0.29, 0.34, 0.30 | 0.30, 0.39, 0.33 | 0.28, 0.27, 0.35 |
| 10,000 | 0.55, 0.83, 0.60 | 0.40, 0.74, 0.47 | 9.9, 14.1, 13.0 |

So both aims for a turn are still missed, by less. All 30 trials took 46.5 s in one run, and 149 MB of disk. The last four computed for 1.4 to 1.6 s each, so what is left is the kernel's.

## What the tests found

`crates/epoch/tests/simulation/steering.rs` plays a loop under all the faults of the deterministic simulation, and `tests/package/test_staying_alive.py` kills real processes.

| found by | what went wrong | now |
|---|---|---|
| the simulation | The controller waited for ever for a commit whose machine had died before it could tell | each new epoch says what is committed |
| the simulation | After a failed handover, with windows of a fixed length, the script waited for spikes whose window could not end | that window ends at once |
| random scripts | A whole model took a list's weights from the store before the last edits were committed, and lost them | it commits first |
| random scripts | Answers that were computed again came in the engine's order | they are merged as the ranks' are |
| a test of replaced runs | A backup that was put in the run's place between two stages passed for it | the controller keeps its place in the log |
| the campaign of faults | One machine was stopped and the others killed later, and the script got the first one's exit code | only the last one's counts |

## What is left

- Only the Python package has a controller, and it is built without MPI. So a loop's ranks use TCP and shared memory.
- The parts of inputs that a failed epoch leaves behind go only with a collection of the whole store.
