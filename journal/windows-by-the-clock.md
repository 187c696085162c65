# Windows by the clock

**Decision.** Nobody knows in advance where a window ends. When a second has passed and the last window is committed, the leader asks, each rank
proposes a step a little ahead of itself, and the latest proposal is the end. Only one such window is saved at a time. Nothing in this knows a
store's speed or a model's, and none of it is in the log (240ca5d).

**The problem.** A window's length was guessed from constants, and could change only with an epoch. On 32 machines a network of 20M neurons
computed a window in 1.65 s and committed one every 2.1 s. On one machine it took 1.4 times as long as with a single commit. A slow model, on the other hand, went
for 4.5 s without a commit.

## Who names the end, and when

Only the last of these was built. The others were given up on paper, for these reasons.

- *The log names the next few ends*, as we first meant to. Ends that are named ahead are a forecast of the speed. A hot spot makes them ten times too far
  apart, and its end ten times too close, which stalls the run if the store is slow. So it needs a second mechanism to end a window early, and a third to withdraw an end.
- *The leader names a step, and a rank that has passed it says so*, as Flink aborts a checkpoint. That is one mechanism, but the leader has to guess where the ranks are from
  reports that are up to a second old. A miss wastes a whole save, and the machines need to handle windows that some of their ranks have ended and others have not.
- *Short leases.* If no rank may pass a limit a tenth of a second ahead, an end at that limit is always safe. But then every hiccup of the leader or the store stalls the run.
- *The ranks propose.* Each knows its own step and speed, so nothing is stale and no end can be missed. A rank waits only if the answer is slower than twice
  the quicker of the last two. On 8 real machines that cost 1 to 5 ms a window. The first request, which has no history, cost 0.10 to 0.15 s until it was given a margin of 0.2 s.

The requests and answers ride in the heartbeats. They could have been records, but no result depends on them: the log's rules refuse a commit whose shares do not end at
the same step, and the leader then begins a new epoch. So the log did not grow, and a run on one machine agrees on its ends without touching the store.
Datagrams would be quicker than the store by about 0.2 s, which only shortens the margin. Hints would then carry news, and a false one could stall a run.

## How long a window is

| rule | what it is for |
|---|---|
| at least a second | what a failure loses is small beside the 2 s that it takes to notice one |
| not before the last window is committed | a slow store gets one window at a time, and the ranks compute on meanwhile |
| at least 25 times the ranks' stall | copying a large state costs at most 4%. It grows at most fourfold a window, so that one outage of the store does not set it |
| none that would be committed after the run's last step | it would only delay the last commit. On 8 machines such a window held that up for over a second |
| with a `rate_limit`, also every 500 ms | whether a run is stopped must not depend on the clock of the machine |

## Both sides of the trade

Saving costs the stall, and some of the cores for as long as the state is on its way. A failure costs the window in progress and the one that is being saved: on
average half a window and the time of a save, and at worst twice that.

On 8 real machines of 8 cores, with Ceph on three more, 2 ms away. The digests were equal.

| | |
|---|---|
| `family.py 8 --neurons 5000000` for 2 s | 11.0 s with five commits, and 12.4 s with one. The difference is noise |
| its stall for a window, and the time to save its 134 MB | 3 to 10 ms, and 1.3 s |
| the same for 8 s, with the store capped at 15 MB/s, and not capped | 68.3 s and 71.2 s |
| halvard-medium, from a lost machine to the next commit, six times | median 4.15 s, worst 4.3 s |

Those runs had [a barrier at every step](following-the-run.md), so their times are too long. These had none. They are single runs of `family.py 8 --neurons 20000000 --no-replan`,
for which the plan took 24 of 32 machines, with 536 MB of state and equal digests.

| | the ranks' time | of which they stood still for saving |
|---|--:|--:|
| 4 s, with five commits (881cd8c) | 22.4 s | 0.03 s |
| 4 s, with one | 21.8 s | 0.01 s |
| 8 s, with the link to the store capped at 30 MB/s | 66.7 s, or 1.5 times as much for each second | 8.6 s |

