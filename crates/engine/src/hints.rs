//! Hints about memory. The safe twin of each is to do nothing.

const HUGE_PAGE: usize = 2 << 20;

/// Asks for the cache line of `items[index]`, which need not exist.
#[inline(always)]
pub fn prefetch<T>(items: &[T], index: usize) {
    let _line = items.as_ptr().wrapping_add(index);
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "the standard library has no safe prefetch yet")]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch neither faults nor changes what a program sees.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(_line.cast());
    }
}

/// An empty vector that gets huge pages as it fills: far fewer faults then, and fewer page walks later.
pub fn roomy<T>(capacity: usize) -> Vec<T> {
    let mut items = Vec::<T>::with_capacity(capacity);
    let start = items.as_mut_ptr().cast::<u8>();
    let skipped = start.align_offset(HUGE_PAGE);
    let len = (capacity * size_of::<T>()).saturating_sub(skipped) / HUGE_PAGE * HUGE_PAGE;
    #[cfg(target_os = "linux")]
    if len > 0 {
        #[expect(unsafe_code, reason = "no safe call gives this advice for memory from the allocator")]
        // SAFETY: the pages lie inside the vector, and this advice leaves their contents alone.
        let _refused = unsafe {
            rustix::mm::madvise(start.wrapping_add(skipped).cast(), len, rustix::mm::Advice::LinuxHugepage)
        };
    }
    items
}

/// The size of a core's second-level cache.
pub fn cache_bytes() -> f64 {
    #[cfg(target_arch = "x86_64")]
    if let kib @ 1.. = std::arch::x86_64::__cpuid(0x8000_0006).ecx >> 16 {
        return f64::from(kib) * 1024.0;
    }
    1e6
}
