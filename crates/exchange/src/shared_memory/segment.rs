//! The memory in which a rank receives, and how its peers come to map it.
//!
//! For each epoch a rank makes one *segment* of shared memory, with a ring for each peer on its machine to
//! write to. It is a memfd, which has no name in any directory, so nothing is left behind when a process is killed.
//!
//! ```text
//! | first page: is the owner asleep? | ring of one peer | ring of the next | ...
//! ```
//!
//! The rank *offers* each peer its ring by the fallback. The peer maps only that ring and the first page. If it
//! cannot, it says nothing and goes on using the fallback.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::resource::{Resource, getrlimit};
use nix::unistd::{SysconfVar, sysconf};

use super::mapping::Mapping;
use super::ring::{RingReceiver, RingSender};
use super::sleep_flag::SleepFlag;

/// A rank's rings share this much, but each has at least a page.
const ALL_RINGS_BYTES: usize = 512 << 10;
/// A longer frame takes the fallback, whose cost is small beside that of decoding it.
pub const LARGEST_RING_BYTES: usize = 64 << 10;
/// Each mapped peer takes a descriptor. These are left for probes, unproved callers and the rest of the process.
const SPARE_FILES: usize = 256;

pub struct SharedSegment {
    file: Arc<File>,
    /// Random, and part of the file's name.
    id: u128,
    ring_bytes: usize,
    pub sleep_flag: Arc<SleepFlag>,
}

impl SharedSegment {
    /// For a rank with so many peers on its machine, and so many in all. Without one, the fallback carries everything.
    pub fn if_possible(local_peers: usize, all_peers: usize) -> Option<Self> {
        let files = (all_peers + local_peers + SPARE_FILES) as u64;
        let has_files = getrlimit(Resource::RLIMIT_NOFILE).is_ok_and(|(limit, _)| files <= limit);
        (local_peers > 0 && has_files).then(|| Self::create(local_peers).ok())?
    }

    pub(super) fn create(rings: usize) -> io::Result<Self> {
        let ring_pages = (ALL_RINGS_BYTES / rings).min(LARGEST_RING_BYTES) / page_size();
        let ring_bytes = ring_pages.max(1) * page_size();
        let id = u128::from_le_bytes(ranvier_crypto::random_bytes()?);
        let flags = MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING;
        let file = Arc::new(File::from(memfd_create(name(id).as_str(), flags)?));
        file.set_len((page_size() + rings * ring_bytes) as u64)?;
        // Touching a page that was cut off the file would kill whoever has it mapped.
        fcntl(
            &file,
            FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_SHRINK | SealFlag::F_SEAL_GROW | SealFlag::F_SEAL_SEAL),
        )?;
        Ok(Self {
            sleep_flag: Arc::new(SleepFlag::new(Mapping::new(&file, 0, page_size())?)),
            file,
            id,
            ring_bytes,
        })
    }

    /// The reading end of a ring, and what to tell the peer that is to write to it.
    pub fn ring(&self, index: usize) -> io::Result<(RingReceiver, Offer)> {
        let (start, bytes) = (page_size() + index * self.ring_bytes, self.ring_bytes);
        let (pid, descriptor) = (std::process::id(), self.file.as_raw_fd());
        let offer = Offer { pid, descriptor, id: self.id, start: start as u64, bytes: bytes as u32 };
        Ok((RingReceiver::new(Mapping::new(&self.file, offer.start, bytes)?), offer))
    }
}

/// Where a peer finds its ring.
#[derive(Clone, Copy)]
pub struct Offer {
    pid: u32,
    descriptor: i32,
    id: u128,
    start: u64,
    bytes: u32,
}

impl Offer {
    pub fn encode(&self) -> Vec<u8> {
        let mut message = Vec::new();
        message.put_u32_le(self.pid);
        message.put_i32_le(self.descriptor);
        message.put_u128_le(self.id);
        message.put_u64_le(self.start);
        message.put_u32_le(self.bytes);
        message
    }

    pub fn decode(mut message: &[u8]) -> io::Result<Self> {
        Ok(Self {
            pid: message.try_get_u32_le()?,
            descriptor: message.try_get_i32_le()?,
            id: message.try_get_u128_le()?,
            start: message.try_get_u64_le()?,
            bytes: message.try_get_u32_le()?,
        })
    }

