//! Showing life through a file system that takes no writes, as while it is frozen for a snapshot.
//!
//! Locks still pass then. A writer that is held up locks one random byte after another of the file that it is to replace.
//! Only a change counts, so the lock of a paused process, or one that a server keeps for a dead host, says nothing.

use std::fs::File;
use std::time::Duration;
use std::{io, thread};

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{F_RDLCK, F_UNLCK, F_WRLCK, SEEK_SET, c_int, c_short, flock, off_t};

/// A write that takes this long counts as held up, and so long is each lock held.
pub const PERIOD: Duration = Duration::from_millis(500);

pub fn flash(file: File) -> io::Result<()> {
    fcntl(&file, FcntlArg::F_OFD_SETLK(&lock(F_RDLCK, fastrand::i32(1..i32::MAX).into(), 1)))?;
    thread::sleep(PERIOD);
    Ok(())
}

/// The byte that is locked now, or 0 if there is none or the file system does not tell.
pub fn seen_in(file: &File) -> u64 {
    let mut found = lock(F_WRLCK, 0, 0);
    let is_locked =
        fcntl(file, FcntlArg::F_OFD_GETLK(&mut found)).is_ok() && c_int::from(found.l_type) != F_UNLCK;
    if is_locked { found.l_start.unsigned_abs() } else { 0 }
}

fn lock(kind: c_int, l_start: off_t, l_len: off_t) -> flock {
    flock { l_type: kind as c_short, l_whence: SEEK_SET as c_short, l_start, l_len, l_pid: 0 }
}
