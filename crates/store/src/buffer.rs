//! Large buffers that are used again.
//!
//! State passes through a process a few megabytes at a time. The kernel takes longer to give fresh pages than a socket or
//! a disk takes to fill them, so buffers that are dropped are kept for the next. Those in use and those kept never take
//! more memory together than was once in use.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use ranvier_simd::hints::Zeroed;

/// Sizes are rounded up to a multiple of this, so that pieces of nearly one size fit each other's buffers.
const GRAIN_BYTES: usize = 1 << 20;

static POOL: Mutex<Pool> = Mutex::new(Pool { spare: VecDeque::new(), keepers: 0 });

struct Pool {
    /// The oldest first.
    spare: VecDeque<Zeroed<u8>>,
    keepers: usize,
}

/// Buffers are kept only while the process has one of these.
pub struct BufferReuse(());

impl BufferReuse {
    /// It lasts until this is dropped.
    pub fn begin() -> Self {
        pool().keepers += 1;
        Self(())
    }
}

impl Drop for BufferReuse {
    fn drop(&mut self) {
        let Pool { spare, keepers } = &mut *pool();
        *keepers -= 1;
        spare.clear();
    }
}

/// Bytes of no particular value, which begin at the start of a huge page.
pub struct PooledBuffer {
    /// `None` only while it is dropped.
    pages: Option<Zeroed<u8>>,
    len: usize,
}

impl PooledBuffer {
    /// One of `len` bytes.
    pub fn new(len: usize) -> Self {
        let (size, spare) = (len.next_multiple_of(GRAIN_BYTES), &mut pool().spare);
        let found = spare.iter().rposition(|pages| (size..=size + size / 2).contains(&pages.len()));
        let pages = found.and_then(|at| spare.remove(at)).unwrap_or_else(|| {
            let mut freed = 0;
            while let Some(pages) = spare.pop_front_if(|_| freed < size) {
                freed += pages.len();
            }
            Zeroed::new(size)
        });
        Self { pages: Some(pages), len }
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let Pool { spare, keepers } = &mut *pool();
        spare.extend(self.pages.take_if(|_| *keepers > 0));
    }
}

impl Deref for PooledBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.pages.as_ref().map_or(&[], |pages| &pages[..self.len])
    }
}

impl DerefMut for PooledBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.pages.as_mut().map_or(&mut [], |pages| &mut pages[..self.len])
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

/// So many bytes, which are given to `fill` with no particular value. Only a large buffer comes from the pool.
pub fn filled<T>(len: usize, fill: impl FnOnce(&mut [u8]) -> T) -> (T, Bytes) {
    if len < GRAIN_BYTES {
        let mut small = vec![0; len];
        (fill(&mut small), small.into())
    } else {
        let mut large = PooledBuffer::new(len);
        (fill(&mut large), Bytes::from_owner(large))
    }
}

fn pool() -> MutexGuard<'static, Pool> {
    POOL.lock().unwrap_or_else(PoisonError::into_inner)
}
