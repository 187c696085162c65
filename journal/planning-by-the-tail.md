# Planning by the tail of the delays

**Decision.** Before its first plan a run measures the one-way delays between its machines, for 0.05 to 0.5 s on a quiet network and up to 1 s on any other. Each machine gets a distribution of its own.
The planner ranks the machines, plans for ever fewer of the least late, and plays each layout through with delays drawn from those distributions. The machines that are left over stand by.

**The problem.** On 32 machines of a cloud the ranks waited for half to three quarters of their time: see [the whole target](the-whole-target.md). A message took 1.2 ms in the median, 6 ms once in a hundred, and 15 once in a thousand.
[Every round waits for its latest message](lock-step.md), and the planner knew only the median.

`tools/benchmarks/cloud` plays a minute of delays between 16 of those machines back on one host. A harshness of 1 is the recording, and 4 stands for a noisy cluster.

## How much there is to gain

A model of lock step with almost no work, driven by the recording at a harshness of 4, takes these seconds a biological second. The machines are chosen by a measurement of 1 s, and the run is the 30 s after it.
Machines that share an area have a lookahead of 6 steps, and all others 21.

| machines | all share an area | pairs share one | none do |
|---|--:|--:|--:|
| all 16 | 20.5 | 10.6 | 6.3 |
| the best 12 | | | 3.5 |
| the best 8 | 6.0 | 3.3 | 2.0 |
| the best 4 | 3.7 | | 1.4 |

So the choice of machines is worth a factor of 3, and so is the choice of ties. With the median delay alone and no tail, the last column would be 0.6.
A measurement of 0.25 s chooses nearly as well: the best 8 then take 6.4, 3.6 and 2.1.

## How to measure

| option | |
|---|---|
| the ranks exchange empty batches | It is the real path, but it needs a plan and an epoch first, and connections between all |
| the leader pings everyone | Its own lateness is in every sample, and its load grows with the machines |
| TCP handshakes, as for the median | The kernel answers them, so a machine whose threads are held up looks sound |
| **each machine pings four others on its socket for hints** | 1,000 pings a second for each machine, however many there are. The leader asks for histograms 40 times a second, or 5 times among 1,000 machines |

Nobody waits for anybody. The leader ends the measurement by its own clock, and a machine stops pinging when the requests stop. So a machine that dies has no report, and one that pauses looks late.
A link without any answer counts as unknown and not as late, since a firewall may stop datagrams and let spikes through.

At first any network counted as quiet after the first 25 ms of pings. A test with a machine that lost 15% of its datagrams showed that to be too soon, so a long run now looks for up to 0.5 s.

The clocks need not agree. A pong has the time of its ping's arrival, and the quickest round trip gives the offset.

## How to forecast from a measurement

Each model was fed twelve measurements of 1 s, and compared with the recording's next 30 s. The figures are forecast over truth, at a harshness of 4 and with almost no work.

| model of a message's delay | 16 machines | the best 12 | the best 8 | the best 4 |
|---|--:|--:|--:|--:|
| one tail for all, drawn more often on late links | 1.8 | 2.5 | 3.4 | 2.9 |
| a tail for each machine, and one draw for all its messages of a moment | 0.85 | 0.43 | 0.58 | 0.73 |
| the same, drawn towards the geometric mean of all machines | 0.45 | 0.44 | 0.65 | 0.84 |
| a tail for each machine, a draw for each link, kept for 4 ms; drawn towards the geometric mean | 0.82 | 0.63 | 0.85 | 0.90 |
| **the same, drawn towards the arithmetic mean** | 0.98 | 0.75 | 1.01 | 1.02 |

Our first guess was the first row. It fails because a late machine's messages are not only late more often but also later, and because late messages come in clumps.
A single forecast is within 20% for the best 12 or fewer. For all 16 it varies by a factor of 1.5 either way, since it rests on what the worst machine did in that second.
The best 12 are underrated because machines take turns at being late, and one of the 12 soon is.

## What else had to change

- **The balancer called the late machines back.** Its formula for waiting knows only the median. In the first runs it went from 12 machines to 16 after 1.6 biological seconds, and from 3 to 16 and back.
  With measured delays it now searches only among the machines that work, or a few more or fewer, and the layouts are played through.
- **Spikes go directly** on such a network, up to 40 machines, since each hop is a further chance to be late.
- **A machine may have 1.8 times its share of the state,** and not 1.3. Whole areas on single machines are uneven, and the first table shows what cutting them costs.
- **Saves count.** A machine of a cloud is taken to write 150 MB/s, so that a run does not gain in its steps what it loses in its last save.

## What it gains by itself

These are 16 test hosts of one thread on ten cores of a busy host, at a harshness of 4, in seconds a biological second. Each is one run of 2 biological seconds, and both builds began at the same moment of the recording.
The engine was that of 3e61681d, but for the last two rows, whose plastic path was a little quicker.

| model | 3e61681d | machines | measured | machines |
|---|--:|--:|--:|--:|
| `halvard-small` | 5.3 | 8 | 3.2 | 4 |
| 14 areas that learn, 30,000 neurons | 2.7 | 8 | 2.1 | 8 |
| 8 regions with a rule as equations | 2.8 | 8 | 2.7 | 8 |
| 17 areas that learn, 60,000 neurons, twice | 5.1, 7.9 | 16 | 3.0, 2.8 | 8, 7 |
| 16 regions with a rule as equations, twice | 4.7, 5.7 | 16 | 4.7, 4.5 | 14 |

