# What the simulation found

**Decision.** The production code of the protocol runs unchanged on a simulated clock and store, under seeded schedules of faults. Stand-in
neurons make any late, lost or doubled spike show at once.

**The problem.** A run on real machines meets perhaps fifty faults in an hour and cannot be repeated. The orderings that matter,
such as a commit that lands after its author was deposed, are far rarer than that.

**The choice.** A machine is one future that spawns nothing and reads only tokio's clock, and the store has one small backend
trait. So the production code runs unchanged on a paused clock with one thread. A state machine without I/O, as the exchange is,
would have needed the store's multi-step operations rewritten as states, and a model checker would have checked a model. The
leader's decisions are plain functions of a view all the same. Neither alternative was built.

The stand-in neurons hash all their input into their state, and each spike acts at the earliest step that its lookahead allows.
Real neurons forgive: most lost spikes change no later spike for a long time. This way a late, lost or doubled spike shows at
the step where it happens. Likewise, waiting for a power cut to fall into the few milliseconds before a sync would waste most
schedules, so whenever anyone hears of a commit we verify what the worst power cut would leave at that moment.

**Found.** On its first 10,000 schedules, against the protocol as of dcbec57, no promise broke and 16 runs failed to finish in
time. The seven that we read had one cause, and its fix cured all 16. A call on the store was given twice as long after each
failure, so that a slow store would get through in the end. But a store that refuses fails at once, many times a second. If it
then began to hang, the next call was given 64 times the usual wait, and the run stood still for minutes on a store that had long
been back. Now only running out of time earns more, and the end of an outage takes it back (449ce7c).

Scenarios on the same simulator showed that a lasting partition took up to 48 s to get past, and could leave one machine of
eight at work; see [timeouts](timeouts.md).

A sweep of 100,000 at 0e94f21 failed once, and there the test was wrong. A machine had lost its ranks six times and was rightly
on its way out, while the schedule counted on it to finish the run. Such a machine is now replaced, like one that was told to stop.

**Not found:** any wrong result. We had expected some. The likely reason is that safety is all in the store's log rules, which
every record passes twice, and that a machine takes its state only from the log, never from what it meant to write. To be sure
that the checks can fail, we plant bugs beneath the real code. At 0e94f21:

| planted bug | schedules that caught it, of 200 |
|---|---|
| a part is acknowledged 20 ms before its sync | 116 |
| a rank steps past its horizon after a long wait | 30 |
| the log lets a record be replaced | 22 |

**A change of the model** was not in the schedules at first. A thousand more now make one while machines of the first launch live, some of them paused,
in the middle of a run or just as it ends. The stand-in neurons multiply their input by the weight, so a step with the wrong model shows at once.
No promise broke, but in 62 of them a machine failed that had done all it was asked. It had not yet seen its run's last commit when the next launch
changed the model, read both records together, and reported that the store holds a different run. A script that runs, changes and runs on
across several machines could have met that. Such a machine now finishes. Ranks that keep the old model are the planted bug for these schedules.

**A run that waited for memory that it had.** A change to the timing of uploads made one of the 5,000 schedules by the clock stand still for ever. The uploads
were innocent. The balancer had learnt that one machine was slow, the plan after the next failure spared it, and the others had no memory for its share. On all
machines the search does not ask whether a plan fits, so the leader waited "for machines with more memory", on the very machines that had been running the model.
The schedules' memory only asks that each machine has a neuron, so they hardly ever reach this. With a limit on a machine's neurons, two machines show it at once. A leader
whose plan does not fit now tries the plan of a new run, which knows no speeds. That was still no search for a plan that fits, which [came later](bugs/a-small-machine-halts-the-run.md).

Long sweeps then broke no promise. At e7d22da all of 40,000 schedules by the clock finished, and all but four of 40,000 with fixed windows (seeds 22839, 24975, 27009
and 33095). At e379734 all but two of 20,000 with a change of the model did (2000004305 and 2000014658). All six end in that wait for memory, under `--placement area`, and
need neurons on each of four or five machines. Five of them never get a first plan. The likely cause is an area of a few neurons that is cut among more ranks than that, which
leaves a machine empty. No model that small lacks memory, so we left it at the time. The search by memory has since mended all six.

**The last sweeps** took fresh seeds of all fifteen families with up to five machines, about half of them from the first, and of the one with over 200.

| commit | `SKIP` | schedules | with over 200 machines | failed |
|---|---|--:|--:|--:|
| b76ca1a | 42 to 45 million | 65,000 | 12 | 0 |
| 622eaad | 60 to 64 million | 99,500 | 24 | 1 |

