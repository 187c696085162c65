//! Large reads and writes, which go past the page cache.
//!
//! A checkpoint is written once, synced at once and seldom read. In the cache it would push other files out, and finding
//! pages for it takes several times the processor time of all the rest of saving.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use nix::fcntl::{FcntlArg, OFlag, fcntl};

use crate::PooledBuffer;

/// Anything shorter goes through the cache.
pub const LEAST_BYTES: usize = 4 << 20;

/// The offsets and lengths of direct transfers are multiples of this, which is the largest block of any file system.
const BLOCK_BYTES: usize = 64 << 10;

/// Writes the `chunks` to an empty file.
pub fn write(mut file: &File, chunks: &[Bytes]) -> io::Result<()> {
    let (mut aligned, mut filled) = (PooledBuffer::new(LEAST_BYTES), 0);
    ask_for_direct_transfers(file);
    for chunk in chunks {
        let mut rest = &chunk[..];
        while !rest.is_empty() {
            let length = (&mut aligned[filled..]).write(rest)?;
            (rest, filled) = (&rest[length..], (filled + length) % LEAST_BYTES);
            if filled == 0 {
                transfer(file, |mut file| file.write_all(&aligned))?;
            }
        }
    }
    let (blocks, tail) = aligned[..filled].split_at(filled - filled % BLOCK_BYTES);
    transfer(file, |mut file| file.write_all(blocks))?;
    fcntl(file, FcntlArg::F_SETFL(OFlag::empty()))?;
    file.write_all(tail)
}

/// Gives fewer bytes if the file ends sooner.
pub fn read(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let start = range.start - range.start % BLOCK_BYTES as u64;
    let wanted = (range.start - start) as usize..(range.end - start) as usize;
    let (mut aligned, mut filled) = (PooledBuffer::new(wanted.end.next_multiple_of(BLOCK_BYTES)), 0);
    ask_for_direct_transfers(file);
    while filled < wanted.end {
        match transfer(file, |file| file.read_at(&mut aligned[filled..], start + filled as u64)) {
            Ok(0) => break,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            length => filled += length?,
        }
    }
    Ok(Bytes::from_owner(aligned).slice(wanted.start.min(filled)..wanted.end.min(filled)))
}

/// It is only advice. A file system that refuses it moves the same bytes through its cache.
fn ask_for_direct_transfers(file: &File) {
    _ = fcntl(file, FcntlArg::F_SETFL(OFlag::O_DIRECT));
}

/// An overlay takes that advice, and then refuses the transfer if the layer below it would not.
fn transfer<T>(file: &File, mut call: impl FnMut(&File) -> io::Result<T>) -> io::Result<T> {
    match call(file) {
        Err(error) if error.kind() == ErrorKind::InvalidInput => {
            fcntl(file, FcntlArg::F_SETFL(OFlag::empty()))?;
            call(file)
        }
        outcome => outcome,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_comes_back_however_it_lies_to_the_blocks() {
        for length in [LEAST_BYTES, LEAST_BYTES + BLOCK_BYTES, 2 * LEAST_BYTES + BLOCK_BYTES + 7] {
            let all = Bytes::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(length));
            let file = tempfile::tempfile().unwrap();
            write(&file, &[all.slice(..3), Bytes::new(), all.slice(3..70_000), all.slice(70_000..)]).unwrap();
            for (start, end) in [(0, length), (5, length - 9), (BLOCK_BYTES + 1, length + 100)] {
                assert!(read(&file, start as u64..end as u64).unwrap() == all[start..end.min(length)]);
            }
        }
    }
}
