//! A file that appears whole or not at all.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{self, Path, PathBuf};

use nix::errno::Errno;
use nix::unistd::{geteuid, sync};
use ranvier_store::backend::follow_links_to;
use tempfile::NamedTempFile;

use crate::{ExportError, Result};

/// Results are for sharing, as far as the umask allows.
const OPEN_TO_ALL: u32 = 0o666;
const GROUP_RIGHTS: u32 = 0o070;
/// The attribute in which Linux keeps a file's access control list.
const ACCESS_LIST: &str = "system.posix_acl_access";
/// As many links as Linux follows in one path.
const MOST_LINKS: usize = 40;

/// A hidden file beside its destination. It is removed when dropped, unless it has been published.
#[derive(Debug)]
pub struct AtomicFile {
    file: NamedTempFile,
    destination: PathBuf,
}

impl AtomicFile {
    /// Begins a file that will replace `path`, or what a link of the user's own at `path` leads to. It is open to nobody
    /// to whom the older file was closed.
    pub fn of(path: &Path) -> Result<Self> {
        Self::begin(path).map_err(|error| ExportError::Unwritable(path.to_owned(), error))
    }

    fn begin(path: &Path) -> io::Result<Self> {
        let (destination, older) = follow_own_links(path::absolute(path)?)?;
        if older.as_ref().is_some_and(|older| !older.is_file()) {
            return Err(io::Error::other("it is not a plain file"));
        }
        // Some writers open the draft again, so its owner must be able to.
        let mut mode = older.as_ref().map_or(OPEN_TO_ALL, |older| older.mode() & OPEN_TO_ALL | 0o600);
        if xattr::get(&destination, ACCESS_LIST).is_ok_and(|list| list.is_some()) {
            // These bits are then the most that anyone in the list has, and not what the group has.
            mode &= !GROUP_RIGHTS | mode << 3;
        }
        let mut builder = tempfile::Builder::new();
        builder.prefix(".ranvier-").suffix(".draft").permissions(Permissions::from_mode(mode));
        let file = builder.tempfile_in(folder_of(&destination))?;
        if let Some(older) = older {
            keep_group(file.as_file(), &older)?;
        }
        Ok(Self { file, destination })
    }

    /// Where to write.
    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// For a writer that opens the file again. Its name will not do, since a colleague can put a link in its place.
    pub(crate) fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file().as_raw_fd()).into()
    }

    /// A nameless file on the same disk: the system's temporary folder is often small, or is memory.
    pub(crate) fn scratch(&self) -> io::Result<File> {
        tempfile::tempfile_in(folder_of(&self.destination))
    }

    /// Makes the content durable, and only then gives it its name, durably too. If the future is dropped, the older file
    /// stays.
    pub async fn publish(self) -> Result<()> {
        self.file().sync_all()?;
        // The last chance to be dropped for a signal that came while the file was written or synced.
        tokio::task::yield_now().await;
        self.file.persist(&self.destination).map_err(io::Error::from)?;
        Ok(sync_folder(folder_of(&self.destination))?)
    }
}

/// Where `path` leads, and what is there. A colleague's link could lead to any file of ours, so it is refused.
fn follow_own_links(mut path: PathBuf) -> io::Result<(PathBuf, Option<Metadata>)> {
    for _ in 0..MOST_LINKS {
        if let Some(name) = path.file_name().filter(|_| !path.as_os_str().as_bytes().ends_with(b"/")) {
            path = follow_links_to(folder_of(&path), name)?;
        }
        match fs::symlink_metadata(&path) {
            Ok(found) if !found.is_symlink() => return Ok((path, Some(found))),
            Ok(link) if link.uid() == geteuid().as_raw() => {
                path = folder_of(&path).join(fs::read_link(&path)?)
            }
            Ok(_) => return Err(io::Error::other("it is a link that another user has made")),
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok((path, None)),
            Err(error) => return Err(error),
        }
    }
    Err(Errno::ELOOP.into())
}

/// The older file's rights were meant for its group. Another group gets no more than everyone else.
fn keep_group(draft: &File, older: &Metadata) -> io::Result<()> {
    let made = draft.metadata()?;
    if made.gid() == older.gid() || fchown(draft, None, Some(older.gid())).is_ok() {
        return Ok(());
    }
    draft.set_permissions(Permissions::from_mode(made.mode() & (!GROUP_RIGHTS | older.mode() << 3)))
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    match File::open(folder).and_then(|folder| folder.sync_all()) {
        // Some file systems have folders that need no sync.
        Err(error) if error.kind() == ErrorKind::InvalidInput => {}
        // A folder that may be written but not read cannot be synced by itself.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => sync(),
        outcome => outcome?,
    }
    Ok(())
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
