//! A file on its way to becoming an object.

use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Write};

use bytes::Bytes;

use super::folder::Folder;
use super::uncached;
use crate::backend::Creation;
use crate::layout::TEMP_MARK;

/// A file under a name of its own, which goes when this is dropped.
pub struct TempFile {
    folder: Folder,
    file: File,
    /// `None` once the file has lost it.
    name: Option<String>,
    target: String,
}

impl TempFile {
    pub fn new(folder: Folder, target: &str, mode: u32) -> io::Result<Self> {
        let name = format!("{target}{TEMP_MARK}{:016x}", fastrand::u64(..));
        Ok(Self { file: folder.make_file(&name, mode)?, folder, name: Some(name), target: target.to_owned() })
    }

    pub fn as_file(&self) -> &File {
        &self.file
    }

    pub fn write(self, chunks: &[Bytes]) -> io::Result<Self> {
        if chunks.iter().map(Bytes::len).sum::<usize>() >= uncached::LEAST_BYTES {
            return uncached::write(&self.file, chunks).map(|()| self);
        }
        // Small chunks are gathered; large ones pass straight through.
        let mut writer = BufWriter::with_capacity(1 << 16, &self.file);
        chunks.iter().try_for_each(|chunk| writer.write_all(chunk))?;
        writer.into_inner()?;
        Ok(self)
    }

    /// Gives the file its target's name, in the place of any other.
    pub fn replace(&mut self) -> io::Result<()> {
        self.folder.rename(self.name(), &self.target)?;
        self.name = None;
        Ok(())
    }

    pub fn replace_durably(mut self) -> io::Result<()> {
        self.file.sync_data()?;
        self.replace()?;
        self.folder.sync()
    }

    /// Gives the target's name to another file instead, whose contents are durable.
    pub fn replace_by_link_to(mut self, other: &File) -> io::Result<()> {
        self.folder.remove_file(self.name())?;
        self.folder.link_to(other, self.name())?;
        // The count of its links must last as well.
        other.sync_all()?;
        self.replace()?;
        self.folder.sync()
    }

    /// Gives the file its target's name, durably, unless that is taken.
    pub fn link(mut self) -> io::Result<Creation> {
        self.file.sync_data()?;
        match self.folder.link(self.name(), &self.target) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(Creation::Exists),
            outcome => outcome?,
        }
        self.unlink();
        self.folder.sync().map(|()| Creation::Created)
    }

    fn name(&self) -> &str {
        self.name.as_deref().unwrap_or_default()
    }

    fn unlink(&mut self) {
        // If it stays, it is collected later.
        _ = self.name.take().map(|name| self.folder.remove_file(&name));
    }
}

impl Drop for TempFile {
    fn drop(&mut self) {
        self.unlink();
    }
}
