# One more step of lookahead

**Decision.** For current-based `iaf_psc` neurons the lookahead is the delay plus one step, since input reaches the voltage only in the
next. That is exact, halves the messages, and has no option. A population whose [currents are recorded](bugs/a-recorded-current-was-too-low.md) does without it.

**The problem.** With a delay of one step, ranks exchange spikes after every step, and each exchange makes all wait for the
slowest. Raising the delay would change the model.

**The idea.** In `iaf_psc_exp` and `iaf_psc_alpha`, input that arrives in a step changes a current, and reaches the voltage
only in the next. So a rank can take that step without it, and the lookahead is the delay plus one step. For
`iaf_psc_delta` input moves the voltage at once, and nothing is gained. `Network::lookahead_steps` is the one place that
says so.

**It is exact.** Runs with and without it gave the same digests, and the engine's tests compare with a naive simulator that
takes one step at a time. The engine also refuses a spike that comes too late for its lookahead.

**It was not exact across a fork.** The Poisson drive took the same short cut, and was drawn a step after it arrived. Within
one run nobody can tell. But a state saved at 100 ms then lacked the last step's drive, and a fork drew that at its own new
rate: the change came at 99.9 ms. The drive needs no time to travel, so it is now added in its own step.

**What it gains.** We took the step away again in the planner alone, with a one-line patch on `a3cc3c5` that was not kept.
Seconds for a biological second on 32 ranks over loopback, three alternating runs, on a noisy virtual machine with 32 cores
of an AMD EPYC:

| | messages a step | dense network | microcircuit |
|---|---|---|---|
| delay only | 160 | 5.0, 9.7, 19.4 | 5.4, 5.7, 11.4 |
| delay plus one step | 80 | 3.3, 3.3, 3.4 | 2.7, 2.9, 6.3 |

From best run to best run that is 1.5 and 2 times as fast. There is no trade-off, so there is no option.

**Two ways to spend it.** A channel can send every second step, which halves the messages, or every step, so that one batch
travels while the next is computed. The planner tries both (`Scheme::overlap`). It picks the first on one machine, and the
second when latency outweighs the cost of messages. The two were not timed against each other here.
