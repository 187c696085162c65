# The rate limit forces no save of a large state

**Decision.** Shares and commits have their spike counts by stretch of 500 ms, so a window may span many stretches and each is still judged. Heartbeats have the counts so far,
and the leader ends a window as soon as those pass the limit. A model with up to 8 MB of state, and a closed loop, still commit at the end of each stretch.

**The problem.** [The verdict must not depend on the clock](bugs/the-rate-limit-followed-the-clock.md), and a commit had one count for each population. So a commit had to end with each stretch,
and each commit saves all weights. Half a million neurons that learn for 600 s would have saved 9 GB 1,200 times.

## The options

Only the last was built.

| option | why not, or why |
|---|---|
| commits without a state | A window counts as committed only once its state is durable (B3), and every reader would have to know of such commits |
| all ranks wait at a stretch's end for a sum of their counts | It stops the run exactly. But it is a barrier, in an exchange that has none, and a recovery would need its own case |
| a rank asks for a commit when its own slice of a population is too fast | An assembly that is being stimulated can be all of a slice, and would bring the saves back |
| any run that has passed the stretch goes back and ends there | It is one rule for all, but a runaway of the large target would first be computed a second time, for a minute or more |
| **counts by stretch, and going back only for a script** | The command line was free to stop at any commit already, as long as the verdict is the same |

## What a long last window changes

A run can now be committed beyond the stretch that failed it, even to its end. Three things had to stay as they were.

- A second launch fails again, since it judges every stretch of the last commit. So does a shorter launch whose end lies within that commit.
- A lower limit must not find an old stretch only because the last window was long. So the counts name their limit, and only the last stretch is held to a lower one.
- A script that repeats a failed call keeps its steps if the store has them all. Whether it has must not depend on the clock. So the leader refuses a script's window that passes the
  failing stretch, and the next epoch's record names that step as a window's end. That costs at most one window's work, once.

A small model keeps its commits at each stretch. It can take a whole run within one second, and the counts of thousands of stretches would fill its heartbeats.

## Tests

`crates/epoch/tests/simulation/rate_limit.rs` finds the limit at which the verdict turns under fixed windows, to 0.02 Hz. It then runs both sides of it with windows of up to an hour, with losses and joins.
A script must get the same message at the same step.

## What is left

An `advance` that ends a stretch still waits for a commit, since the script must hear of the verdict in that very call. The ranks' replies could carry the counts instead.
