# A fork might never begin

**How it showed.** On a store that refused one part in ten, or where the copy took longer than 256 timeouts, a fork waited for ever. On N machines it needed room for N copies of the parent's state.

**Found by.** The audit of e943d4d.

**Cause.** The whole copy was one call, which began again after any error, and which each machine made until a run was there.

**Fix.** A launch keeps its `StateCopy` from one try to the next, so a failure costs one part. Before each part it looks at the copies of others, and waits for one that is further along for as long as that grows.
Lists are uploaded with [retries](one-passing-error-ended-a-command.md) for each piece.

That wait at first kept a fork of a live run from ever beginning beside a copy that had been given up: the parent went on meanwhile, and with each new copy the wait began again. Now
what is known of rivals outlives the copy, and a rival of an earlier step is not waited for at all.

A live parent may also replace its state sooner than one machine can copy it, every time. The fork then waited for as long as the parent ran, and each try left its parts in the store.
Now a copy that is overtaken is deleted, and the store is not tested again before the next. After 8 such copies and a minute, the fork ends and says to stop the parent, or to give it longer windows.
A parent cannot be asked to keep its state, since whoever forks it may only be allowed to read it.

**Test.** The first five in `crates/epoch/tests/simulation/forks.rs`.

**Cost.** A few listings for each part. After a launch was killed in its copy, the next one on several machines waits two timeouts for it. Each machine that starts in the first wave still uploads the lists itself.
