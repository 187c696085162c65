//! A file whose reads outlast a passing error of its disk or its file server.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::sleep;
use std::time::Duration;

use bytes::Bytes;
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};

/// The pauses between tries double from this one on, and add up to five seconds. A bad sector gives the same error as a
/// passing fault, and gives it for ever, so the tries have to end.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const PAUSES: u32 = 9;
/// "Input/output error", for which Rust has no kind.
const EIO: i32 = 5;

/// Makes a `call` on a file, and repeats it for some seconds while it fails with an error that may pass.
pub fn patiently<T>(mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    use ErrorKind::{
        HostUnreachable, Interrupted, NotConnected, StaleNetworkFileHandle, TimedOut, WouldBlock,
    };
    let may_pass = |error: &io::Error| {
        let kinds =
            [StaleNetworkFileHandle, TimedOut, Interrupted, WouldBlock, HostUnreachable, NotConnected];
        kinds.contains(&error.kind()) || error.raw_os_error() == Some(EIO)
    };
    for doublings in 0..PAUSES {
        match call() {
            Err(error) if may_pass(&error) => sleep(FIRST_PAUSE * (1 << doublings)),
            outcome => return outcome,
        }
    }
    call()
}

/// A place in an open file. Its clones share the file, and each reads on from a place of its own.
#[derive(Clone)]
pub(super) struct PatientFile {
    shared: Arc<Opened>,
    offset: u64,
}

struct Opened {
    path: PathBuf,
    len: u64,
    file: Mutex<Arc<File>>,
}

impl PatientFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let (len, file) = patiently(|| File::open(path).and_then(|file| Ok((file.metadata()?.len(), file))))?;
        let opened = Opened { path: path.to_owned(), len, file: Mutex::new(file.into()) };
        Ok(Self { shared: opened.into(), offset: 0 })
    }

    fn at(&self, offset: u64) -> Self {
        Self { offset, ..self.clone() }
    }
}

impl Read for PatientFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let current = || self.shared.file.lock().unwrap_or_else(PoisonError::into_inner);
        let count = patiently(|| {
            let file = current().clone();
            file.read_at(buffer, self.offset).inspect_err(|error| {
                // A client of NFS gets a new handle only by opening the name again. The list's digests tell if that is
                // another file by now.
                if error.kind() == ErrorKind::StaleNetworkFileHandle
                    && let Ok(anew) = File::open(&self.shared.path)
                {
                    *current() = anew.into();
                }
            })
        })?;
        self.offset += count as u64;
        Ok(count)
    }
}

impl Length for PatientFile {
    fn len(&self) -> u64 {
        self.shared.len
    }
}

impl ChunkReader for PatientFile {
    type T = BufReader<Self>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(BufReader::new(self.at(start)))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        // A damaged footer can name any length.
        if start.saturating_add(length as u64) > self.shared.len {
            return Err(ParquetError::EOF("a column lies outside the file".to_owned()));
        }
        let mut bytes = vec![0; length];
        self.at(start).read_exact(&mut bytes)?;
        Ok(bytes.into())
    }
}
