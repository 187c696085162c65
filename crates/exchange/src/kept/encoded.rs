//! The bytes of a chunk, in memory or in a temporary file. That has no name, and goes with its last chunk.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
pub(super) enum Encoded {
    InMemory(Bytes),
    Spilled { file: Arc<File>, start: u64, length: u32, checksum: u32 },
}

impl Encoded {
    /// Moves `all` into one new file. They stay as they are if that fails.
    pub fn spill(all: Vec<&mut Self>) -> io::Result<()> {
        let file = Arc::new(tempfile::tempfile()?);
        let (mut writer, mut start, mut places) = (BufWriter::new(&*file), 0, Vec::new());
        for bytes in all.iter().map(|it| it.read()) {
            writer.write_all(&bytes)?;
            let (length, checksum) =
                (bytes.len().try_into().map_err(io::Error::other)?, crc32fast::hash(&bytes));
            places.push(Self::Spilled { file: Arc::clone(&file), start, length, checksum });
            start += u64::from(length);
        }
        writer.flush()?;
        all.into_iter().zip(places).for_each(|(encoded, place)| *encoded = place);
        Ok(())
    }

    /// If the file is damaged, the rank is lost like any that crashes, and its neurons are computed again.
    pub fn read(&self) -> Bytes {
        match self {
            Self::InMemory(bytes) => bytes.clone(),
            Self::Spilled { file, start, length, checksum } => {
                let mut bytes = vec![0; *length as usize];
                file.read_exact_at(&mut bytes, *start).expect("kept spikes cannot be read from TMPDIR");
                assert_eq!(crc32fast::hash(&bytes), *checksum, "kept spikes in TMPDIR are damaged");
                bytes.into()
            }
        }
    }

    /// How many bytes it takes in memory, and how many in a file.
    pub fn lengths(&self) -> (usize, usize) {
        match self {
            Self::InMemory(bytes) => (bytes.len(), 0),
            Self::Spilled { length, .. } => (0, *length as usize),
        }
    }
}

impl From<Bytes> for Encoded {
    fn from(bytes: Bytes) -> Self {
        Self::InMemory(bytes)
    }
}

impl From<Encoded> for Bytes {
    fn from(encoded: Encoded) -> Self {
        encoded.read()
    }
}
