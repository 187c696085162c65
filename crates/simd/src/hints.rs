//! Hints about memory. The safe twin of each is to do nothing.

use std::ops::{Deref, DerefMut, Range};

const CACHE_LINE: usize = 64;
/// The bytes in a huge page.
pub const HUGE_PAGE: usize = 2 << 20;

/// Asks for the cache line of `items[index]`, which need not exist.
#[inline(always)]
pub fn prefetch<T>(items: &[T], index: usize) {
    prefetch_at(items.as_ptr().wrapping_add(index));
}

#[inline(always)]
fn prefetch_at<T>(_line: *const T) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "the standard library has no safe prefetch yet")]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch neither faults nor changes what a program sees.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(_line.cast());
    }
}

/// The places of some small things that point to each other. Following the pointers would wait for memory at each, but
/// asked for together they come together.
#[derive(Default)]
pub struct CacheLines(Vec<usize>);

impl CacheLines {
    /// Adds the lines that a `value` lies in.
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        let start = std::ptr::from_ref(value).addr();
        self.0.extend((start / CACHE_LINE * CACHE_LINE..start + size_of_val(value)).step_by(CACHE_LINE));
    }

    /// Asks for all of them.
    #[inline(always)]
    pub fn prefetch(&self) {
        self.0.iter().for_each(|&line| prefetch_at::<u8>(std::ptr::without_provenance(line)));
    }
}

/// Asks for the cache lines that hold the `items` in some `spans`, none of which may be empty.
///
/// Scattered memory has to be asked for in such a burst. A core stalls on each request until it has found the page, and only
/// searches that follow each other closely overlap: see `journal/fetching-in-bursts.md`.
#[inline(always)]
pub fn prefetch_spans<T>(items: &[T], spans: impl Iterator<Item = Range<usize>>) {
    /// The CPU finds the rest of a longer span by itself.
    const MOST_BYTES: usize = 32 * CACHE_LINE;
    for span in spans {
        let start = items.as_ptr().wrapping_add(span.start).cast::<u8>();
        let last = (span.end.wrapping_sub(span.start) * size_of::<T>()).wrapping_sub(1).min(MOST_BYTES);
        // A short span needs no branch on its length.
        prefetch_at(start);
        prefetch_at(start.wrapping_add(last));
        let mut offset = CACHE_LINE;
        while offset < last {
            prefetch_at(start.wrapping_add(offset));
            offset += CACHE_LINE;
        }
    }
}

/// Memory that will be needed soon, to be fetched a line at a time while the core computes something else.
/// Asked for all at once, it would stall the core just as reading it does.
#[derive(Clone, Default)]
pub struct Prefetcher(Range<usize>);

impl Prefetcher {
    /// Will fetch `items`.
    pub fn new<T>(items: &[T]) -> Self {
        Self(items.as_ptr().addr()..items.as_ptr().addr() + size_of_val(items))
    }

    /// Asks for the next line, if any is left.
    #[inline(always)]
    pub fn fetch_one(&mut self) {
        if !self.0.is_empty() {
            prefetch_at::<u8>(std::ptr::without_provenance(self.0.start));
            self.0.start += CACHE_LINE;
        }
    }
}

/// An empty vector that gets huge pages as it fills: far fewer faults then, and fewer page walks later.
pub fn with_huge_pages<T>(capacity: usize) -> Vec<T> {
    let mut items = Vec::with_capacity(capacity);
    advise_huge_pages(&mut items);
    items
}

/// Asks for huge pages for all of a vector's room that has not been touched yet.
pub fn advise_huge_pages<T>(items: &mut Vec<T>) {
    let start = items.as_mut_ptr().cast::<u8>();
    let skipped = start.align_offset(HUGE_PAGE);
    let len = (items.capacity() * size_of::<T>()).saturating_sub(skipped) / HUGE_PAGE * HUGE_PAGE;
    #[cfg(target_os = "linux")]
    if len > 0
        && let Some(pages) = std::ptr::NonNull::new(start.wrapping_add(skipped).cast())
    {
        use nix::sys::mman::{MmapAdvise, madvise};
        #[expect(unsafe_code, reason = "no safe call gives this advice for memory from the allocator")]
        // SAFETY: the pages lie inside the vector, and this advice leaves their contents alone.
        let _refused = unsafe { madvise(pages, len, MmapAdvise::MADV_HUGEPAGE) };
    }
}

/// From now on the allocator maps each block of `least_bytes` or more by itself, and so gives it back when it is freed.
pub fn return_freed_blocks(least_bytes: i32) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[expect(unsafe_code, reason = "no safe call sets the allocator's options")]
    // SAFETY: these options take plain numbers, and decide only where later blocks come from.
    unsafe {
        use nix::libc::{M_MMAP_MAX, M_MMAP_THRESHOLD, M_TRIM_THRESHOLD, mallopt};
        // This is half of the mappings that the kernel allows a process by default.
        mallopt(M_MMAP_MAX, 1 << 15);
        mallopt(M_MMAP_THRESHOLD, least_bytes);
        mallopt(M_TRIM_THRESHOLD, 2 * least_bytes);
    }
}

/// Has the allocator give back the pages of all freed blocks, also of those that lie between others.
pub fn return_freed_pages() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[expect(unsafe_code, reason = "no safe call trims the allocator's pools")]
    // SAFETY: it takes a plain number, and touches no block that is in use.
    unsafe {
        nix::libc::malloc_trim(0);
    }
}

/// Zeros that take memory only where they are written, in huge pages.
pub struct Zeroed<T> {
    items: Vec<T>,
    aligned: Range<usize>,
}

impl<T: Clone + Default> Zeroed<T> {
    /// `len` zeros.
    pub fn new(len: usize) -> Self {
        let mut items = vec![T::default(); len + HUGE_PAGE / size_of::<T>()];
        advise_huge_pages(&mut items);
        let first = items.as_ptr().align_offset(HUGE_PAGE).min(items.len() - len);
        Self { items, aligned: first..first + len }
    }
}

impl<T> Deref for Zeroed<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items[self.aligned.clone()]
    }
}

impl<T> DerefMut for Zeroed<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.items[self.aligned.clone()]
    }
}
