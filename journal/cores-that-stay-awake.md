# Cores that stay awake

**The question,** written before the machines were borrowed. In [the runs with forced numbers of machines](how-many-machines.md), hosts took next to nothing from cores that were always busy, and up to half from those that slept between rounds.
Which way of keeping the cores awake is quickest: threads of the engine that never sleep, the rank's own thread too, or spinners of the idle class? The variants take turns of 2 s within one run of each target.
Only real, overbooked hosts delay a waking. The same cluster then runs [the gate of the twins](twins.md), which needs 32 machines.

**Decision.** On a virtual machine that works among others, a rank keeps one spinning thread of the kernel's idle class on each core while it takes steps. The engine's threads then sleep after 50 µs without work.
This replaces the rule by which they slept sooner on an overbooked host.

## How we knew

The kernel counts the time for which a core wanted to run and its host did not let it. While all cores of the 32 machines spun for the measurement of delays, that was 1 to 5% on two thirds of them.
Seconds later, with the ranks at work and mostly waiting, many of the same machines lost 20 to 50%. Machines that stood by, and only woke for a heartbeat, lost as large a share.
So the host does not mainly take cores from busy machines. It is slow to give back a core that has gone to sleep. That feeds on itself: one late core makes all ranks wait, so their cores sleep too.

A first trial needed no build. Busy loops of the idle class, switched on and off every 3 s within one run, took the long target from 6.0 to 3.2 s a biological second, and the large one from 24.0 to 21.5.

## The options

These were 24 working machines of 32, on another cluster, with the seeds of [the runs before](how-many-machines.md). Each variant had four to six turns, and the figures are seconds a biological second. With the twins' gate it took 52 core-hours. The build had `lto = "off"`, so its engine was slower than a release's.

| | long | large | cores lost by the worst machine: long | large |
|---|--:|--:|--:|--:|
| as it was: threads sleep after 3 ms, or after 0.2 ms on an overbooked host | 5.6 | 34.7 | 4.3 | 3.9 |
| they always sleep after 3 ms | 5.8 | 35.3 | 3.9 | 4.0 |
| the engine's threads never sleep, and yield their cores | 4.3 | 33.3 | 2.5 | 2.9 |
| nor does the rank's own thread | 3.5 | 31.3 | 2.5 | 2.6 |
| the same, without the processor's `pause` instruction | 3.7 | 31.8 | 2.4 | 2.9 |
| spinners of the idle class, and the threads as they were | 3.3 | 25.8 | 1.5 | 1.8 |
| **those spinners, and threads that sleep after 50 µs** | **2.7** | **25.6** | 1.0 | 1.6 |

