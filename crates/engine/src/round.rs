//! What the engine's threads share, and what they do to a block in a round.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use crossbeam_utils::sync::{ShardedLock, ShardedLockWriteGuard};
use fearless_simd::Level;
use ranvier_model::{Network, NeuronStates, Spike, Step};

use crate::BuildError;
use crate::block::{Block, Scratch};
use crate::feed::Feed;
use crate::layout::BlockLayout;

const POISONED: &str = "a thread of the engine panicked";

pub struct Shared {
    pub network: Arc<Network>,
    seed: u64,
    level: Level,
    layouts: Vec<BlockLayout>,
    order: ShardedLock<Order>,
    stations: Vec<CachePadded<Mutex<Station>>>,
}

/// What every block is to do in a round.
pub struct Order {
    pub task: Task,
    pub feed: Feed,
}

#[derive(Clone, Copy)]
pub enum Task {
    Build,
    /// Deliver the feed, then take the steps after `now` up to `until`.
    Advance {
        now: Step,
        until: Step,
    },
    Save,
}

/// A block, and what it has made since the caller last looked.
#[derive(Default)]
pub struct Station {
    pub fired: Vec<Spike>,
    pub block: Option<Box<Block>>,
    pub states: Option<NeuronStates>,
    pub failure: Option<Box<BuildError>>,
    pub deliver: Duration,
    pub update: Duration,
}

impl Shared {
    pub fn new(network: Arc<Network>, seed: u64, level: Level, layouts: Vec<BlockLayout>) -> Self {
        let order = ShardedLock::new(Order { task: Task::Build, feed: Feed::new(&network) });
        Self {
            network,
            seed,
            level,
            order,
            stations: layouts.iter().map(|_| CachePadded::default()).collect(),
            layouts,
        }
    }

    /// For the caller, between rounds.
    pub fn order(&self) -> ShardedLockWriteGuard<'_, Order> {
        self.order.write().expect(POISONED)
    }

    pub fn station(&self, at: usize) -> MutexGuard<'_, Station> {
        self.stations[at].lock().expect(POISONED)
    }

    pub fn stations(&self) -> impl Iterator<Item = MutexGuard<'_, Station>> {
        (0..self.stations.len()).map(|at| self.station(at))
    }

    /// Has one block do what is ordered.
    pub fn serve(&self, at: usize, scratch: &mut Scratch) {
        let (order, station) = (self.order.read().expect(POISONED), &mut *self.station(at));
        match (order.task, &mut station.block) {
            (Task::Advance { now, until }, Some(block)) => {
                let begun = Instant::now();
                block.deliver(&order.feed, now, scratch);
                let delivered = Instant::now();
                (now..until).for_each(|step| block.step(step + 1, scratch, &mut station.fired));
                station.deliver += delivered - begun;
                station.update += delivered.elapsed();
            }
            (Task::Save, Some(block)) => station.states = Some(block.save()),
            _ => match Block::build(self.level, &self.network, self.seed, &self.layouts[at]) {
                Ok(block) => station.block = Some(Box::new(block)),
                Err(failure) => station.failure = Some(Box::new(failure)),
            },
        }
    }
}
