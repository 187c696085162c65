//! An open folder, in which names are looked up without following links.
//!
//! Any writer of a shared store can put a link or a pipe in the place of a file or a folder, at any moment. So every
//! call takes a single name in a folder that is already open. That needs no recent kernel, as `openat2` would.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use nix::dir::{Dir, Type};
use nix::errno::Errno;
use nix::fcntl::{AT_FDCWD, AtFlags, OFlag, openat, renameat};
use nix::sys::stat::{Mode, SFlag, fstatat, mkdirat};
use nix::sys::statfs::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, F2FS_SUPER_MAGIC, OCFS2_SUPER_MAGIC, fstatfs};
use nix::sys::statvfs::FsFlags;
use nix::unistd::{UnlinkatFlags, linkat, unlinkat};

#[derive(Debug)]
pub struct Folder(File);

impl Folder {
    /// Follows the links in `path`. Whoever is about to change something checks the [way](super::way).
    ///
    /// An NFS client remembers for up to a minute that a name was absent. Opening its folder makes the client ask the
    /// server whether that has changed.
    pub fn open(path: &Path) -> io::Result<Self> {
        let open = || File::options().read(true).custom_flags(OFlag::O_DIRECTORY.bits()).open(path).map(Self);
        match (open(), path.parent()) {
            (Err(error), Some(parent)) if error.kind() == ErrorKind::NotFound => match Self::open(parent) {
                Err(error) if error.kind() == ErrorKind::NotFound => Err(error),
                _ => open(),
            },
            (outcome, _) => outcome,
        }
    }

    pub fn try_clone(&self) -> io::Result<Self> {
        self.0.try_clone().map(Self)
    }

    pub fn as_file(&self) -> &File {
        &self.0
    }

    pub fn open_folder(&self, name: &str) -> io::Result<Self> {
        self.open_entry(name, OFlag::O_DIRECTORY, 0).map(Self)
    }

    /// The folder that these `names` lead to, one within the other.
    pub fn open_below(self, names: &[&str]) -> io::Result<Self> {
        names.iter().try_fold(self, |folder, name| folder.open_folder(name))
    }

    /// Takes only a plain file. Opening a pipe would wait for a writer, were it not for `O_NONBLOCK`.
    pub fn open_file(&self, name: &str) -> io::Result<File> {
        let file = self.open_entry(name, OFlag::O_NONBLOCK | OFlag::O_NOCTTY, 0)?;
        match file.metadata()?.is_file() {
            true => Ok(file),
            false => Err(refusal(name, "is no plain file")),
        }
    }

    /// Fails if the name is taken.
    pub fn make_file(&self, name: &str, mode: u32) -> io::Result<File> {
        self.open_entry(name, OFlag::O_WRONLY | OFlag::O_CREAT | OFlag::O_EXCL, mode)
    }

    pub fn make_folder(&self, name: &str) -> io::Result<()> {
        Ok(mkdirat(&self.0, name, Mode::from_bits_truncate(0o777))?)
    }

    pub fn rename(&self, old: &str, new: &str) -> io::Result<()> {
        Ok(renameat(&self.0, old, &self.0, new)?)
    }

    /// Gives a file a second name, unless that is taken.
    pub fn link(&self, old: &str, new: &str) -> io::Result<()> {
        Ok(linkat(&self.0, old, &self.0, new, AtFlags::empty())?)
    }

    /// The same for a file that is open, and may lie in another folder.
    pub fn link_to(&self, file: &File, new: &str) -> io::Result<()> {
        Ok(linkat(AT_FDCWD, path_of(file).as_str(), &self.0, new, AtFlags::AT_SYMLINK_FOLLOW)?)
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.0, name, UnlinkatFlags::NoRemoveDir)?)
    }

    /// The names in it, with the length of each file.
    pub fn sizes(&self) -> io::Result<Vec<(String, u64)>> {
        let size =
            |name: &str| fstatat(&self.0, name, AtFlags::AT_SYMLINK_NOFOLLOW).ok().map(|it| it.st_size);
        let sized = |name: String| size(&name).map(|bytes| (name, bytes.unsigned_abs()));
        Ok(self.open_folder(".")?.names(false)?.into_iter().filter_map(sized).collect())
    }

    /// Fails unless it is empty.
    pub fn remove_folder(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.0, name, UnlinkatFlags::RemoveDir)?)
    }

    /// The names in it, or `only_folders`.
    pub fn names(self, only_folders: bool) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        self.visit_names(only_folders, |name| names.push(name.to_owned()))?;
        Ok(names)
    }

    /// The same, one name at a time.
    pub fn visit_names(self, only_folders: bool, mut visit: impl FnMut(&str)) -> io::Result<()> {
        for entry in Dir::from_fd(self.0.try_clone()?.into())? {
            let entry = entry?;
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            // Some file systems do not tell an entry's type in the listing.
            let is_folder = || {
                entry.file_type().map_or_else(|| self.holds(name, SFlag::S_IFDIR), |it| it == Type::Directory)
            };
            if name != "." && name != ".." && (!only_folders || is_folder()) {
                visit(&name.to_string_lossy());
            }
        }
        Ok(())
    }

    /// Makes its names durable. That takes no right to write.
    pub fn sync(&self) -> io::Result<()> {
        match self.0.sync_all() {
            // The folders of this file system need no sync.
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
            outcome => outcome,
        }
    }

    /// Whether a sync can be refused with EROFS although all is well. The file systems that are named here never do that.
    /// They turn read-only when they give up after an error, and may then lose what they show.
    pub fn is_read_only_by_choice(&self) -> bool {
        fstatfs(&self.0).is_ok_and(|it| {
            it.flags().contains(FsFlags::ST_RDONLY)
                && ![EXT4_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC, OCFS2_SUPER_MAGIC]
                    .contains(&it.filesystem_type())
        })
    }

    fn open_entry(&self, name: &str, flags: OFlag, mode: u32) -> io::Result<File> {
        match openat(
            &self.0,
            name,
            flags | OFlag::O_NOFOLLOW | OFlag::O_CLOEXEC,
            Mode::from_bits_truncate(mode),
        ) {
            Ok(descriptor) => Ok(descriptor.into()),
            Err(Errno::ELOOP) => Err(refusal(name, IS_A_LINK)),
            Err(Errno::ENOTDIR) if self.holds(name.as_ref(), SFlag::S_IFLNK) => Err(refusal(name, IS_A_LINK)),
            // A socket, or a device.
            Err(Errno::ENXIO) => Err(refusal(name, "is no plain file")),
            Err(error) => Err(error.into()),
        }
    }

    fn holds(&self, name: &OsStr, kind: SFlag) -> bool {
        fstatat(&self.0, name, AtFlags::AT_SYMLINK_NOFOLLOW)
            .is_ok_and(|status| SFlag::from_bits_truncate(status.st_mode) & SFlag::S_IFMT == kind)
    }
}

const IS_A_LINK: &str = "is a symbolic link, and none is followed inside a store";

/// Something that no run makes has taken the place of a file or a folder.
fn refusal(name: &str, what: &str) -> io::Error {
    io::Error::new(
        ErrorKind::InvalidData,
        format!("`{name}` {what}; delete it, or put the real one in its place"),
    )
}

/// A path that leads to an open file, whatever has become of its name.
pub fn path_of(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}
