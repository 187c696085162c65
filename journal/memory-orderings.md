# Memory orderings are checked by loom, on the real files

**Decision.** The lock-free code runs under the model checker loom in `make test`: the rings and the sleep flag of `exchange`, and the
engine's `SpikeHistory`, `SpikeRing`, `Parker`, `Scheduler` and a block's `Progress`. A test includes those source files with `#[path]`, and replaces only the one small module
that they get their atomics from. `ranvier_loom::check` then weakens every ordering that it has met, one at a time, and fails unless some scenario notices. For the scheduler it weakens only four.

## The problem

These orderings had only been read. Our tests run on x86, where every load is an acquire and every store a release, so no test could tell
`Release` from `Relaxed`. On an ARM server the same mistake would deliver a spike with a stale source, and the digest would differ once in a long while.

## What was considered

- **`--cfg loom`, as loom's manual has it.** That builds every crate a second time, which takes minutes, and needs a second `cargo test`.
  Including the files needs neither, and the shipped code has no `cfg` for it.
- **A type parameter for the memory.** It would have spread to every type that holds a history, for the sake of a test.
- **Weaker orderings planted by hand.** They would be a copy of the code, or flags in it. The stand-in atomics use `#[track_caller]` instead, so they know
  which line asks for an ordering, and can give that line a weaker one: `Relaxed` for an acquire or a release, and those for `SeqCst`. A new
  ordering is tried as soon as a scenario reaches it. The tests also pin how many there are.

## What it found

No ordering was too weak. All 14 that remain are needed, and this is how a weaker one shows:

| where | orderings | with a weaker one |
|---|--:|---|
| a ring's header, and its reader's counter | 4 | a data race on a frame's bytes |
| the two fences of the sleep flag | 2 | a frame is neither seen nor wakes its reader |
| a history's `complete` | 2 | a complete step has no spikes |
| its blocks' `progress` | 2 | two blocks finish together and neither merges the step |
| a `SpikeRing`'s `current` | 2 | a reader enters a grown ring before it is filled |
| the two fences of the `Parker` | 2 | a thread sleeps for ever |

The `Parker` also had three `SeqCst` accesses, which its fences make needless. They are `Relaxed` now. The tests take 0.9 s and 0.4 s on a busy machine.

## The scheduler, and the reuse of slots

These came later. The real `Scheduler` advances two blocks on two threads for two rounds, with a clock on which every wait is over at once. The blocks are
stand-ins without neurons, but they claim their steps through the real `Progress`, which got a file of its own for that, and write to a real history.

Loom never lets a load return a value that is stored later, so it cannot see an atomic slot being overwritten too soon. In the test a `SpikeRing`'s slots
are therefore plain cells, for which that is a data race.

| where | orderings | with a weaker one |
|---|--:|---|
| a block's `is_advancing` | 2 | a step is taken twice |
| the scheduler's `unfinished` | 2 | a round ends before its caller sees that all blocks have |
| a history's `complete`, again | 2 | a block overwrites a slot that the merge is reading |

Again no ordering was too weak. The scenario reaches 22 more in the scheduler and in `Progress`, and passes with any one of them weakened. They stay as they are:
they cost nothing on x86, and one small scenario is no proof. The release of `until`, for one, must publish `unfinished`, though loom does not notice its loss.
The test allows one preemption and takes 1.4 s. With two it passed too, but a pass takes about half a minute.

## What went wrong on the way

- Loom's `Condvar` holds its guard while it waits. When a planted deadlock unwound it, the guard's destructor panicked, and that aborted the test.
  Looping on `yield_now` in place of a `join` aborted in the same way. A condition variable of ten lines on `park` does not.
- Loom orders a `SeqCst` load only after other `SeqCst` stores, and an atomic's first value is none. The stand-ins store it again, or `progress` would
  seem to be broken.
- The scheduler seemed to deadlock. Loom had ordered the store that clears `is_advancing` before another thread's failed swap of it, which came earlier, so the flag
  stayed set. Rust forbids that. The stand-ins now store by a swap once an atomic has been swapped.
- Whether loom tries a load both before and after a store depends on which thread it starts with. The scenario for reuse noticed nothing until its two threads changed roles.

## What it does not show

- Threads are preempted at most three times in a scenario, and there are at most three of them.
- The scheduler's scenario does not prepare steps, spin, steal a small block, or change the blocks while threads run. What those share is behind locks.