None gave a wrong result or failed to finish. The one failure is `STOP_SEED=6562000455`, which older commits fail too. A machine that could not read the log had been made a member that stands by, and `--min-machines` needed it. Asked to stop,
it knew of no part that it had, and left at once. The leader took that for a loss and dropped the window, just before another machine was stopped. That costs 19 steps, and [is mended](bugs/a-machine-behind-the-log-left-too-soon.md).
One batch of 500 also missed one of the cases that a family must reach between its schedules, and broke no promise. Earlier sweeps had found [a lone machine that waited for itself](bugs/a-lone-machine-waited-for-itself.md) and
[evictions for late hints](bugs/late-hints-evicted-the-living.md).

With a `SKIP` of 70 million, 96,000 more were played after the last change of the protocol: 60,000 of the first family, and 3,000 of each of twelve others. None gave a wrong result.
One was [refused after a removal](bugs/a-purged-store-was-taken-for-empty.md).

**Blind spots.** The rank's loop, the process tree, TCP and the two real backends are replaced, and one bug lay exactly there
(a rank that closed all its links when one broke). Computing takes no simulated time, except for planning in the schedules
that ask for it. All clocks run at one speed. Random schedules start with at most five machines; 128 appear only in fixed scenarios.

## What it holds

The real protocol, store, planner and exchange run on tokio's paused clock, over a simulated disk and network. The engine is
replaced by neurons whose state is a hash of all that they heard and when; the rank's loop, the process tree and TCP are
replaced too, and are tested with real processes instead.

A seed picks a model, up to five machines of up to three ranks, a plan, the timeouts, and up to nine faults:

- a machine, perhaps the leader, is killed, destroyed, relaunched, paused, slowed, stopped or aborted, or loses a rank;
- a machine is added: an ordinary one, a spare, one with another duration and window, or a second one-machine launch;
- the network is partitioned fully, one way, or between two machines;
- the store is away (refusing or hanging), away for one machine, full, slow, or flaky, with lost answers, failed syncs and
  writes that land seconds late;
- hints are lost, late, replayed after their sender's death, or false and well signed, for a while or for good;
- the power fails everywhere, and unsynced writes are lost;
- checkpoints of the log, which are written after every 1 to 5 records, are lost, torn or mixed up, and a machine is launched.

In 5,000 further schedules windows follow the clock, parts are tiny, and the plan changes while the faults strike. In 200 more, windows are so short that ranks wait for commits. In 1,000, a launch changes the model while machines of the first one live. Another 24 schedules have 200 to 256 machines.
In 300 each, some machines have little memory, one gets only its heartbeats through to the store, some fail only in large calls, planning takes up to three timeouts, or a neuron becomes NaN.
Others replace a run while its processes go on, have ranks that no spikes keep together, or leave no room for a handover.
In 2,000, a script reads and edits the neurons in a closed loop. It must get the replies of an undisturbed run, and the store each input once.
The test also fails if the schedules stop reaching any kind of fault or any reason for an epoch, or launching from a checkpoint.

In 1,000 schedules of their own, some or all machines are stopped at any moment, and each must leave with every step committed that its ranks had taken.
In a quarter of them a machine or the store is lost too, and the stops must still end in time.

```sh
SCHEDULES=1000000 cargo test -p ranvier-epoch --test simulation ten_thousand
SKIP=5000000 cargo test -p ranvier-epoch --test simulation seeded::so_do          # the other kinds, with fresh seeds
SEED=123 cargo test -p ranvier-epoch --test simulation ten_thousand -- --nocapture   # replays one, with its trace
```

To show that the checks can fail, bugs are planted beneath the real code:

| bug | test |
|---|---|
| a part is acknowledged 20 ms before it is synced | `committing_before_the_sync_is_caught` |
| a rank that has waited long takes one step past its horizon | `stepping_on_partial_input_is_caught` |
| a machine takes a window for committed because a hint says that the log has grown | `believing_a_hint_is_caught` |
| some machines end a window a step late, and save it as if they had not | `machines_that_disagree_on_a_window_s_end_are_caught` |
| neurons are handed over without their spikes in flight | `handing_neurons_over_without_their_spikes_in_flight_is_caught` |
| a machine goes on with the old model after a change | `going_on_with_the_old_model_after_a_change_is_caught` |
| ranks begin an epoch without the script's earlier edits, or answer it on partial input | `ranks_that_forget_the_edits_before_their_epoch_or_answer_too_soon_are_caught` |
| objects are named without the identity of their run | `names_without_the_identity_of_their_run_are_caught` |
| appending to the log replaces the record with that number | `a_log_without_fencing_is_caught` |
