//! Where a process's memory comes from, and how much freed memory it keeps.
//!
//! Left alone, the allocator comes to keep blocks of up to 32 MiB, in a pool for each thread. Output that passes through
//! several threads then takes several times what is ever in use, and no plan can count that.

use std::path::PathBuf;
use std::sync::Once;
use std::time::Duration;
use std::{env, io, thread};

use ranvier_simd::{PagedHeap, hints};

/// Pages of the paged heap count as the process's own memory for at most this long after their last use.
const RELEASE_INTERVAL: Duration = Duration::from_millis(200);

#[global_allocator]
static HEAP: PagedHeap = PagedHeap::new();

/// The folder that `TMPDIR` names. An empty one counts as unset.
pub fn paging_folder() -> PathBuf {
    Some(env::temp_dir()).filter(|folder| !folder.as_os_str().is_empty()).unwrap_or_else(|| "/tmp".into())
}

/// Chooses whether all that the process allocates from now on lies in a file below `TMPDIR`. It may then exceed the
/// machine's memory. See journal/paging-for-a-stop.md.
pub fn set_paging(is_paging: bool) -> io::Result<()> {
    static RELEASER: Once = Once::new();
    if !is_paging {
        HEAP.close();
        return Ok(());
    }
    HEAP.open(&paging_folder())?;
    // The kernel takes such pages back when it needs them, but a scheduler may end a job for its resident size.
    let release = || loop {
        thread::sleep(RELEASE_INTERVAL);
        HEAP.release_pages();
    };
    RELEASER.call_once(|| _ = thread::Builder::new().name("paging".to_owned()).spawn(release));
    Ok(())
}

/// Fails if [`set_paging`] would. It changes nothing for this process.
pub fn try_paging() -> io::Result<()> {
    PagedHeap::new().open(&paging_folder())
}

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
