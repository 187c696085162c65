//! The links on the way to a store.
//!
//! Whoever may write a folder on that way can put a link there, which leads to any run of ours. So nothing is changed
//! through another user's link, unless it leads to a folder that they may change themselves. The path is walked one name
//! at a time, so that no link can be swapped between its check and its use.
//!
//! A container without root shows one and the same owner for root and for all colleagues. A link of that owner is followed
//! only if it lies in `/` or `/dev`, where no colleague can have made it.

use std::ffi::{CString, OsStr};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use nix::errno::Errno;
use nix::fcntl::{OFlag, openat, readlinkat};
use nix::sys::stat::Mode;
use nix::sys::statfs::{PROC_SUPER_MAGIC, fstatfs};
use nix::unistd::{User, geteuid, getgrouplist};

use super::acl::{self, WRITE, Who};
use super::container::ANYBODY;
use super::folder::{Folder, path_of};
use super::sharing::STICKY;

/// As many as Linux follows.
const MOST_LINKS: u32 = 40;

/// Fails if nothing should be made in the `folder` or below it, because another user's link leads there. It need not exist.
pub fn check_links_to(folder: &Path) -> io::Result<()> {
    match walk_to(&path::absolute(folder)?) {
        Err(refusal) if refusal.kind() == ErrorKind::InvalidData => Err(refusal),
        // The caller will meet any other error itself.
        _ => Ok(()),
    }
}

/// The same for a `folder` that exists, in which something of this `name` is to be made or replaced. Gives that place
/// without the links to it, so that none can be swapped afterwards.
pub fn follow_links_to(folder: &Path, name: &OsStr) -> io::Result<PathBuf> {
    Ok(fs::read_link(path_of(&walk_to(&path::absolute(folder)?)?))?.join(name))
}

/// The way to one store.
#[derive(Debug, Default)]
pub struct Way {
    /// The device and the inode of the folder to which it was last found sound. It need not be walked again to that
    /// one, so a launch does not depend for hours on the service that knows a user's groups.
    leads_to: Mutex<Option<(u64, u64)>>,
}

impl Way {
    /// Fails if nothing should be changed below a `root` that was opened at this absolute `path`.
    pub fn check(&self, root: &Folder, path: &Path) -> io::Result<()> {
        let leads_to = || self.leads_to.lock().unwrap_or_else(PoisonError::into_inner);
        let opened = root.as_file().metadata().map(|it| (it.dev(), it.ino()))?;
        if *leads_to() != Some(opened) {
            check_way_to(root, path)?;
            *leads_to() = Some(opened);
        }
        Ok(())
    }
}

fn check_way_to(root: &Folder, path: &Path) -> io::Result<()> {
    // Most paths have no link at all.
    if fs::read_link(path_of(root.as_file())).is_ok_and(|real| real == path) {
        return Ok(());
    }
    let replaced = || io::Error::other("the store was replaced while it was opened");
    let reached = match walk_to(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Err(replaced()),
        outcome => outcome?.metadata()?,
    };
    let opened = root.as_file().metadata()?;
    if (reached.dev(), reached.ino()) == (opened.dev(), opened.ino()) { Ok(()) } else { Err(replaced()) }
}

fn walk_to(path: &Path) -> io::Result<File> {
    let top = nix::fcntl::open("/", OFlag::O_PATH | OFlag::O_CLOEXEC, Mode::empty())?;
    Walk { links: 0 }.along(top.into(), path).map_err(|error| match error.kind() {
        ErrorKind::InvalidData => io::Error::new(error.kind(), format!("{error}; {}", remedy(path))),
        _ => error,
    })
}

/// Says how to give a refused `path` without its links. Its end need not exist yet.
fn remedy(path: &Path) -> String {
    let resolve = |start: &Path| {
        let rest = path.strip_prefix(start).ok()?;
        Some(fs::canonicalize(start).ok()?.iter().chain(rest).collect::<PathBuf>())
    };
    match path.ancestors().find(|start| fs::symlink_metadata(start).is_ok()).and_then(resolve) {
        Some(real) => format!("if you mean {}, give that real path", real.display()),
        None => "name that folder itself".into(),
    }
}

