# The Brian device: names, workers' stores, and interruptions

Independent searches showed that the device's results depended on things outside the script, and that its second copy of the state went stale. The single bugs are in `bugs/brian-*.md`. These were the choices.

## Names that last

Brian's automatic names depend on when Python collects garbage. They went into the model, and Brian also sorts its schedule by them.

| option | why not |
|---|---|
| Collect garbage before each run, as Brian does | Names are given out when objects are made, between the collections |
| Collect before each name | One collection for each of up to hundreds of objects |
| Keep each run's objects alive until the next | Names would differ from Brian's after `del`, and `restore` from a file goes by names |
| Number the groups within the network | One unused group shifts all numbers, and `results.spikes(G.name)` then reads another group in silence |
| **Number the objects that are still in use, by age** | Chosen. It gives Brian's own names unless an object has been dropped |

Brian records neither an object's age nor whether its name is automatic, so `_names.py` wraps `Nameable.__init__`. That is one reason to refuse other versions of Brian.
A store without `out` is never matched with another launch, and keeps Brian's names. Sorting the schedule by the lasting names alone would have changed the result of `v += 1` beside `v *= 2`. So two objects change places only if they commute, [to the last bit](bugs/brian-unnamed-pathways-added-in-another-order.md).

The test translates scripts in three processes, with other hash seeds and other garbage, and compares the models' texts. Its first run found a set that no search had: that of the `(constant over dt)` variables.

## The stores of workers

A pool hands out its tasks in no fixed order.

| a store is named after | consequence |
|---|---|
| the worker and its count of runs | A second launch finds another task's run there, and is refused |
| a random number | Never refused, and never resumed |
| the task's number | That is only in the pool's stack frames, differs between kinds of pools, and follows the size of chunks |
| **the model and the trial** | Chosen. A seeded task resumes in any worker, and equal tasks share one run |

Equal tasks may come at once, so a worker lets go of its store after each `run`. With a `network_operation` the model does not have all input. Such a store's name also has the worker, and another run there is retired and not refused.
Tasks without a seed get noise by their worker, so they repeat only if the pool hands them out in the same way. Brian's C++ mode does not repeat them at all.

## Ctrl-C in a run without pauses

Brian ends the step and keeps what it has. Here one step of the engine does the end of one of Brian's steps and the beginning of the next, so the engine is never between two.
Finishing the step in a new segment would lose the values that are on their way between phases. Computing the run again up to that step would take as long as the run has. Pausing in every run would double its time.
So such a run is undone as a whole, and resumes from its store. For the same reason a `report` can read monitors, but not variables.

## Longer comparisons of Brian's examples

Each run now gets a number of calls of Brian's objects, and not 400 steps. With 60,000 calls, 30 of the 32 examples without noise agreed within 10⁻⁸. The other two differed by 3·10⁻⁸ and 3·10⁻⁷.
Brian against itself, with the last bit of its initial values changed, differed by 5·10⁻⁸ and 6·10⁻⁷ in the same variables. So those two stay at 1,000 steps, and the others have 40,000 calls.
