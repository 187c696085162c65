//! The hidden folder in which a sweep keeps what its runs read, and what Slurm's tasks print.
//!
//! Colleagues may be able to write there. So no link in it is followed, and what is read from it is checked.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{self, Path, PathBuf};

use nix::libc::{O_NOFOLLOW, O_NONBLOCK};
use ranvier_model::Model;
use ranvier_request::{name_of_copy, read_plain_file};
use ranvier_run::Error;
use ranvier_store::backend::check_links_to;

/// While this lasts, no other sweep can use the same stores.
pub struct WorkFolder {
    path: PathBuf,
    _lock: File,
}

impl WorkFolder {
    /// It lies beside the stores, or in the working directory if those are on S3. Compute nodes see both.
    pub fn open(out: &str) -> Result<Self, Error> {
        let path = match out.contains("://") {
            true => path::absolute(format!(".ranvier-sweep-{}", short_hash(out)))?,
            false => Path::new(out).join(".sweep"),
        };
        if path.is_symlink() {
            return Err(Error::Refused(format!(
                "{} is a link, and must be a folder; delete it",
                path.display()
            )));
        }
        let open_lock = |()| {
            let mut options = File::options();
            options.write(true).create(true).custom_flags(O_NOFOLLOW | O_NONBLOCK).open(path.join("lock"))
        };
        let lock = check_links_to(&path).and_then(|()| fs::create_dir_all(&path)).and_then(open_lock);
        let lock = lock.map_err(|error| cannot_write(&path.join("lock"), &error))?;
        // A file system without locks gives another error, and is no reason to stop.
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            return Err(Error::Refused(format!(
                "another sweep is at work in {out}; wait for it, or give another --out"
            )));
        }
        Ok(Self { path, _lock: lock })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    /// Keeps a model under a name that follows from it, so that no later sweep changes what a queued run will read.
    pub fn keep(&self, model: &Model) -> Result<PathBuf, Error> {
        let text = model.to_json();
        let path = self.path(&name_of_copy(&text));
        if read_plain_file(&path).ok().is_none_or(|kept| kept != text) {
            replace(&path, text.as_bytes())?;
        }
        Ok(path)
    }

    /// The text of one of its files.
    pub fn read(&self, name: &str) -> Option<String> {
        read_plain_file(&self.path(name)).ok()
    }
}

/// Writes a file that appears whole or not at all.
pub fn replace(path: &Path, contents: &[u8]) -> Result<(), Error> {
    let write = || {
        let folder = path::absolute(path)?.with_file_name("");
        let mut temp_file = tempfile::Builder::new().make_in(folder, |path| File::create_new(path))?;
        temp_file.write_all(contents)?;
        temp_file.as_file().sync_data()?;
        Ok(temp_file.persist(path).map(drop)?)
    };
    write().map_err(|error| cannot_write(path, &error))
}

fn cannot_write(path: &Path, error: &io::Error) -> Error {
    Error::Refused(format!("cannot write {}: {error}; check the path and your rights to it", path.display()))
}

/// Eight hexadecimal digits that stand for a text which is unfit for a file's name.
pub fn short_hash(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..8].to_owned()
}
