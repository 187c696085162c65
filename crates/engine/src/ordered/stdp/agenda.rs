//! The projections onto a block that have spikes to take before a step.
//!
//! The block's thread begins with the largest. Meanwhile idle threads may [help](super::helping) with the smallest.

use std::cmp::Reverse;

use ranvier_model::Step;

use super::StdpInput;
use super::helping::OpenTasks;
use super::presynaptic::PresynapticSpike;
use super::projection::{PlasticProjection, StdpScratch};
use super::task::{Task, TaskLists};
use crate::ordered::pending::PendingEvents;

/// The part of a thread's working space that holds the agenda of the block that it is advancing.
#[derive(Default)]
pub struct Agenda {
    /// The spikes of each projection that has any, by its number among those of the block's input.
    due: Vec<(usize, TaskLists)>,
    tasks: Vec<Task>,
    spare: Vec<TaskLists>,
}

impl Agenda {
    /// Adds the projection with this `number`, if `find` gives it any spikes, with their notes. The numbers must ascend.
    pub fn add(&mut self, number: usize, find: impl FnOnce(&mut Vec<PresynapticSpike>, &mut Vec<f64>)) {
        let mut lists = self.spare.pop().unwrap_or_default();
        find(&mut lists.spikes, &mut lists.notes);
        if lists.spikes.is_empty() { self.spare.push(lists) } else { self.due.push((number, lists)) }
    }
}

impl StdpInput {
    /// Takes the spikes on the agenda through their synapses, before the `coming` step. Others can help with the `open` tasks.
    pub(super) fn work_through_agenda(
        &mut self,
        coming: Step,
        open: &OpenTasks,
        agenda: &mut Agenda,
        scratch: &mut StdpScratch,
    ) {
        if agenda.due.is_empty() {
            return;
        }
        let mut tasks = std::mem::take(&mut agenda.tasks);
        let due = agenda.due.drain(..).rev();
        tasks.extend(due.map(|(number, lists)| Task {
            number,
            projection: self.projections.remove(number),
            lists,
        }));
        tasks.sort_unstable_by_key(|it| {
            Reverse((it.projection.mean_row * it.lists.spikes.len() as f64) as u64)
        });
        // The block's thread keeps the two largest.
        let lent = (tasks.len() > 2).then(|| open.offer(tasks.drain(2..), &mut self.targets, coming));
        let targets = lent.as_ref().map_or_else(|| self.targets.before(coming), |lent| lent.before(coming));
        let mut nth = 0;
        while nth < tasks.len() {
            tasks[nth].begin(scratch);
            let projection = &mut tasks[nth].projection;
            let mut file = filing(&mut self.pending, projection);
            projection.transmit(&targets, scratch, &mut file);
            tasks.extend(open.take_first());
            nth += 1;
        }

        if let Some(lent) = lent {
            open.take_back(lent, &mut self.targets, &mut tasks);
        }
        tasks.sort_unstable_by_key(|task| task.number);
        for Task { number, projection, mut lists } in tasks.drain(..) {
            filing(&mut self.pending, &projection)(&lists.lines, &mut lists.buckets);
            lists.lines.clear();
            lists.buckets.clear();
            self.projections.insert(number, projection);
            agenda.spare.push(lists);
        }
        agenda.tasks = tasks;
    }
}

/// What puts the events of a `projection` into the right one of some `queues`.
fn filing<'a>(
    queues: &'a mut [PendingEvents],
    projection: &PlasticProjection,
) -> impl FnMut(&[i64], &mut [u32]) + use<'a> {
    let pending = queues.iter_mut().find(|it| projection.feeds(it)).expect("each receptor has a queue");
    let has_one_delay = projection.synapses.longest_delay == projection.synapses.table.least_delay;
    let level = projection.synapses.level;
    move |lines, buckets| {
        if has_one_delay { pending.push_sorted(level, lines, buckets) } else { pending.push(lines, buckets) }
    }
}
