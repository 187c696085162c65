//! The threads on which a large read is decoded, and on which its reader works through the events.

use std::iter::zip;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use ranvier_simd::hints::prefetch;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// A read gets a thread for so many events, up to one for each core. So a small one starts none, and takes little memory.
const EVENTS_A_THREAD: u64 = 8 << 20;
/// Work whose pieces may be uneven is cut into so many for each thread.
const PIECES_A_THREAD: usize = 4;
/// A row of a table is asked for so many updates before its own, so that the cache misses overlap.
const PREFETCH_DISTANCE: usize = 32;

/// A pool of threads that ends with its last clone, or only the caller's thread. Rayon's global pool would hang in a process
/// that Python forks later. No result depends on the number of threads.
#[derive(Clone, Default)]
pub struct Workers {
    pool: Option<Arc<ThreadPool>>,
}

impl Workers {
    /// As many as pay for so many `events`.
    pub fn for_events(events: u64) -> Self {
        match events / EVENTS_A_THREAD {
            0 | 1 => Self::default(),
            worth => Self::new(thread::available_parallelism().map_or(1, usize::from).min(worth as usize)),
        }
    }

    /// So many `threads`, or only the caller's if they cannot be had.
    pub fn new(threads: usize) -> Self {
        let pool = (threads > 1).then(|| ThreadPoolBuilder::new().num_threads(threads).build().ok());
        Self { pool: pool.flatten().map(Arc::new) }
    }

    /// How many threads work.
    pub fn count(&self) -> usize {
        self.pool.as_ref().map_or(1, |pool| pool.current_num_threads())
    }

    /// The result of `work` for each of the `tasks`, in their order.
    pub fn map<T: Send, U: Send>(
        &self,
        tasks: impl IntoIterator<Item = T>,
        work: impl Fn(T) -> U + Send + Sync,
    ) -> Vec<U> {
        let tasks = Vec::from_iter(tasks);
        match self.pool.as_ref().filter(|_| tasks.len() > 1) {
            Some(pool) => pool.install(|| tasks.into_par_iter().with_max_len(1).map(work).collect()),
            None => tasks.into_iter().map(work).collect(),
        }
    }

    /// Begins some `work` beside the caller's, unless there is only the caller's thread. Then it is done at once.
    pub(crate) fn begin<U: Send + 'static>(&self, work: impl FnOnce() -> U + Send + 'static) -> Begun<U> {
        let (sender, outcome) = mpsc::channel();
        let work = move || drop(sender.send(catch_unwind(AssertUnwindSafe(work))));
        match &self.pool {
            Some(pool) => pool.spawn(work),
            None => work(),
        }
        Begun(Mutex::new(outcome))
    }

    /// Sorts the items of all `chunks` into so many `buckets`, keeping their order. `place` gives an item's bucket, and what
    /// goes there.
    pub fn partition<T: Sync, U: Copy + Send>(
        &self,
        chunks: &[Vec<T>],
        buckets: usize,
        place: impl Fn(&T) -> (usize, U) + Send + Sync,
    ) -> Buckets<U> {
        Buckets(self.map(chunks.iter().filter(|chunk| !chunk.is_empty()), |chunk| {
            let (places, items): (Vec<u32>, Vec<U>) =
                chunk.iter().map(&place).map(|(bucket, item)| (bucket as u32, item)).unzip();
            let (mut ends, mut before) = (vec![0; buckets], 0);
            places.iter().for_each(|&bucket| ends[bucket as usize] += 1);
            ends.iter_mut().for_each(|end| before += std::mem::replace(end, before));
            let mut sorted = items.clone();
            for (bucket, item) in zip(places, items) {
                let end = &mut ends[bucket as usize];
                (sorted[*end], *end) = (item, *end + 1);
            }
            (sorted, ends)
        }))
    }

    /// Calls `update` with a row of the `table` for each item of the `chunks`. `row_of` gives an item's row, and the value to
    /// update it with. Each row gets its updates in order. Their results come in pieces, by ranges of rows.
    pub fn update_rows<T: Sync, R: Send, V: Copy + Send + Sync, U: Send>(
        &self,
        table: &mut [R],
        chunks: &[Vec<T>],
        row_of: impl Fn(&T) -> (usize, V) + Send + Sync,
        update: impl Fn(&mut R, V) -> U + Send + Sync,
    ) -> Vec<Vec<U>> {
        let shift = table.len().div_ceil(PIECES_A_THREAD * self.count()).next_power_of_two().ilog2();
        let updates = self.partition(chunks, table.len().div_ceil(1 << shift), |item| {
            let (row, value) = row_of(item);
            (row >> shift, ((row & ((1 << shift) - 1)) as u32, value))
        });
        self.map(table.chunks_mut(1 << shift).enumerate(), |(bucket, rows)| {
            let updates = Vec::from_iter(updates.pieces_of(bucket)).concat();
            Vec::from_iter(updates.iter().enumerate().map(|(nth, &(row, value))| {
                if let Some(&(later, _)) = updates.get(nth + PREFETCH_DISTANCE) {
                    prefetch(rows, later as usize);
                }
                update(&mut rows[row as usize], value)
            }))
        })
    }
}

/// What [`Workers::begin`] gives. The mutex only lets threads share whatever holds it.
pub(crate) struct Begun<U>(Mutex<mpsc::Receiver<thread::Result<U>>>);

impl<U> Begun<U> {
    /// Waits for the result.
    pub fn finish(self) -> U {
        let outcome =
            self.0.into_inner().expect("it is never locked").recv().expect("the work always answers");
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    }
}

/// What [`Workers::partition`] gives: the items of each chunk by their buckets, and where each bucket ends among them.
pub struct Buckets<U>(Vec<(Vec<U>, Vec<usize>)>);

impl<U> Buckets<U> {
    /// The items of one `bucket`, in order.
    pub fn pieces_of(&self, bucket: usize) -> impl Iterator<Item = &[U]> {
        let pieces = self
            .0
            .iter()
            .map(move |(items, ends)| &items[bucket.checked_sub(1).map_or(0, |it| ends[it])..ends[bucket]]);
        pieces.filter(|piece| !piece.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::Workers;

    proptest! {
        #[test]
        fn each_row_gets_its_updates_in_order(
            rows in prop::collection::vec(prop_oneof![Just(3), 0..70_usize], 0..300),
            threads in 1..6_usize,
        ) {
            let (workers, items) = (Workers::new(threads), Vec::from_iter(rows.into_iter().zip(0..)));
            let mut table = vec![Vec::new(); 70];
            let push = |row: &mut Vec<u32>, nth| (row.push(nth), nth).1;
            let mut results = workers.update_rows(&mut table, &Vec::from_iter(items.chunks(50).map(<[_]>::to_vec)), |&it| it, push).concat();
            for (row, got) in table.into_iter().enumerate() {
                prop_assert_eq!(got, Vec::from_iter(items.iter().filter(|it| it.0 == row).map(|it| it.1)));
            }
            results.sort_unstable();
            prop_assert_eq!(results, Vec::from_iter(0..items.len() as u32));
        }
    }
}