So the steps of the long target are 2.1 times as quick, and those of the large one 1.35 times. The spinners were a script beside the run here. [The final runs](where-the-time-goes.md#the-final-runs) have the rank's own.

Threads that never sleep gain less than the spinners do. We suppose that the guest's scheduler takes their cores for busy, so that the tunnel's process and the rank's thread queue behind them, and that it leaves a core asleep while two threads share another.
A spinner is pinned to its core, and counts as no load.

## When it is on

| condition | why |
|---|---|
| since the machine started, its host has withheld the cores for over 1% of the time in which they worked | real hardware and quiet hosts wake a core in microseconds. Of 96 fresh cloud machines, 93 were above that |
| a round trip between the working machines takes over 0.5 ms | on a quick network the waits are so short that threads do better to spin |
| the machine has one rank, with a thread for every core that it may use | under a cgroup's quota, spinning would use up the quota. A user who gives fewer `--threads` has other plans for the rest |
| there are several machines, and not all on loopback | machines that share a host would only be in each other's way |
| the rank has taken a step in the last 0.1 to 0.2 s | a run that waits for its store, its script or a lost machine uses no processor time |
| other programs have used at most a quarter of the cores in the last 0.25 s | [the spinners would take their time](#what-it-costs-other-programs-and-under-a-quota) |

The price is that a working machine's cores are always busy, as they are under MPI's polling. That matters where processor time is billed.

## What it costs on a quiet host

**Awake cores make a run on a quiet host with a quick network 1.1 to 1.8 times as slow,** which is why the first two conditions above exist. At first, any stolen time switched them on, and even a quiet host has stolen some.

Four machines were processes on 32 virtual cores of an EPYC (Zen 3). Each had 8 cores of its own by `taskset`, and an address other than loopback in one network namespace.
The microcircuit had `--placement area`, and the learning network 200,000 neurons (seed 749673). The variants were switches in one release build of 892e673b, and ran six times for 2 s, in shuffled order.
The host withheld the cores for under 0.7% of each run, and all digests were equal.

| s a biological second: median (range) | microcircuit | learning |
|---|--:|--:|
| no spinners, and threads that yield and sleep after 3 ms | 0.80 (0.75 to 0.82) | 1.51 (1.44 to 1.53) |
| **spinners, and threads that sleep after 50 µs** | 1.46 (1.40 to 1.57) | 1.71 (1.62 to 1.77) |
| only the sleep after 50 µs | 1.44 (1.40 to 1.47) | 1.73 (1.64 to 1.76) |
| only the spinners | 1.05 (0.95 to 1.12) | 1.73 (1.70 to 1.80) |
| spinners, and threads that never yield and sleep after 300 µs | 0.93 (0.87 to 1.06) | 1.78 (1.68 to 1.81) |
| the same with 3 ms | 0.93 (0.88 to 1.04) | 1.84 (1.80 to 2.12) |
| the second row, with spinners that read the clock after every 64th `pause` | 1.51 (1.41 to 1.76) | 1.71 (1.55 to 1.81) |

The early sleep accounts for the microcircuit's loss, and no variant with spinners is free. Sleeping after 300 µs would avoid most of that loss, but has not been tried on busy hosts.

Another host withheld up to 2.6% of the cores' time. There 892e673b ran five times in turn with its parent, and took 1.26 times the processor time:

| s a biological second: median (range) | before | with awake cores |
|---|--:|--:|
| microcircuit | 1.49 (0.82 to 2.08) | 1.82 (1.67 to 1.91) |
| learning | 1.85 (1.50 to 2.12) | 1.92 (1.72 to 2.33) |
| 24 regions of [own rules](own-rules.md), for 4 s (seed 601718) | 0.99 (0.82 to 1.05) | 1.06 (0.89 to 1.15) |

**With the present conditions, such runs have no spinners and their old speed.** These are three runs in turn on a third host, which was busy during the first.
It had withheld 2 to 3% since the machine started, so the short round trip was what kept the spinners off. A host that was busy once and is quiet now, on a slow network, has not been timed.

| s a biological second | before | f137b61f |
|---|--:|--:|
| microcircuit | 3.56, 1.13, 0.86 | 3.32, 0.99, 0.89 |
| learning (seed 711703) | 3.24, 1.62, 1.63 | 2.84, 1.50, 1.59 |
| 24 regions (seed 149076) | 1.44, 0.81, 0.81 | 1.92, 0.76, 0.80 |

## What it costs other programs, and under a quota

**The spinners took 40% of another user's processor time.** The idle class gives way only within its cgroup, or within its session where the kernel groups by sessions. Between those, a core is shared evenly.
Three test hosts of 2 cores each ran a quarter of `halvard-small` with played-back delays, in builds that force the spinners on or off. The other program was busy loops on the same 6 cores, for 2 s, in three runs.
Only the last column has the spinners that yield and the pinned threads, so it does not show the pause by itself.

| cores that the other program got | no spinners | spinners | spinners that pause |
|---|--:|--:|--:|
| 1 loop, in either session | 0.99 to 1.00 | 0.94 to 1.00 | |
| 2 loops, in another session | | | 1.87 to 1.95 |
| 6 loops, in the run's session | 4.8 to 5.1 | 3.6 to 4.9 | |
| 6 loops, in another session | 5.05 to 5.16 | **3.05 to 3.41** | 4.3 to 4.8, and **4.8 to 5.0** over 8 s |

So four times a second a rank reads how much of its cores' time has gone to programs other than itself and its machine's process (`host/other_programs.rs`). Above a quarter, the spinners pause, and the engine's threads leave their fixed cores.
It takes about half a second to notice. A smaller program is not noticed: on the few cores that it uses it outweighs the run, whose weight is spread over all. The threshold is not lower because a tunnel or a file system's client works for the run, and counts as another program.
A spinner cannot judge by its own waits for the core, since the run's threads cause those too. The test is `others_are_busy_if_they_take_over_a_quarter_of_what_the_own_cores_have_had`. No test in CI runs the spinners beside another program, since that would rest on the host's load.

**Under a quota, spinners would be worse still, and the rule above keeps them off.** Each test host had a cgroup of its own.

| s a biological second, with a quota for a host of 2 cores of | no spinners | forced spinners | periods in which those were throttled |
|---|--:|--:|--:|
| 1 core | 12.5, 16.3, 18.4 | 89.8, 71.9, 25.9 | 60 to 90% |
| 1.5 cores | 19.8, 21.4, 20.1 | 15.2, 17.8, 17.5 | 8 to 25% |
| 2 cores | 17.5, 17.3, 20.2 | 15.3, 14.7, 21.6 | none |

A build that only takes the host for busy, and has all other conditions, took 12.1 s under the quota of 1 core, and was throttled in 1 period of 46.
One case is not seen: a quota that would cover all of the run's cores, and that it shares with programs on other cores.

## What we had got wrong

- We had written that a host lets a core run as soon as it wakes, and takes time only from busy ones. On these hosts it is the other way round.
- [Threads that never sleep had been tried](the-whole-target.md), on the large target, and gained 9% where sleeping sooner gained about as much. We concluded that sleep does not matter. The long target, which has little work in a round, was never tried.
- We put [engines that were three times as slow in a run as alone](the-engine-on-real-machines.md) down to the hosts, and concluded that nothing in the engine could mend it.
