//! Noticing that the rights of a file have been changed, even if they have been changed back.
//!
//! That moves its `ctime`, which nobody can set, and not its `mtime`. But so does giving it its name. So a file is stamped
//! after that, which leaves its `mtime` no earlier than its `ctime`.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use nix::sys::stat::futimens;
use nix::sys::time::TimeSpec;

/// CephFS reads a clock for each of the two dates, so they are never equal. There the stamp is dated ahead by this much.
const LEEWAY: Duration = Duration::from_secs(2);

/// Runs `name`, which gives the `file` its name, and then stamps it. A date of zero says that the stamp is yet to come.
pub fn after<T>(file: &File, name: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    _ = file.set_modified(UNIX_EPOCH);
    name().inspect(|_| _ = stamp(file))
}

fn stamp(file: &File) -> io::Result<()> {
    futimens(file, &TimeSpec::UTIME_NOW, &TimeSpec::UTIME_NOW)?;
    if is_broken(file)? {
        let changed = UNIX_EPOCH + Duration::from_secs(file.metadata()?.ctime().unsigned_abs());
        file.set_modified(changed + LEEWAY)?;
    }
    Ok(())
}

pub fn is_broken(file: &File) -> io::Result<bool> {
    let status = file.metadata()?;
    // Losing its name to a successor changes it too.
    let is_in_force = status.mtime() != 0 && status.nlink() > 0;
    Ok(is_in_force && (status.ctime(), status.ctime_nsec()) > (status.mtime(), status.mtime_nsec()))
}