The aim for the first was 1.05, and is met. The aim for the last was 1.1, and was missed: on a link that full, small calls took 10 to 20 s. [A limit on uploads](limiting-uploads.md) has since met it, at a quarter of the size.

On one quiet machine of 32 EPYC cores, `tools/benchmarks/saving.py examples/microcircuit.json:5000 driven:2000`, as the median and the worst of three:

| default windows against a single commit | 3914ed5 | 101bdea | the aim |
|---|--:|--:|--:|
| the microcircuit: time | 1.05 (1.16) | 1.05 (1.07) | no more than before |
| 20M driven neurons: time | 1.09 (1.10) | 1.14 (1.14) | 1.08 |
| the same: memory | 1.22 (1.39) | 1.93 (2.37) | 1.5 |

The last two were missed. So we took three copies out of the state's way (d90c087), and measured again at 92de756:

| | the median and the worst of three | |
|---|--:|---|
| the microcircuit: time | 1.04 (1.06) | met |
| 20M driven neurons: memory | 1.14 (1.14) | met |
| the same: time | 1.16 (1.18), or 36.5 s against 31.6, with about 35 commits | **missed** |

We had blamed memory traffic. A profile says otherwise. The stall is 18 ms a window, and copying, sending and writing take under 6% of all processor time. But with a thread on each of 32 cores the stepping takes
15% longer, and with 30 threads it does not. So a thread that saves pushes one that steps off its core, and the others wait for that one. Longer windows would hide this, at the price of the second that a failure
may lose. A lower priority for saving is not tried.

## The limit on running ahead

All of this section has since been replaced by [one rule among the ranks](bugs/a-rank-ran-so-far-ahead-that-no-window-ended.md).

A rank that needs nobody's spikes would run to the end of the run, and its spikes would pile up in those that need them. Since a window cannot end before the fastest rank's
step, there would also be no commits. So the leader keeps a limit 1.5 to 3.5 s ahead of the slowest rank. Where ranks do drift apart, windows have that length.

**A wrong guess.** We took the limit to be free for ordinary networks, since it is extended long before anyone gets there. But the extension goes through the store.
With the link to Ceph capped at 15 MB/s, small calls queued for 2 to 4 s behind the parts, and the ranks stood at the limit for 2.2 s in the first three windows.
Now the leader looks whether each rank needs the spikes of every other. Then none can run ahead, and there is no limit.

**That was not enough.** One area that no other listens to breaks the lockstep, and `family.py 8` has several. On 32 machines its ranks stood at the limit for 7.3 s of 34, though
none ran ahead. So the leader now also measures it: the proposals show how far the fastest rank is from the slowest. While they keep together the limit is 8 s ahead, or four of the store's
cycles. When they drift apart it is brought back, at an agreement, where no rank can be beyond it. A channel back from each listener to its sources, with a long
lookahead, would take the store out of this altogether, and the limit with it. It is not built.

**And that let a rank escape.** In `family.py 9206` one machine had only a thalamus, which listens to nobody. It stood at the limit, the request came together with an extension, and its
proposal was then below the new limit. So it seemed to keep together with the rest, got the wide limit, and two windows took 14 and 20 s, each with a new plan waiting behind it. Ranks now count as together
only within half of the narrow lead. That rank's standstill had also been taken for the cost of the move, after which the balancer never moved again.

## What the simulation found

A machine that was cut off from the store missed two epochs, and the next that it saw began with a handover. So it kept the windows that it had saved meanwhile, and added
new pieces to them. The leader never took those shares, and the run stood still for good. One schedule of 10,000 showed it (seed 4148). A machine now keeps its windows only if
it was a member of the very epoch before.

With fixed windows, the simulated ranks now run as far ahead as real ones do: 16 windows, and not 3. Idle machines then wrote a heartbeat for each of those at once, twice the bound that a test
sets. Only the next two windows to be committed are news now.
