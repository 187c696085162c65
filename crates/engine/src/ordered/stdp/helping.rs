//! How an idle thread takes over some of the plastic work of a block that another thread is advancing.
//!
//! A block with plastic synapses may be all of a thread's work, so stealing whole blocks cannot even out the threads. But the
//! projections onto it are independent of each other: each changes only its own synapses, and only reads the targets. So the block's
//! thread offers whole projections, as [`Task`]s. A helper hands the events back, and the block's thread files them.
//! The sums are integers, so it changes no bit who has taken which.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crossbeam_utils::Backoff;
use ranvier_model::Step;

use super::TargetHistory;
use super::task::Task;
use crate::lock::lock;
use crate::ordered::OrderedScratch;

const AT_HOME: &str = "no task is open";

/// The tasks of one block that its thread has not begun.
#[derive(Default)]
pub struct OpenTasks {
    /// Whether there are any. Only the block's thread sets it, so that thread can rely on `false`.
    has_any: AtomicBool,
    state: Mutex<Offer>,
}

#[derive(Default)]
struct Offer {
    /// The largest first.
    open: VecDeque<Task>,
    /// Their targets, and the step that those are about to take.
    targets: Option<(LentTargets, Step)>,
    /// How many helpers have taken, and those that they have finished.
    taken: usize,
    done: Vec<Task>,
    /// The time that helpers have spent, until the block counts it.
    spent: Duration,
}

/// The history of a block's targets. It is lent to the helpers while tasks are open, and is not here meanwhile.
pub(super) struct LendableTargets(Option<Box<TargetHistory>>);

type LentTargets = Arc<Box<TargetHistory>>;

impl OpenTasks {
    /// Takes the `targets` away until the tasks are [taken back](Self::take_back), and gives the block's thread its own loan of them.
    pub(super) fn offer(
        &self,
        tasks: impl Iterator<Item = Task>,
        targets: &mut LendableTargets,
        coming: Step,
    ) -> LentTargets {
        let (mut offer, lent) = (lock(&self.state), Arc::new(targets.0.take().expect(AT_HOME)));
        offer.open.extend(tasks);
        offer.targets = Some((Arc::clone(&lent), coming));
        self.has_any.store(true, Relaxed);
        lent
    }

    /// For the block's thread.
    pub(super) fn take_first(&self) -> Option<Task> {
        self.has_any().then(|| self.take(&mut lock(&self.state), VecDeque::pop_front))?
    }

    /// Waits for the helpers, and adds the tasks that they have done to the others. None may be open.
    pub(super) fn take_back(&self, lent: LentTargets, targets: &mut LendableTargets, tasks: &mut Vec<Task>) {
        lock(&self.state).targets = None;
        // A helper holds on to the targets until it has handed its task back, or has panicked.
        let backoff = Backoff::new();
        while Arc::strong_count(&lent) > 1 {
            backoff.snooze();
        }
        targets.0 = Arc::into_inner(lent);
        let mut offer = lock(&self.state);
        assert_eq!(
            std::mem::take(&mut offer.taken),
            offer.done.len(),
            "no thread of the engine has panicked"
        );
        tasks.append(&mut offer.done);
    }

    /// Whether a helper might find a task.
    #[inline]
    pub fn has_any(&self) -> bool {
        self.has_any.load(Relaxed)
    }

    /// Does the smallest task, and says whether there was one.
    pub fn help(&self, scratch: &mut OrderedScratch) -> bool {
        let mut offer = lock(&self.state);
        let Some(mut task) = self.take(&mut offer, VecDeque::pop_back) else { return false };
        offer.taken += 1;
        let (targets, coming) = offer.targets.clone().expect("open tasks have targets");
        drop(offer);
        let (began, scratch) = (Instant::now(), scratch.stdp());
        task.begin(scratch);
        let Task { projection, lists, .. } = &mut task;
        projection.transmit(&targets.before(coming), scratch, &mut |lines, buckets| {
            lists.lines.extend_from_slice(lines);
            lists.buckets.extend_from_slice(buckets);
        });
        let mut offer = lock(&self.state);
        offer.done.push(task);
        offer.spent += began.elapsed();
        true
    }

    /// The time that helpers have spent since the last call.
    pub fn take_time(&self) -> Duration {
        std::mem::take(&mut lock(&self.state).spent)
    }

    fn take(&self, offer: &mut Offer, pop: fn(&mut VecDeque<Task>) -> Option<Task>) -> Option<Task> {
        let task = pop(&mut offer.open)?;
        if offer.open.is_empty() {
            self.has_any.store(false, Relaxed);
        }
        Some(task)
    }
}

impl From<TargetHistory> for LendableTargets {
    fn from(targets: TargetHistory) -> Self {
        Self(Some(Box::new(targets)))
    }
}

impl Deref for LendableTargets {
    type Target = TargetHistory;

    #[inline]
    fn deref(&self) -> &TargetHistory {
        self.0.as_ref().expect(AT_HOME)
    }
}

impl DerefMut for LendableTargets {
    #[inline]
    fn deref_mut(&mut self) -> &mut TargetHistory {
        self.0.as_mut().expect(AT_HOME)
    }
}
