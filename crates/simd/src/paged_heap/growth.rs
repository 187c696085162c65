//! How the paged heap comes by addresses and by room on the disk, within the limits of `ulimit -v` and `ulimit -f`.
//!
//! The first of those limits counts a mapping at its whole length, so addresses are reserved in *extents* as the heap grows. The
//! second holds for each file, so the heap goes on in another when one is full. Growing must not allocate.

use std::cell::{Cell, RefCell};
use std::ffi::c_void;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::ptr::{self, NonNull};
use std::sync::{Arc, OnceLock};

use nix::errno::Errno;
use nix::fcntl::{OFlag, open, openat, posix_fallocate};
use nix::sys::mman::{MapFlags, MmapAdvise, ProtFlags, madvise, mmap, mmap_anonymous};
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::stat::Mode;
use nix::unistd::{UnlinkatFlags, unlinkat, write};

/// The heap grows by multiples of this.
pub const GROWTH_BYTES: usize = 4 << 20;
/// No system has larger pages.
const PAGE_BYTES: usize = 1 << 16;
/// An extent adds at least this fraction to the heap's addresses. So the extents are few, and little is reserved in vain.
const EXTENT_DIVISOR: usize = 8;
/// They then have room for petabytes.
const MOST_EXTENTS: usize = 192;

/// The addresses that are reserved for the heap. They can be looked up while it grows.
pub struct Extents([OnceLock<Range<usize>>; MOST_EXTENTS]);

impl Extents {
    pub fn new() -> Self {
        Self([const { OnceLock::new() }; MOST_EXTENTS])
    }

    pub fn contains(&self, address: usize) -> bool {
        self.iter().any(|extent| extent.contains(&address))
    }

    pub fn release_pages(&self) {
        for extent in self.iter() {
            // SAFETY: all that is in use there is shared with a file, so this advice leaves its contents alone.
            let _refused = unsafe { madvise(pointer(extent.start), extent.len(), MmapAdvise::MADV_DONTNEED) };
        }
    }

    fn iter(&self) -> impl Iterator<Item = &Range<usize>> {
        self.0.iter().map_while(OnceLock::get)
    }

    /// Reserves another, of at least so many `bytes`.
    fn add(&self, bytes: usize) -> nix::Result<Range<usize>> {
        let least = self.iter().map(Range::len).sum::<usize>() / EXTENT_DIVISOR;
        let len = NonZeroUsize::new(bytes.max(least.next_multiple_of(GROWTH_BYTES))).ok_or(Errno::EINVAL)?;
        let place = self.0.get(self.iter().count()).ok_or(Errno::ENOMEM)?;
        // SAFETY: the kernel chooses free addresses.
        let start = unsafe { mmap_anonymous(None, len, ProtFlags::PROT_NONE, MapFlags::MAP_PRIVATE) }?;
        let start = start.as_ptr().expose_provenance();
        Ok(place.get_or_init(|| start..start + len.get()).clone())
    }
}

fn pointer(address: usize) -> NonNull<c_void> {
    NonNull::new(ptr::with_exposed_provenance_mut(address)).expect("the kernel maps nothing at 0")
}

/// Gives `dlmalloc` consecutive parts of mapped files, and takes none back.
pub struct Growth {
    extents: Arc<Extents>,
    /// What is left of the last extent.
    unused: RefCell<Range<usize>>,
    folder: OwnedFd,
    /// The last file, and its length. Its mappings keep an earlier one in being.
    file: RefCell<OwnedFd>,
    file_bytes: Cell<usize>,
    most_file_bytes: usize,
}

impl Growth {
    pub fn new(folder: &Path, extents: Arc<Extents>) -> io::Result<Self> {
        let folder = open(folder, OFlag::O_PATH | OFlag::O_DIRECTORY | OFlag::O_CLOEXEC, Mode::empty())?;
        let (limit, _) = getrlimit(Resource::RLIMIT_FSIZE)?;
        let most_file_bytes = limit as usize / PAGE_BYTES * PAGE_BYTES;
        if most_file_bytes == 0 {
            return Err(Errno::EFBIG.into());
        }
        let (file, unused, file_bytes) = (nameless_file(&folder)?.into(), RefCell::new(0..0), Cell::new(0));
        Ok(Self { extents, unused, folder, file, file_bytes, most_file_bytes })
    }

