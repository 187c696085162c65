# Faults are aimed at handovers and saves, and a replaced test must fail for a planted bug

**Decision.** Faults at random times miss the short moments that matter, so they are aimed at handovers and saves. A test that replaces another has to fail
for a planted bug.

Windows by the clock, streamed output and handovers were checked by someone who had not written them: with real processes under aimed faults, and
by comparing each test that was replaced with its successor. No spike, sample or weight was ever wrong. Three defects were found and fixed.

## The runs

Four machines in network namespaces (the lab of `tests/under_faults`), with one or two ranks each, a store in a directory and default windows.
Faults at random times rarely meet a move, which takes tens of milliseconds. So a script watched the log and the folder of states, and struck
within 0.3 s of a handover's record, at the first file of a new state, or just after a commit. A third of the faults went to the leader.

One model was seed 14 of the family with 16,000 neurons, traces, and a hot spot that moves every 1.5 s. The other had 9,000 neurons, 2 million
synapses under all four STDP rules, records of weights, and at last also short-term plasticity and a rate limit. It got 100 to 150 MiB of memory, so
that its state went in many parts. Two runs had a spare. The last run was `examples/sheet.toml`, a million neurons in space.

| | |
|---|--:|
| faults in seven runs: kills of one, two or all machines, kills of a rank, pauses, cuts one way or both | 160 |
| of them at a handover, and during a save | 52 and 32 |
| handovers | 156 |
| of them undone before the window that they ended was committed | 29 |
| ended after that, before the new plan had committed | 50 |

Beside the clients of `tools/faults` there were a `voltages --follow`, Python's reader, and `weights --digest` in a loop. Spikes, samples, final weights,
and 18 digests of weights that were read while the runs went on, equalled those of one undisturbed process.

## What was found

1. **`ranvier run` called a handover's step committed** before it was, and a fault then took that back. Its progress still assumed that an epoch starts at
   the last commit. `commits_last` saw it in both of the first two runs. The simulation had not, since it listened only to the event of a commit. Fixed in 9cc8662.
2. **A change of plan could hang the run for ever.** With a rate limit, a change can be decided while a window's end is agreed already. Ranks that had
   slowed down proposed an earlier step, and were held there, where no window ended. A change that goes through the store, such as relieving a spare, then
   waited for a commit that never came. This was found by reading. The first guess, that a slow store would be enough, did not reproduce it. Fixed in 523b615.
3. **`ranvier weights` on a running run often failed**, in about a quarter of the calls here, because the next commit deleted the state that it was
   reading. The error was clear, and no answer was wrong. Since 253ccf8 it first takes a copy of one commit.

## The replaced tests

What was lost was put back in b289032.

| what was replaced | what was lost | planted bug, and what it did |
|---|---|---|
| 16 small windows ahead | nothing | 17 windows: the unit test and the test with processes fail |
| 3 large windows ahead | no test had a large state, room for many copies and a store that takes nothing | an outbox without a bound: the new test sees 917 MiB in place of 147, and two others fail |
| the simulation's 3 windows ahead, now 16 | most schedules end before any rank has to wait for a commit | ranks hear of no commit: 9 of 150 ordinary schedules fail, and 116 of 150 new ones with short windows |
| the window that grows, but only so far | the growth with the stall and its cap had no test, since simulated ranks never stall | none: the new test names each length |
| the refusal of a long `--window` | nothing: that run now has to stay within its memory | |
| the checkpoint of format 1 | it was skipped, where it should be shown to be read | |
| the checker's fixed ends of windows | a commit could be claimed at any step | a record falsified in that way is caught |
| the balancer's limit on chasing a hot spot | twice the time was allowed, where it takes at most as long. A program that comes and goes had no test | |

Three bugs were planted in the agreement itself: the leader takes the earliest proposal, a rank passes its proposal, and each rank ends the window at its
own. They failed 87, 49 and 100 of 150 schedules. Ignoring the leader's limit fails the simulation, but not the test with processes: there an open request
probably stops the rank first.

One limit stays looser, since moves are meant to be frequent now. A steady run could change its plan once in 200 windows. It may now do so 5 times in its
first 30 s and 8 times in the next 300, and does so up to 4 times in each.
