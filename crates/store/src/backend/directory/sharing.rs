//! Lets all who may write a store's directory use what is in it, whatever the umask of whoever makes that.
//!
//! Otherwise a colleague who extends a run would leave folders from which its owner cannot collect old state. Nobody
//! gains a right by this, since who may write a directory may replace all that is in it.

use std::fs::File;
use std::io;
use std::os::unix::fs::{MetadataExt, fchown};

use super::acl::{self, Acl, READ, SEARCH, WRITE, Who};

const GROUP_WRITES: u32 = 0o020;
const OTHERS_WRITE: u32 = 0o002;
/// In a directory with this bit, such as /tmp, writers may not touch each other's files.
pub const STICKY: u32 = 0o1000;

/// Who may read a file beside the store's writers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Readers {
    /// Whom the umask or a default list lets in.
    Usual,
    /// Nobody.
    None,
}

/// Opens a file or a folder that we have just made to the writers of `root`. Where a file system refuses, it stays as
/// it is, which only matters once a colleague tries, and is then an error that names it.
pub fn share(made: &File, root: &File, readers: Readers) -> io::Result<()> {
    let store = root.metadata()?;
    if store.mode() & (GROUP_WRITES | OTHERS_WRITE) == 0 || store.mode() & STICKY != 0 {
        return Ok(());
    }
    let (mut of_store, has_list) = acl::read(root)?;
    let group = Who::Group(store.gid());
    if has_list || of_store[&group] & WRITE != 0 {
        // If we are not in that group, the list names it instead.
        _ = fchown(made, None, Some(store.gid()));
    }
    if !has_list {
        // Mode bits are enough, since the owner of such a directory is among those with whom they share it.
        of_store.retain(|who, _| !matches!(who, Who::User(_)));
    }

    let own = made.metadata()?;
    let all = if own.is_dir() { READ | WRITE | SEARCH } else { READ | WRITE };
    let mut rights = match readers {
        Readers::Usual => acl::read(made)?.0,
        Readers::None => Acl::from([(Who::User(own.uid()), all)]),
    };
    for (&who, &held) in &of_store {
        if held & WRITE != 0 {
            rights.insert(who, all);
        } else if has_list && own.is_dir() {
            *rights.entry(who).or_default() |= held;
        } else if readers == Readers::None {
            // An entry without rights keeps out a user who is in a group that may write, but may not write themselves.
            rights.entry(who).or_default();
        }
    }
    if of_store[&Who::Others] & WRITE != 0 && !has_list {
        // The members of a file's group have the group's rights, even where those of others are greater.
        rights.insert(Who::Group(own.gid()), all);
    }
    acl::write(made, rights)
}
