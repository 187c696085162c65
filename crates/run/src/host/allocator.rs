//! How much freed memory a process keeps.
//!
//! Left alone, the allocator comes to keep blocks of up to 32 MiB, in a pool for each thread. Output that passes through
//! several threads then takes several times what is ever in use, and no plan can count that.

use ranvier_simd::hints;

/// For a process that only passes output on, as that of a machine or a relay.
pub fn keep_no_freed_output() {
    hints::return_freed_blocks(128 << 10);
}

/// For a process with a rank. It takes blocks of middling size as it computes, and fresh pages are dear.
pub fn keep_no_freed_tables() {
    hints::return_freed_blocks(1 << 20);
}

/// For a rank that copies so many `bytes` of state, to save or to encode it. The columns of an earlier copy have left holes
/// in the pools of other threads, so the room of both would add up. Says whether it was worth giving that back.
pub fn keep_no_freed_state(bytes: usize) -> bool {
    let is_much = bytes >= 16 << 20;
    if is_much {
        hints::return_freed_pages();
    }
    is_much
}
