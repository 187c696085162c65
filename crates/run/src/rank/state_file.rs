//! Neurons' states in a temporary file. It has no name, so it goes with its process.

use std::borrow::Borrow;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use ranvier_model::NeuronStates;
use serde::Serialize;

#[derive(Default)]
pub struct StateFile {
    /// It is made for the first piece.
    file: Option<File>,
    /// The bytes of each, and their hash.
    pieces: Vec<(Range<usize>, blake3::Hash)>,
}

impl StateFile {
    pub fn push(&mut self, states: &[impl Borrow<NeuronStates> + Serialize]) -> io::Result<()> {
        let bytes = postcard::to_stdvec(states).expect("it is plain data");
        let file = self.file.take().map_or_else(tempfile::tempfile, Ok).map_err(with_place)?;
        self.file.insert(file).write_all(&bytes).map_err(with_place)?;
        self.pieces.push((self.bytes()..self.bytes() + bytes.len(), blake3::hash(&bytes)));
        Ok(())
    }

    /// The number of pieces.
    pub fn len(&self) -> usize {
        self.pieces.len()
    }

    pub fn bytes(&self) -> usize {
        self.pieces.last().map_or(0, |(place, _)| place.end)
    }

    pub fn piece(&self, nth: usize) -> io::Result<Vec<NeuronStates>> {
        let ((place, hash), file) = (&self.pieces[nth], self.file.as_ref().expect("it has a piece"));
        let mut bytes = vec![0; place.len()];
        file.read_exact_at(&mut bytes, place.start as u64).map_err(with_place)?;
        if blake3::hash(&bytes) != *hash {
            return Err(with_place(io::Error::other("it is damaged")));
        }
        Ok(postcard::from_bytes(&bytes).expect("it was written here"))
    }

    pub fn pieces(&self) -> impl Iterator<Item = io::Result<Vec<NeuronStates>>> {
        (0..self.len()).map(|nth| self.piece(nth))
    }
}

fn with_place(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("a file in {} (TMPDIR): {error}", std::env::temp_dir().display()))
}
