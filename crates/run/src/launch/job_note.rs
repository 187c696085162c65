//! What a job of Slurm remembers of a store. That is kept among the user's own files, since it matters most when the store
//! has been deleted or moved away, and made anew.

use std::env;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use nix::libc::{O_NOFOLLOW, O_NONBLOCK};
use nix::sys::statfs::{FsType, NFS_SUPER_MAGIC, statfs};
use nix::unistd::geteuid;
use ranvier_store::{BatchJob, Store};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

const LUSTRE: FsType = FsType(0x0bd0_0bd0);
const GPFS: FsType = FsType(0x4750_4653);
const CEPHFS: FsType = FsType(0x00c3_6400);
const BEEGFS: FsType = FsType(0x1983_0326);

/// A kind of note. A job has one of each kind for a store.
pub trait JobNote: Serialize + DeserializeOwned {
    /// Ends the name of its file.
    const SUFFIX: &str;

    /// How often the job had been requeued when it wrote this.
    fn restarts(&self) -> u32;

    /// What tells a store from others. Each start of a job spells it alike in the same launch.
    fn place(store: &Store) -> String {
        store.to_string()
    }

    /// The latest of any start of this `job`.
    fn last(job: BatchJob, store: &Store) -> Option<Self> {
        let name = name(job, &Self::place(store)) + Self::SUFFIX;
        let at_home = folder().ok().and_then(|it| fs::read(it.join(&name)).ok());
        let beside_job = copy_of(&name).and_then(|it| read_own_file(&it).ok());
        // Of two that are from one start, the copy has also heard of the steps on other nodes.
        let notes = at_home.into_iter().chain(beside_job).filter_map(|it| serde_json::from_slice(&it).ok());
        notes.max_by_key(Self::restarts)
    }

    /// Makes this the latest.
    fn write(&self, job: BatchJob, store: &Store) -> io::Result<()> {
        let (name, bytes) = (name(job, &Self::place(store)) + Self::SUFFIX, serde_json::to_vec(self)?);
        let at_home = folder().and_then(|folder| {
            fs::create_dir_all(&folder)?;
            replace_durably(&folder.join(&name), &bytes).map(|()| folder)
        });
        if let Some(copy) = copy_of(&name)
            && (at_home.as_deref().is_ok_and(is_on_a_file_server) || replace_durably(&copy, &bytes).is_err())
        {
            // An older copy must not pass for this one.
            _ = fs::remove_file(copy);
        }
        at_home.map(drop)
    }
}

/// It is synced, since a job is also requeued when its node has crashed.
fn replace_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.with_file_name("");
    let mut file = NamedTempFile::new_in(&folder)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    // Not every file system can sync a folder.
    _ = File::open(folder).and_then(|folder| folder.sync_all());
    Ok(())
}

/// Where a note is also kept if each node may have a home of its own. Slurm writes the job's output into that folder, so
/// nodes that share any will share this one.
fn copy_of(name: &str) -> Option<PathBuf> {
    let folder = PathBuf::from(env::var_os("SLURM_SUBMIT_DIR")?);
    folder.is_absolute().then(|| folder.join(format!(".ranvier-job-{name}")))
}

/// Colleagues may be able to write beside it, and a note decides which run is deleted and which model is run.
fn read_own_file(path: &Path) -> io::Result<Vec<u8>> {
    let mut file = File::options().read(true).custom_flags(O_NOFOLLOW | O_NONBLOCK).open(path)?;
    if file.metadata()?.uid() != geteuid().as_raw() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn is_on_a_file_server(folder: &Path) -> bool {
    statfs(folder)
        .is_ok_and(|it| [NFS_SUPER_MAGIC, LUSTRE, GPFS, CEPHFS, BEEGFS].contains(&it.filesystem_type()))
}

fn folder() -> io::Result<PathBuf> {
    let chosen = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let state = chosen.or_else(|| Some(env::home_dir()?.join(".local/state")));
    Ok(state.ok_or_else(|| io::Error::other("there is no home directory"))?.join("ranvier/jobs"))
}

fn name(job: BatchJob, place: &str) -> String {
    format!("{}-{}", job.id, &blake3::hash(place.as_bytes()).to_hex()[..16])
}
