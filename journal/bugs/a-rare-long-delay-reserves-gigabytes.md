# A rare long delay reserved gigabytes of addresses

**How it showed.** A run of 70 MiB aborted under `ulimit -v`.

**Found by.** The audit of e943d4d.

**Cause.** `DelayBuffer::new` reserved room as if every event waited for the longest possible delay.

**Fix.** It reserves room for the events of 512 steps at most. The buffer has always been able to grow.

**Test.** `a_rare_long_delay_reserves_no_more_than_a_common_one` in `crates/engine/src/delivery/delay_buffer.rs`.

**Cost.** A network whose mean delay is longer than 512 steps copies its buffers a few times as they fill.
