# A handover took far more memory than a machine was given

**How it showed.** When two machines joined a run with plastic synapses, one of the first two took far more than its `--memory`.

**Found by.** The audit of e943d4d.

**Cause.** All state that leaves a rank is copied at once, encoded into a second copy and queued in a third, and all that arrives is gathered before any is loaded. Nothing
counted that. And a rank that went back to a commit built its plastic synapses anew while it still had the old ones.

**Fix.** The leader asks whether every machine has room for those copies, with the spikes that plastic synapses are expected to hold back. If not, the change goes through the store: the ranks stop at a window's end, that is committed, and
the new epoch loads it a few parts at a time. No step is computed twice. A rank drops its old plastic synapses before it builds the new, and it splits a block only if there is
room for that block's state.

**Test.** `neurons_go_through_the_store_where_there_is_no_room_to_hand_them_over` in `crates/cli/tests/processes/moving.rs`, and
`a_change_without_room_for_a_handover_goes_through_the_store_and_computes_no_step_twice` in the simulation of `crates/epoch`. There,
`schedules_without_room_for_a_handover_keep_the_promises_and_finish` and the schedules of stops play such changes among faults.
`a_rollback_drops_its_plastic_synapses_before_it_builds_them_anew` is in `crates/engine/tests/rollback_memory.rs`.

**Cost.** Such a change takes a commit, a build and a load of all state. Where much state moves, the memory of every rank is counted under both plans, once. At first
the leader did that on the thread that shows that it lives. Now it is a question to planning, and the ranks go on until the answer comes.

**Tried in vain.** On paper: streaming the state between ranks in bounded pieces. A rank can load nothing until it has sent all that leaves and has built its new blocks, so
ranks that pass neurons round in a ring would wait for each other.

Handing over in several smaller steps was measured on the model of `tests/known_issues/test_joining.py`, and not built. Its one rank is planned at 51 MiB, with 15.5 MiB of state. A join went through the store with a `--memory` of 60, 80 and 100 MiB, and was a
handover with 120. There the giving rank's peak rose from 56 to 64 MiB and its machine's from 27 to 31, in one run. So the count is cautious, but a handover does take room that the tightest plan lacks. Smaller steps shrink only the copies on their way.
Each new plan may cut all of a rank's blocks anew, and their state is held while they are built, which is up to 15.5 MiB however few neurons leave. So steps would help between about 70 and 120 MiB, at the price of a build for each, and not below.
A full fix needs an engine that gives up its blocks one at a time, and plans that keep the other blocks as they are. Refusing the join would keep the promise to the letter, but leave the new machine idle for good.
