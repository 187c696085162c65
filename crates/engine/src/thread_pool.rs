//! Threads for the work between steps: building, storing, saving and loading.
//!
//! They are kept, since starting 32 takes several milliseconds, and a short run would do that dozens of times.

use std::sync::{Arc, Mutex};

use crate::lock::lock;

/// It starts its threads when they are first needed.
#[derive(Default)]
pub struct ThreadPool(Mutex<Option<Arc<rayon::ThreadPool>>>);

/// So many threads of a pool, with the caller's.
#[derive(Clone, Copy)]
pub struct Threads<'a> {
    pub pool: &'a ThreadPool,
    pub count: usize,
}

impl ThreadPool {
    pub fn threads(&self, count: usize) -> Threads<'_> {
        Threads { pool: self, count: count.max(1) }
    }

    /// Does `work` for each of some `tasks`, on so many `threads` with the caller's, or on that alone if no others can be
    /// started. The tasks are begun in order, and the results are in order.
    ///
    /// A task that waits for any pool takes other tasks meanwhile, so it must hold no lock then that one of those needs.
    pub fn map<T: Send, U: Send>(
        &self,
        threads: usize,
        tasks: Vec<T>,
        work: impl Fn(T) -> U + Sync,
    ) -> Vec<U> {
        let busy = threads.min(tasks.len());
        let Some(pool) = (busy > 1).then(|| self.with_at_least(threads - 1)).flatten() else {
            return tasks.into_iter().map(work).collect();
        };
        let mut results = Vec::from_iter(tasks.iter().map(|_| None));
        let queue = Mutex::new(tasks.into_iter().zip(&mut results));
        let take_tasks = || {
            std::iter::from_fn(|| lock(&queue).next()).for_each(|(task, result)| *result = Some(work(task)))
        };
        pool.in_place_scope(|scope| {
            (1..busy).for_each(|_| scope.spawn(|_| take_tasks()));
            take_tasks();
        });
        drop(queue);
        results.into_iter().flatten().collect()
    }

    fn with_at_least(&self, threads: usize) -> Option<Arc<rayon::ThreadPool>> {
        let mut pool = lock(&self.0);
        if pool.as_ref().is_none_or(|pool| pool.current_num_threads() < threads)
            && let Ok(larger) =
                rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "build".into()).build()
        {
            *pool = Some(larger.into());
        }
        pool.clone()
    }
}