    /// The writing end of the ring, and its reader's flag. Fails if the reader belongs to another user or container.
    pub fn accept(&self) -> io::Result<(RingSender, SleepFlag)> {
        // In another container the same numbers can name any file or device, which must not even be opened.
        let path = format!("/proc/{}/fd/{}", self.pid, self.descriptor);
        self.check_name(&path)?;
        let file = Arc::new(File::options().read(true).write(true).open(path)?);
        // The descriptor may have been closed and used again in between.
        self.check_name(&format!("/proc/self/fd/{}", file.as_raw_fd()))?;

        let bytes = self.bytes as usize;
        let cannot_shrink = fcntl(&file, FcntlArg::F_GET_SEALS)? & SealFlag::F_SEAL_SHRINK.bits() != 0;
        let is_inside = self.start.saturating_add(bytes as u64) <= file.metadata()?.len();
        if !(cannot_shrink && is_inside && bytes.is_multiple_of(page_size())) {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok((
            RingSender::new(Mapping::new(&file, self.start, bytes)?),
            SleepFlag::new(Mapping::new(&file, 0, page_size())?),
        ))
    }

    fn check_name(&self, link: &str) -> io::Result<()> {
        let is_segment = fs::read_link(link)?.as_os_str() == &*format!("/memfd:{} (deleted)", name(self.id));
        if is_segment { Ok(()) } else { Err(ErrorKind::NotFound.into()) }
    }
}

fn page_size() -> usize {
    sysconf(SysconfVar::PAGE_SIZE).ok().flatten().expect("Linux has a page size") as usize
}

fn name(id: u128) -> String {
    format!("ranvier-{id:032x}")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::super::{Flushed, Sleep};
    use super::*;

    #[test]
    fn only_a_true_offer_is_accepted() {
        let segment = SharedSegment::create(2).unwrap();
        let (_, offer) = segment.ring(1).unwrap();
        let message = offer.encode();
        assert!(Offer::decode(&message).unwrap().accept().is_ok());
        assert!(Offer::decode(&message[1..]).is_err());

        let other = SharedSegment::create(2).unwrap();
        let unsealed = File::from(memfd_create(name(offer.id).as_str(), MFdFlags::MFD_CLOEXEC).unwrap());
        unsealed.set_len(1 << 20).unwrap();
        for wrong in [
            Offer { pid: u32::MAX, ..offer },
            Offer { descriptor: other.file.as_raw_fd(), ..offer },
            Offer { descriptor: unsealed.as_raw_fd(), ..offer },
            Offer { start: offer.start + page_size() as u64, ..offer },
            Offer { start: offer.start - 1, ..offer },
            Offer { start: u64::MAX, ..offer },
            Offer { bytes: 0, ..offer },
            Offer { bytes: 8, ..offer },
        ] {
            assert!(wrong.accept().is_err());
        }
    }

    #[test]
    fn a_sleep_on_the_futex_is_ended_through_another_mapping() {
        let segment = SharedSegment::create(1).unwrap();
        let writers_flag = segment.ring(0).unwrap().1.accept().unwrap().1;
        segment.sleep_flag.raise(Sleep::OnFutex);
        let (woke, waking) = mpsc::channel();
        thread::spawn(move || {
            segment.sleep_flag.sleep(Duration::from_secs(3600));
            woke.send(()).ok();
        });
        assert!(waking.recv_timeout(Duration::from_millis(100)).is_err(), "nobody has woken it");
        writers_flag.wake(&Flushed::wait());
        waking.recv_timeout(Duration::from_secs(60)).unwrap();
    }

    #[test]
    fn one_writer_wakes_a_sleeper() {
        let segment = SharedSegment::create(2).unwrap();
        let [first, second] = [0, 1].map(|index| segment.ring(index).unwrap().1.accept().unwrap().1);
        let wakes = |flag: &SleepFlag| flag.wake(&Flushed::wait());
        assert_eq!(wakes(&first), None);
        for sleep in [Sleep::InPoller, Sleep::OnFutex] {
            segment.sleep_flag.raise(sleep);
            assert_eq!([&second, &first, &second].map(wakes), [Some(sleep), None, None]);
        }
    }
}
