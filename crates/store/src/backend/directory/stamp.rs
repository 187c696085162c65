//! Noticing that the rights of a file have been changed, even if they have been changed back.
//!
//! That moves its `ctime`, which nobody can set, and not its `mtime`. But so does giving it its name. So a file is stamped
//! after that, which leaves its `mtime` no earlier than its `ctime`.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nix::sys::stat::futimens;
use nix::sys::time::TimeSpec;

/// CephFS reads a clock for each of the two dates, so they are never equal. There the stamp is dated ahead, by the first
/// of these that is enough.
const LEEWAYS_MS: [u64; 5] = [10, 40, 160, 640, 2000];

/// Runs `name`, which gives the `file` its name, and then stamps it. A date of zero says that the stamp is yet to come.
pub fn after<T>(file: &File, name: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    _ = file.set_modified(UNIX_EPOCH);
    name().inspect(|_| _ = stamp(file))
}

fn stamp(file: &File) -> io::Result<()> {
    futimens(file, &TimeSpec::UTIME_NOW, &TimeSpec::UTIME_NOW)?;
    if is_broken(file)? { date_ahead(file, std::thread::sleep) } else { Ok(()) }
}

/// A change within the leeway would not show. So this waits until that has passed, and then looks for one itself.
fn date_ahead(file: &File, wait: impl FnOnce(Duration)) -> io::Result<()> {
    for leeway in LEEWAYS_MS.map(Duration::from_millis) {
        let date = changed(file)? + leeway;
        file.set_modified(date)?;
        let stamped = changed(file)?;
        if stamped <= file.metadata()?.modified()? {
            // The dates of files lag behind the clock.
            wait(2 * leeway);
            return if changed(file)? == stamped { Ok(()) } else { file.set_modified(date - 2 * leeway) };
        }
    }
    Ok(())
}

fn changed(file: &File) -> io::Result<SystemTime> {
    let status = file.metadata()?;
    Ok(UNIX_EPOCH + Duration::new(status.ctime().unsigned_abs(), status.ctime_nsec() as u32))
}

pub fn is_broken(file: &File) -> io::Result<bool> {
    let status = file.metadata()?;
    // Losing its name to a successor changes it too.
    let is_in_force = status.mtime() != 0 && status.nlink() > 0;
    Ok(is_in_force && (status.ctime(), status.ctime_nsec()) > (status.mtime(), status.mtime_nsec()))
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    /// The dates of files advance in steps, and a test may be quicker than one.
    fn open_and_close(file: &File) {
        let before = changed(file).unwrap();
        while changed(file).unwrap() == before {
            for mode in [0o644, 0o600] {
                file.set_permissions(Permissions::from_mode(mode)).unwrap();
            }
        }
    }

    #[test]
    fn a_stamp_that_is_dated_ahead_shows_a_change_within_its_leeway_and_just_after() {
        for is_within in [true, false] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let file = file.as_file();
            date_ahead(file, |time| if is_within { open_and_close(file) } else { std::thread::sleep(time) })
                .unwrap();
            if !is_within {
                open_and_close(file);
            }
            assert!(is_broken(file).unwrap(), "{is_within}");
        }
    }
}
