# Everyone rolls back, rather than replaying the lost part

This held while synapses were drawn. It is now the fallback of [a replay](replaying-the-lost-neurons.md), and that entry says where the reasoning below was wrong.

**Decision.** After a loss every machine goes back to the last commit. The lost part is not replayed, since the others would wait for it
just as long. A planned change needs no rollback: see [the handover](handing-neurons-over.md).

**The problem.** When one machine of a hundred is lost, the other ninety-nine hold good state. Do they have to throw it away?
This was decided by reasoning, and only the first option was built.

**Global rollback.** A new epoch: everyone rebuilds for a new plan and loads the last commit. It loses at most three windows (16 small ones)
and one build.

**Replay of the lost part.** Survivors keep the spikes that they sent since the last commit. A replacement builds the lost
neurons, loads their state and is fed those spikes until it has caught up. The engine is deterministic, so this would be exact.
It saves much energy and next to no time:

- The survivors cannot advance more than a lookahead without the lost neurons. They wait for one build and the lost windows
  either way, and building takes no messages, so a hundred machines do it in the time of one. What replay saves is the waiting
  for peers during up to three windows.
- It needs a spare of the same size. Without one, the lost neurons go to a survivor, which then has twice the work for the rest
  of the run, or are spread over all, which is a rebuild for all.
- It would be a second way to resume, used only in failures, with its own cases: a second loss during the replay, the loss of a
  rank that forwards for others, send logs that grow while the store is away. Rollback is the path that every resume, join and
  new plan takes, so each ordinary run tests it.

**Where this would be wrong:** if building took minutes. Then ranks whose neurons are unchanged should keep their synapses
across epochs, which needs no change to the protocol.

**The cost that we first forgot.** A change of plan is a rollback too, and the balancer was told only the build time. It now
gets the time from the epoch's record to its first commit, less the window itself, which includes the polls and the loading. We
noticed when four machines on one overloaded host changed plans nine times in fifty windows of 10 ms.
