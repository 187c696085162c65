//! A global allocator that can switch to a heap in a file, so that a process can use more memory than its machine has.
//!
//! The file is mapped, so the kernel keeps the pages that are in use in its cache, and writes the others to the disk.
//! Until [`PagedHeap::open`] is called, and after [`PagedHeap::close`], new blocks come from the system's allocator.

#![expect(unsafe_code, reason = "an allocator hands out raw memory")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::io;
use std::path::Path;
use std::ptr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use dlmalloc::Dlmalloc;

use self::growth::{Extents, GROWTH_BYTES, Growth};

mod growth;

/// The allocator. Declare it as the program's `#[global_allocator]`.
#[derive(Default)]
pub struct PagedHeap {
    is_open: AtomicBool,
    mapping: OnceLock<Mapping>,
}

struct Mapping {
    extents: Arc<Extents>,
    heap: Mutex<Dlmalloc<Growth>>,
}

impl PagedHeap {
    /// One that is not open.
    pub const fn new() -> Self {
        Self { is_open: AtomicBool::new(false), mapping: OnceLock::new() }
    }

    /// From now on all new blocks lie in files without a name, in the `folder` of the first call that succeeds.
    pub fn open(&self, folder: &Path) -> io::Result<()> {
        if self.mapping.get().is_none() {
            let extents = Arc::new(Extents::new());
            let mut heap = Dlmalloc::new_with_allocator(Growth::new(folder, extents.clone())?);
            heap.set_granularity(GROWTH_BYTES);
            _ = self.mapping.set(Mapping { extents, heap: Mutex::new(heap) });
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
        self.mapping.get().into_iter().for_each(|mapping| mapping.extents.release_pages());
    }

    #[inline]
    fn mapping_if_open(&self) -> Option<&Mapping> {
        self.is_open.load(Ordering::Relaxed).then(|| self.mapping.get()).flatten()
    }

    #[inline]
    fn mapping_of(&self, block: *mut u8) -> Option<&Mapping> {
        self.mapping.get().filter(|mapping| mapping.extents.contains(block.addr()))
    }
}

impl Mapping {
    fn lock(&self) -> MutexGuard<'_, Dlmalloc<Growth>> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_keep_their_contents_while_the_heap_opens_releases_its_pages_and_closes() {
        let (heap, folder) = (PagedHeap::new(), tempfile::tempdir().unwrap());
        let layout = |size| Layout::from_size_align(size, 64).unwrap();
        // SAFETY: the block is used within its size, and is given back with its layout.
        unsafe {
            let block = heap.alloc(layout(1000));
            block.write_bytes(7, 1000);
            heap.open(folder.path()).unwrap();
            let block = heap.realloc(block, layout(1000), 3 * GROWTH_BYTES);
            assert!(heap.mapping_of(block).is_some() && block.addr().is_multiple_of(64));
            assert_eq!(folder.path().read_dir().unwrap().count(), 0);
            let mappings = std::fs::read_to_string("/proc/self/maps").unwrap();
            assert!(mappings.contains(folder.path().to_str().unwrap()), "no file of its folder is mapped");
            block.add(1000).write_bytes(7, 3 * GROWTH_BYTES - 1000);
            heap.release_pages();
            heap.close();
            let block = heap.realloc(block, layout(3 * GROWTH_BYTES), 2 * GROWTH_BYTES);
            assert!(heap.mapping_of(block).is_none());
            assert!(std::slice::from_raw_parts(block, 2 * GROWTH_BYTES).iter().all(|&byte| byte == 7));
            heap.dealloc(block, layout(2 * GROWTH_BYTES));

            heap.open(Path::new("it has its folder")).unwrap();
            let zeros = heap.alloc_zeroed(layout(GROWTH_BYTES));
            assert!(std::slice::from_raw_parts(zeros, GROWTH_BYTES).iter().all(|&byte| byte == 0));
            let large = heap.alloc(layout(5 * GROWTH_BYTES));
            large.write_bytes(9, 5 * GROWTH_BYTES);
            assert!(heap.mapping_of(large.add(5 * GROWTH_BYTES - 1)).is_some());
            assert!(std::slice::from_raw_parts(zeros, GROWTH_BYTES).iter().all(|&byte| byte == 0));
            assert!(heap.alloc(layout(1 << 60)).is_null());
        }
    }
}