struct Walk {
    /// How many it has followed.
    links: u32,
}

impl Walk {
    fn along(&mut self, start: File, path: &Path) -> io::Result<File> {
        path.iter().try_fold(start, |folder, name| self.enter(folder, name))
    }

    fn enter(&mut self, folder: File, name: &OsStr) -> io::Result<File> {
        let open = |flags| openat(&folder, name, flags | OFlag::O_PATH | OFlag::O_CLOEXEC, Mode::empty());
        // Asking for a folder also mounts one that is mounted on demand.
        let entry = match open(OFlag::O_NOFOLLOW | OFlag::O_DIRECTORY) {
            Err(Errno::ENOTDIR | Errno::ELOOP) => File::from(open(OFlag::O_NOFOLLOW)?),
            outcome => return Ok(outcome?.into()),
        };
        let link = entry.metadata()?;
        if !link.is_symlink() {
            return Ok(entry);
        }
        // The links of /proc are the kernel's own, and do not lead where their text says.
        if fstatfs(&entry)?.filesystem_type() == PROC_SUPER_MAGIC {
            return Ok(open(OFlag::empty())?.into());
        }
        self.links += 1;
        if self.links > MOST_LINKS {
            return Err(Errno::ELOOP.into());
        }
        let text = PathBuf::from(readlinkat(&entry, "")?);
        let has_unknown_owner = *ANYBODY == Some(link.uid());
        let is_trusted = match has_unknown_owner {
            true => is_only_for_root(&folder),
            false => [0, geteuid().as_raw()].contains(&link.uid()),
        };
        let is_harmless = |target: &File| !has_unknown_owner && may_change(&link, target).unwrap_or(false);
        match self.along(folder, &text) {
            Ok(target) if is_trusted || is_harmless(&target) => Ok(target),
            Err(error) if is_trusted || error.kind() != ErrorKind::NotFound => Err(error),
            _ => Err(refusal(name, &link, &text)),
        }
    }
}

/// Whether this is a folder of the system in which no colleague can have made a link. Clusters keep links to their
/// scratch folders in `/`, and a shell names a pipe by the link `/dev/fd`.
fn is_only_for_root(folder: &File) -> bool {
    fs::read_link(path_of(folder)).is_ok_and(|it| it == Path::new("/") || it == Path::new("/dev"))
        && folder.metadata().is_ok_and(|it| it.mode() & 0o022 == 0)
}

fn refusal(name: &OsStr, link: &Metadata, target: &Path) -> io::Error {
    let (name, target) = (name.display(), target.display());
    let problem = match *ANYBODY == Some(link.uid()) {
        true => format!(
            "this container does not show whether `{name}` is root's or another user's link to {target}"
        ),
        false => format!("`{name}` is another user's link to {target}, which they may not write"),
    };
    io::Error::new(ErrorKind::InvalidData, problem)
}

/// Whether the owner of `link` may change what is in the folder `target`.
fn may_change(link: &Metadata, target: &File) -> io::Result<bool> {
    let folder = target.metadata()?;
    if folder.uid() == link.uid() {
        return Ok(true);
    }
    if folder.mode() & STICKY != 0 {
        return Ok(false);
    }
    // A file that was opened only as a path does not give its list.
    let (rights, _) = acl::read(&File::open(path_of(target))?)?;
    let is_writer = |who| match who {
        Who::User(id) => id == link.uid(),
        // Two groups that a container does not know look the same there.
        Who::Group(id) => *ANYBODY != Some(id) && (id == link.gid() || is_member(link.uid(), id)),
        Who::Others => true,
    };
    Ok(rights.into_iter().any(|(who, rights)| rights & WRITE != 0 && is_writer(who)))
}

fn is_member(user: u32, group: u32) -> bool {
    let groups = || {
        let user = User::from_uid(user.into()).ok()??;
        getgrouplist(&CString::new(user.name).ok()?, user.gid).ok()
    };
    groups().is_some_and(|groups| groups.contains(&group.into()))
}
