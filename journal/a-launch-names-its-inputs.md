# A launch names all its inputs

**Decision.** Which run a launch means follows from one typed request and the stores that it names, and from nothing else. The crate `request` decides it.
The same launch resumes, with or without `--overwrite`. A parent has a time: `STORE@MS`, a `Run`'s own, or the one end that was asked of it.
A state that was not kept is computed again.

**The problem.** Nine known issues, and more than a dozen fixed bugs, had two causes. `--overwrite` destroyed a run, so a requeued job had to guess whether the run was its own.
And `--from a` meant wherever `a` was now, so a script that was given again got another parent. The guesses used Slurm's restart count, `scontrol`, notes in the user's home
and a table in the Python process. Each fix added a guess, and the next search found a rarer script. Six places decided which run was meant, and the hidden flags between them grew with each case.

## The options

| | |
|---|---|
| more notes and more cases | It cannot end. A script that begins at its top and one that skips its finished rounds give the same words to the same stores, and mean different parents |
| keep the state of every end | A fork from any stage is then quick, but a run of 10,000 stages keeps 10,000 states, and one of 51 GiB cannot keep many |
| name the time, and compute again | Chosen. It costs nothing until it is used, and then about one run of the parent |

A trait in `epoch`, with the decision in `run`, would have kept the crates as they were. But the seeded simulation of faults would then have tested a stand-in for the decision. Below `epoch`, it runs the real one.

## Rules that the design left open

- **An end that nobody had asked for.** `run 1000`, then `run 500`, and then `--from` would fork at 1,000 in silence, since the shorter launch writes no epoch. So it leaves a mark, and the fork is refused.
  With `--overwrite` such an end begins a new run, since its user wants a store of 500 ms. An end that was asked for before is a stage that is given again, and does nothing.
- **A longer end with `--overwrite` extends the run.** To begin anew would let forks follow a lengthened warm-up by themselves, but would throw away hours for whoever keeps the option in a script.
  The price is that a fork of a bare `STORE` stays at the old end, with a warning.
- **A bare store as the model** has the same trouble as a bare parent once it is changed. It gets the same rule: a run that exists stays with its model.
- **A stage that differs** needs a new run with the old one's past. To launch the earlier stages again would use all machines, but MPI's ranks cannot be launched twice, a controller's inputs
  would be missing, and a kill would leave half a history current. So one `Replay` writes the windows, and the run becomes current only then.
- **A sweep's task names the run that was in its way.** Without that, a task of last week's sweep would retire today's run. Nothing would be lost, but today's table would point at other results.

## Measured

Medians of 15 launches of 100 neurons, in turn with the earlier release, on a machine with five times as many busy threads as cores. So only the ratios mean something.

| | before | now |
|---|---|---|
| a first launch, a finished one again, a fork | 130, 28, 169 ms | 127, 31, 170 ms |
| a later stage | 123 ms | 108 ms |
| `--overwrite` of another run | 244 ms | 155 ms, since the ranks are no longer started twice |
| the same, back to the retired run | 229 ms, and the whole run | 78 ms, and no step |

Single launches of the microcircuit at a scale of 0.3, on 4 threads: 1,000 ms took 2.3 s, a fork from that time of a longer run 3.5 s, and a stage that differs there 3.8 s.
In a log of 5,000 windows a fork of the bare store took 0.53 s, since it reads all epochs, and one with a time 0.16 s. A stage that differs after those windows took 61 s, where the run had taken 28: it writes them one after the other.

## Wrong guesses

- The new run of a differing stage first wrote its records as it went. A launch that was killed then left a retired run that nobody had asked for. The seeded test of scripts found that, and the records now come last.
- A sweep with a bare parent looked only at its current runs, and so missed the retired ones that `run` finds. The same test found it.
- PyNN's `overwrite` ran one step to see that the model works, and then deleted the other segments. Under the new rules that step retired the very run that was to be resumed. It now retires the others after its first stage.

## Limits

Computing again takes one machine and saves nothing on the way. So it must fit that machine's memory and the job's time limit, and under Slurm each task of a sweep does it by itself.
Whoever knows the time beforehand runs the parent to it in a store of its own.