    /// The start of so many new `bytes`, or else what is lacking.
    fn grow(&self, bytes: usize) -> Result<usize, &'static str> {
        let mut unused = self.unused.borrow_mut();
        if unused.len() < bytes {
            *unused = self.extents.add(bytes).or(Err("error: `ulimit -v` leaves no room for paging\n"))?;
        }
        let wanted = unused.start..unused.start + bytes;
        while unused.start < wanted.end {
            unused.start += self
                .map(unused.start..wanted.end)
                .or(Err("error: TMPDIR has no room for what does not fit in memory\n"))?;
        }
        Ok(wanted.start)
    }

    /// Maps as many of these unused `addresses` as one file has room for, and says how many.
    fn map(&self, addresses: Range<usize>) -> nix::Result<usize> {
        if self.file_bytes.get() == self.most_file_bytes {
            self.file.replace(nameless_file(&self.folder)?);
            self.file_bytes.set(0);
        }
        let (file, offset) = (&*self.file.borrow(), self.file_bytes.get());
        let len =
            NonZeroUsize::new(addresses.len().min(self.most_file_bytes - offset)).ok_or(Errno::EINVAL)?;
        // The disk's room is taken now. Otherwise a full disk would show as SIGBUS, at some later write.
        posix_fallocate(file, offset as i64, len.get() as i64)?;
        let (access, flags) =
            (ProtFlags::PROT_READ | ProtFlags::PROT_WRITE, MapFlags::MAP_SHARED | MapFlags::MAP_FIXED);
        // SAFETY: the addresses are reserved and not in use, and no other mapping has that part of the file.
        unsafe { mmap(NonZeroUsize::new(addresses.start), len, access, flags, file, offset as i64) }?;
        self.file_bytes.set(offset + len.get());
        Ok(len.get())
    }
}

/// A new, empty file that nobody else can open. `tempfile` would allocate, and network file systems lack `O_TMPFILE`.
fn nameless_file(folder: &OwnedFd) -> nix::Result<OwnedFd> {
    let mut name = *b".ranvier-paging-0123456789abcdef";
    let random = RandomState::new().hash_one(std::process::id());
    write!(&mut name[16..], "{random:016x}").or(Err(Errno::EINVAL))?;
    let flags = OFlag::O_RDWR | OFlag::O_CREAT | OFlag::O_EXCL | OFlag::O_CLOEXEC;
    let file = openat(folder, &name[..], flags, Mode::S_IRUSR | Mode::S_IWUSR)?;
    unlinkat(folder, &name[..], UnlinkatFlags::NoRemoveDir).map(|()| file)
}

// SAFETY: the parts that it gives are mapped, lie within the files, and never overlap.
unsafe impl dlmalloc::Allocator for Growth {
    fn alloc(&self, size: usize) -> (*mut u8, usize, u32) {
        match self.grow(size) {
            Ok(start) => (ptr::with_exposed_provenance_mut(start), size, 0),
            Err(lack) => {
                // The standard library's own message, which follows, would blame the memory.
                _ = write(io::stderr(), lack.as_bytes());
                (ptr::null_mut(), 0, 0)
            }
        }
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        ptr::null_mut()
    }

    fn free_part(&self, _: *mut u8, _: usize, _: usize) -> bool {
        false
    }

    fn free(&self, _: *mut u8, _: usize) -> bool {
        false
    }

    fn can_release_part(&self, _: u32) -> bool {
        false
    }

    fn allocates_zeros(&self) -> bool {
        true
    }

    fn page_size(&self) -> usize {
        PAGE_BYTES
    }
}
