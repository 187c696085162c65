# One regression explains the ranks' times

**Decision.** The balancer fits one model to the last five plans and rates together: a rank's time is the engine's counts, times seven prices, times a factor for its neurons, over its machine's speed.
Each fit begins afresh from the engine's estimate. This replaces the rule of blame in [Test a challenger](testing-a-challenger.md). The challenger, the backoff and the way back stay.

**The problem.** The balancer's tests held for their own seed of the simulated noise. With seeds 1 to 12 there were 32 failures, and three of the engine's prices had been left stale to keep seed 1 passing.
`tools/benchmarks/balancer_seeds.py` now counts that.

**The cause.** The error that a machine did not share was its speed, and each plan handed that belief to the next. Where the price of events was wrong, the hot area's machines were believed 13% slow. The plan for that promised a step of
458 µs and gave 610. The two moves that it took to come back then raised the backoff, and a machine that really became slow had to wait.

## What changed, and what each change did

Failures are of the balancer's tests over 12 seeds. The rows after the second ran only the five to seven tests that had been failing.

| | failures |
|---|--:|
| before | 32 |
| the regression, with hot patches taken from counted events | 18 |
| prices scaled to a mean of 1; a lost machine's groups offered whole to the idle ones; a margin for a slow machine | about 10 |
| moves dear while a change is new and cheap once it has lasted; slivers given up | 8 to 11 |
| near ties go to the layout that moves least; a group that has cooled is gathered | 2 |

**Those seeds were tuned on.** All tests on 24 fresh seeds gave 31 failures, or 1.3 a seed where there had been 2.7. Ten were spread over five tests. Fourteen were new: a hot spot that jumps to and fro was chased more than ten times,
since the first window's loss now counts. Seven were a lasting plan that tipped between two widths with the probe's latency. Moves for rates now stay recent for 30 s and not 20, and pools pay more for the risk of wrong rates.
After that, 12 more fresh seeds gave 2 failures, both by about a hundredth. That sweep left out the test of twelve ordinary networks, and all but one of those of lasting plans.

The tests' limits, workloads and default seed are as they were. So half of the fragility was in the search, which chose between nearly equal layouts by the last percent.

## Wrong turns

| what we tried | what happened |
|---|---|
| heavy tails for the prices | a machine at 0.4 of its speed was explained by one price at 8.7 times its estimate |
| a work factor that took up the prices' mean | it swung between 0.35 and 0.6, and a stored trial of another width scaled the forecast by that. A move promised 392 µs and gave 672 |
| a first guess of waiting that hides more latency | it mended the machine at half speed, and broke three tests that rest on real machines |
| a higher fixed price of moving | a layout that was 18% quicker was refused for ever |
| a price of moving that grows with the present unevenness | whole areas are uneven by nature, and two of twelve networks lost their gain |
| the slow machine's margin in its speed | it then gave away four whole areas where three would do. Only the cutting has the margin now |

## Timings without a commit

Commits of a large state are minutes apart. In a window of more than 2 s each rank now sends running totals with its machine's heartbeat, and the leader takes differences. Ranks report at different steps, so each one's figures are scaled
to the slowest one's stretch. Reports at agreed steps would be exact, but would need a round of messages. Spikes are counted by population from one in 31, since all threads wait meanwhile.

## One machine of four at half speed

`tools/benchmarks/slow_machine.py MODEL --cores 4` for `family.py` with 400,000 neurons, on a quiet EPYC, once each.

**We guessed wrongly that the engine gave up threads for nothing.** With a busy loop on each of one machine's cores, seed 13 kept 61% with the limit on threads and 63% without it, so that code is unchanged.
The rank's own thread waits for its core half of the time, in slices of milliseconds, and all its peers wait with it. The balancer took 3 plans to get that machine down to an eighth of its neurons, and it was still the slowest.
A machine that is slow, and waits for its cores for a quarter of the time more than the others do, now stands by. That took seed 7 from 61% to 87%.

| seed, in the second half of 26 s | a busy loop on each of its cores | half its cores are taken |
|---|--:|--:|
| 13 | 78% | 76% |
| 7 | 83% | 79% |
| 11 | 75% | 77% |
| 21, which was new | 80% | 71% |

Runs of 10 s had kept 28 to 62% and 58 to 79%. **The aim of 85% is still missed.** With half its cores a machine is measured at 0.7 of its speed, perhaps because the others' work looks dearer while they wait for it. It keeps about 19% of the neurons,
and no second move is worth its backoff. The margin for slow machines and a lower price for storing moved synapses made the first move sooner, but not larger.