The regions gain least, since their delays are long and their work filled the ten cores. Planning for 32 machines takes 0.2 to 1.3 s of one core, which is now shared among all, and for 1,000 machines and 32 areas it takes 2 s.

## Fresh seeds: the aim of twice the speed is mostly missed

The same hosts ran 1.5 biological seconds of models that nothing had been tuned for, twice at a harshness of 4 and once at 0. The new build has the quicker engine too, which accounts for the regions' gain. All digests were equal.

| model | harshness 4: 3e61681d | new | foretold | machines, old and new | harshness 0: 3e61681d | new |
|---|--:|--:|--:|--:|--:|--:|
| `halvard-small` | 12.2, 8.4 | 2.4, 2.8 | 2.5, 2.4 | 16 or 8; 4 | 1.9 | 1.9 |
| 16 regions with a rule as equations | 2.8, 2.7 | 1.6, 2.0 | 1.6, 1.7 | 16; 16 | 3.3 | 1.9 |
| 20 areas that learn, 60,000 neurons | 1.5, 1.6 | 1.8, 1.7 | 1.2, 1.2 | 16; 12 | 1.6 | 1.5 |
| 6 areas that learn, 60,000 neurons | 6.6, 6.4 | 6.4, 7.7 | 3.9, 3.9 | 8; 6 or 7 | 3.4 | 3.4 |

The 20 areas take as long without any delay, so ten cores are their limit and no choice of machines could gain. The 6 areas gain nothing either, although delays double their time, and we have not found out why.
Sixteen hosts on ten cores are slower than `plan` takes them to be, so its error here says little: with no delay it foretells a quarter to a half of the time. This should be repeated with two cores for each host.

## On real machines

[The first runs on 32 machines](where-the-time-goes.md) missed both targets, and showed three faults. **The remedies have not run on real machines.**

| fault | remedy |
|---|---|
| Idle pings missed three machines whose hosts took 1.4 to 1.8 cores once they worked. The forecast was 6.5 s a biological second, and the run took 22 | All cores spin during the measurement, and yield to any other thread. On test hosts that changes no figure |
| The first plan came 2.4 s later, a tenth of the long target | The measurement is half as long, and layouts are played on all cores |
| The balancer took the late machines back, since a play with the old delays promised a gain | Idle machines are called back only if the others compute for 70% of the measured time |

The large run also printed nothing of its measurement. It had used it, but a rule that has since been deleted made the plan again and dropped the note.

**What still stands in the way.** A host that takes a core away stalls the engine as well as the messages, and the play knows only the second. Nothing is measured again once the run has begun, although machines take turns at being late:
that is left to [the rule for a machine that holds the others up](machines-that-hold-the-others-up.md). And neurons with equations are taken to fire at 10 Hz, which made the forecast of the regions' work 1.6 times too high.
A plastic event is priced at 18 ns and takes about 14, which favours more machines. With that price put right, a test of the balancer no longer relieved its stalling machines in time, so the price has stayed.

## Filling the waits: measured on paper, and not built

Two changes of the engine could put a waiting rank to work. Both were tried in the model of lock step above, on twelve stretches of the recording, in seconds a biological second.

**Plastic work runs ahead.** Of the large target's work, 29% has delays of 20 steps or more, and could be done that much earlier. The last column is what any design of this kind could gain.

| harshness | machines, and how many share an area | work alone | as it is | 29% runs ahead | 85% does |
|---|---|--:|--:|--:|--:|
| 1 | all 16, fours | 2.4 | 6.6 | 6.2 | 5.4 |
| 1 | the best 12, threes | 3.2 | 4.6 | 4.0 | 3.4 |
| 1 | the best 12, threes | 6.4 | 7.0 | 6.6 | 6.4 |
| 4 | all 16, fours | 2.4 | 15.7 | 15.1 | 14.2 |
| 4 | the best 12, threes | 3.2 | 8.1 | 7.4 | 5.9 |
| 4 | the best 12, none | 3.2 | 4.7 | 4.3 | 3.7 |

**Each area has its own clock,** so that one area's stall does not hold up the others of its rank. This is for 48 regions like the long target's, each fed by three others with delays of 4 to 20 ms.

| harshness | machines | work alone | one clock | a clock for each region |
|---|---|--:|--:|--:|
| 1 | all 16 | 0.50 | 0.68 | 0.52 |
| 1 | the best 12 | 0.67 | 0.68 | 0.67 |
| 4 | all 16 | 0.50 | 1.64 | 1.00 |
| 4 | the best 12 | 0.67 | 0.86 | 0.69 |
| 4 | the best 12 | 1.33 | 1.47 | 1.35 |

Once the late machines stand by, running ahead gains at most 13% of the steps. Separate clocks gain nothing on a usual cluster, and 8 to 20% on a noisy one. Both figures take the change to cost nothing.
But weights that have seen later spikes cannot be saved or moved, and windows, recoveries and edits all rest on a rank having one step. So neither was built. Running ahead is the first to try if the engine's work falls much further.

## The rules in numbers

- Before the first plan, each machine pings four others by UDP, with all its cores busy. That takes up to 1 s, or 0.5 s on a quick network. Nothing is measured under MPI, on one host, or for under 2,000 steps.
- Machines stand by only if the others hold the model in three quarters of their memory. A machine that takes part uses all of its ranks.

The run says what it has chosen, and why:

```text
a message between the machines takes 1.2 ms, and one in a hundred 9.8 ms, or 41.0 ms on the worst machine; 12 of 16 machines work, since all would take
about 1.7 times as long; the others replace any that fail, and may be stopped: node03 (pid 2218), node07 (pid 1745), node09 (pid 2004) and 1 more
```
