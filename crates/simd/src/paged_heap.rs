//! A global allocator that can switch to a heap in a file, so that a process can use more memory than its machine has.
//!
//! The file is mapped, so the kernel keeps the pages that are in use in its cache, and writes the others to the disk.
//! Until [`PagedHeap::open`] is called, and after [`PagedHeap::close`], new blocks come from the system's allocator.

#![expect(unsafe_code, reason = "an allocator hands out raw memory")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::fs::File;
use std::io;
use std::num::NonZeroUsize;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use dlmalloc::Dlmalloc;
use nix::sys::mman::{MapFlags, MmapAdvise, ProtFlags, madvise, mmap};

/// The addresses that are reserved for the heap. The file grows only as far as they are used.
const MAPPED_BYTES: usize = 1 << 42;
/// The file grows by multiples of this.
const GROWTH_BYTES: usize = 4 << 20;

/// The allocator. Declare it as the program's `#[global_allocator]`.
#[derive(Default)]
pub struct PagedHeap {
    is_open: AtomicBool,
    mapping: OnceLock<Mapping>,
}

struct Mapping {
    start: usize,
    heap: Mutex<Dlmalloc<GrowingFile>>,
}

/// Gives `dlmalloc` consecutive parts of the mapped file, and takes none back.
struct GrowingFile {
    file: File,
    start: usize,
    len: Cell<usize>,
}

impl PagedHeap {
    /// One that is not open.
    pub const fn new() -> Self {
        Self { is_open: AtomicBool::new(false), mapping: OnceLock::new() }
    }

    /// From now on all new blocks lie in a file. `create` gives that, empty and known to nobody else, the first time.
    pub fn open(&self, create: impl FnOnce() -> io::Result<File>) -> io::Result<()> {
        if self.mapping.get().is_none() {
            let (file, len) = (create()?, NonZeroUsize::new(MAPPED_BYTES).expect("it is a constant"));
            let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
            // SAFETY: the kernel chooses free addresses, and only this mapping uses the file.
            let start = unsafe { mmap(None, len, access, MapFlags::MAP_SHARED, &file, 0) }?;
            let start = start.as_ptr().expose_provenance();
            let mut heap = Dlmalloc::new_with_allocator(GrowingFile { file, start, len: Cell::new(0) });
            heap.set_granularity(GROWTH_BYTES);
            _ = self.mapping.set(Mapping { start, heap: Mutex::new(heap) });
        }
        self.is_open.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// From now on new blocks come from the system again. Those in the file stay valid.
    pub fn close(&self) {
        self.is_open.store(false, Ordering::Relaxed);
    }

    /// Leaves the heap's pages to the kernel's cache, so that they count as the process's memory only once it uses them again.
    pub fn release_pages(&self) {
        let Some(mapping) = self.mapping.get() else { return };
        let len = mapping.lock().allocator().len.get();
        let start = NonNull::new(ptr::with_exposed_provenance_mut(mapping.start)).expect("it is mapped");
        // SAFETY: the mapping is shared with a file, so this advice leaves its contents alone.
        let _refused = unsafe { madvise(start, len, MmapAdvise::MADV_DONTNEED) };
    }

    #[inline]
    fn mapping_if_open(&self) -> Option<&Mapping> {
        self.is_open.load(Ordering::Relaxed).then(|| self.mapping.get()).flatten()
    }

    #[inline]
    fn mapping_of(&self, block: *mut u8) -> Option<&Mapping> {
        self.mapping.get().filter(|mapping| block.addr().wrapping_sub(mapping.start) < MAPPED_BYTES)
    }
}

impl Mapping {
    fn lock(&self) -> MutexGuard<'_, Dlmalloc<GrowingFile>> {
        self.heap.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

// SAFETY: each block comes from one of two sound allocators, and its address tells which of them takes it back.
unsafe impl GlobalAlloc for PagedHeap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: both have the caller's contract.
        unsafe {
            match self.mapping_if_open() {
                Some(mapping) => mapping.lock().malloc(layout.size(), layout.align()),
                None => System.alloc(layout),
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: both have the caller's contract.
        unsafe {
            match self.mapping_if_open() {
                Some(mapping) => mapping.lock().calloc(layout.size(), layout.align()),
                None => System.alloc_zeroed(layout),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block goes back to the allocator that it came from.
        unsafe {
            match self.mapping_of(block) {
                Some(mapping) => mapping.lock().free(block, layout.size(), layout.align()),
                None => System.dealloc(block, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller promises a valid new layout. The two blocks are distinct, and hold the bytes that are copied.
        unsafe {
            if self.mapping_if_open().is_none() && self.mapping_of(block).is_none() {
                return System.realloc(block, layout, new_size);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

// SAFETY: the parts that it gives are mapped, lie within the file, and never overlap.
unsafe impl dlmalloc::Allocator for GrowingFile {
    fn alloc(&self, size: usize) -> (*mut u8, usize, u32) {
        let at = self.len.get();
        // The disk's room is taken now. Otherwise a full disk would show as SIGBUS, at some later write.
        if size > MAPPED_BYTES - at
            || nix::fcntl::posix_fallocate(&self.file, at as i64, size as i64).is_err()
        {
            // The standard library's own message, which follows, would blame the memory.
            _ = nix::unistd::write(
                io::stderr(),
                b"error: TMPDIR has no room for what does not fit in memory\n",
            );
            return (ptr::null_mut(), 0, 0);
        }
        self.len.set(at + size);
        (ptr::with_exposed_provenance_mut(self.start + at), size, 0)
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
        1 << 16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_keep_their_contents_while_the_heap_opens_releases_its_pages_and_closes() {
        let (heap, file) = (PagedHeap::new(), tempfile::tempfile().unwrap());
        let layout = |size| Layout::from_size_align(size, 64).unwrap();
        // SAFETY: the block is used within its size, and is given back with its layout.
        unsafe {
            let block = heap.alloc(layout(1000));
            block.write_bytes(7, 1000);
            heap.open(|| file.try_clone()).unwrap();
            let block = heap.realloc(block, layout(1000), 3 * GROWTH_BYTES);
            assert!(heap.mapping_of(block).is_some() && block.addr().is_multiple_of(64));
            assert!(file.metadata().unwrap().len() as usize > 3 * GROWTH_BYTES);
            block.add(1000).write_bytes(7, 3 * GROWTH_BYTES - 1000);
            heap.release_pages();
            heap.close();
            let block = heap.realloc(block, layout(3 * GROWTH_BYTES), 2 * GROWTH_BYTES);
            assert!(heap.mapping_of(block).is_none());
            assert!(std::slice::from_raw_parts(block, 2 * GROWTH_BYTES).iter().all(|&byte| byte == 7));
            heap.dealloc(block, layout(2 * GROWTH_BYTES));

            heap.open(|| unreachable!("it has its file")).unwrap();
            let zeros = heap.alloc_zeroed(layout(GROWTH_BYTES));
            assert!(std::slice::from_raw_parts(zeros, GROWTH_BYTES).iter().all(|&byte| byte == 0));
            assert!(heap.alloc(layout(2 * MAPPED_BYTES)).is_null());
        }
    }
}
