//! What the engine's threads share, and what each does in a round.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use crossbeam_utils::sync::ShardedLock;
use fearless_simd::Level;
use ranvier_model::{Network, NeuronStates, Spike, Step};

use crate::BuildError;
use crate::block::{Block, Scratch};
use crate::feed::Feed;
use crate::layout::BlockLayout;

/// A thread that has finished its own blocks takes others' if there are this many a thread.
/// Fewer make rounds so short that looking costs more than it finds.
const BLOCKS_TO_STEAL: usize = 3;

pub struct Shop {
    pub network: Arc<Network>,
    seed: u64,
    level: Level,
    pub order: ShardedLock<Order>,
    stations: Vec<CachePadded<Station>>,
    shares: Vec<CachePadded<Share>>,
    pub outputs: Vec<CachePadded<Mutex<Output>>>,
}

/// What every block is to do in a round.
pub struct Order {
    pub round: u64,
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

/// The blocks that a thread starts with. Others only ever take the last of them, so most stay in one core's cache.
struct Share {
    stations: Range<usize>,
    /// How many have been claimed in all rounds so far.
    claimed: AtomicU64,
}

impl Share {
    fn claim(&self, round: u64) -> Option<usize> {
        let len = self.stations.len() as u64;
        let claimed = self
            .claimed
            .fetch_update(Relaxed, Relaxed, |claimed| (claimed < round * len).then_some(claimed + 1));
        claimed.ok().map(|claimed| self.stations.start + (claimed % len) as usize)
    }
}

struct Station {
    layout: BlockLayout,
    block: OnceLock<Mutex<Block>>,
}

/// What a thread has made since the caller last looked.
#[derive(Default)]
pub struct Output {
    pub fired: Vec<Spike>,
    pub states: Vec<NeuronStates>,
    pub failure: Option<BuildError>,
    pub deliver: Duration,
    pub update: Duration,
}

pub fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a thread of the engine panicked")
}

impl Shop {
    pub fn new(network: Arc<Network>, seed: u64, level: Level, layouts: Vec<BlockLayout>) -> Self {
        let mut shares: Vec<Range<usize>> = Vec::new();
        for share in layouts.chunk_by(|a, b| a.thread == b.thread) {
            let start = shares.last().map_or(0, |last| last.end);
            shares.push(start..start + share.len());
        }
        shares.resize(shares.len().max(1), 0..0);
        let station = |layout| CachePadded::new(Station { layout, block: OnceLock::new() });
        Self {
            order: ShardedLock::new(Order { round: 0, task: Task::Build, feed: Feed::new(&network) }),
            network,
            seed,
            level,
            stations: layouts.into_iter().map(station).collect(),
            outputs: shares.iter().map(|_| CachePadded::default()).collect(),
            shares: shares.into_iter().map(|stations| Share { stations, claimed: 0.into() }.into()).collect(),
        }
    }

    /// In the order of their neurons.
    pub fn blocks(&self) -> impl Iterator<Item = MutexGuard<'_, Block>> {
        self.stations.iter().filter_map(|station| station.block.get()).map(locked)
    }

    /// One thread's part in the round that has been ordered.
    pub fn work(&self, thread: usize, scratch: &mut Scratch) {
        let order = self.order.read().expect("the engine's caller panicked");
        let mut output = locked(&self.outputs[thread]);
        let threads = self.shares.len();
        let steal = self.stations.len() >= BLOCKS_TO_STEAL * threads || matches!(order.task, Task::Build);
        for offset in 0..if steal { threads } else { 1 } {
            let share = &self.shares[(thread + offset) % threads];
            while let Some(at) = share.claim(order.round) {
                self.serve(&self.stations[at], &order, scratch, &mut output);
            }
        }
    }

    fn serve(&self, station: &Station, order: &Order, scratch: &mut Scratch, output: &mut Output) {
        match (order.task, station.block.get().map(locked)) {
            (Task::Advance { now, until }, Some(mut block)) => {
                let begun = Instant::now();
                block.deliver(&order.feed, now, scratch);
                let delivered = Instant::now();
                (now..until).for_each(|step| block.step(step + 1, scratch, &mut output.fired));
                output.deliver += delivered - begun;
                output.update += delivered.elapsed();
            }
            (Task::Save, Some(block)) => output.states.push(block.save()),
            _ => match Block::build(self.level, &self.network, self.seed, &station.layout) {
                Ok(block) => drop(station.block.set(Mutex::new(block))),
                Err(failure) => output.failure = Some(failure),
            },
        }
    }
}
