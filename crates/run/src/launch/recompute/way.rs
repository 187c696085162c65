//! The way to a state that was not kept. What is saved on it outlasts the launch, and is shared by all that are at work.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use ranvier_engine::{Config, footprint};
use ranvier_model::{Digest, Network, NeuronId, Step};
use ranvier_store::{
    Activity, Author, Commit, IndexedLog, PART_BYTES, Parts, Piece, RunId, Share, ShareBuilder, Store,
    StoreError, Waypoint,
};

use super::RecomputeLimits;
use crate::{Error, LayoutRequest, PartialReplay, Replay, ReplayRequest, ReplaySubject, host};

/// The least time between two saves.
const SAVE_EVERY: Duration = Duration::from_secs(2);
/// The next save waits for so many times as long as the last has taken.
const TIME_OVER_SAVING: u32 = 20;
/// A network that needs more lots would take this machine too long.
const MOST_LOTS: u32 = 256;

/// Leads through the `history` of an `old` run to a `step`, for a new run in the `store`.
pub struct Way {
    pub store: Store,
    pub old: Store,
    pub history: IndexedLog,
    pub step: Step,
    /// The window that has the step.
    pub last_window: Commit,
    /// A state at the end of an earlier window, in a store of its own.
    pub earlier: Option<(Store, Parts)>,
    pub limits: RecomputeLimits,
    /// What its waypoints are [of](Waypoint::of).
    of: (RunId, Digest),
    /// Those that this launch saves belong to this draft, and have its number as their author.
    draft: u64,
}

impl Way {
    pub async fn new(
        store: Store,
        old: Store,
        step: Step,
        earlier: Option<(Store, Parts)>,
        limits: RecomputeLimits,
    ) -> Result<Self, Error> {
        let history = old.indexed_log().await?;
        let of = (history.run(), old.fingerprint(&history, step).await?);
        let earlier = earlier.filter(|(_, state)| history.ends_window(state.end));
        let last = history.window_after(step.saturating_sub(1)).expect("the step is committed");
        let last_window = old.commit_of(&history, last).await?;
        Ok(Self { store, old, history, step, last_window, earlier, limits, of, draft: random()? })
    }

    /// The waypoints of all neurons before that window. The last is the best.
    pub async fn whole_waypoints(&self) -> Result<Vec<Waypoint>, Error> {
        let (mut found, all) =
            (self.store.waypoints(self.of).await?, 0..self.history.header().neuron_count());
        found.retain(|it| {
            it.neurons == all && it.state.end < self.step && self.history.ends_window(it.state.end)
        });
        found.sort_by_key(|it| (it.state.end, it.draft));
        Ok(found)
    }

    /// A replay that stands at the latest of the waypoints, the `earlier` state and the old run's state of the step `start`.
    pub async fn replay(&self, layout: &LayoutRequest, start: Step) -> Result<Replay, Error> {
        let open = |start, state| Replay::within(layout, &self.old, &self.history, start, state);
        let earlier = self.earlier.as_ref().filter(|(_, state)| state.end > start);
        let best = earlier.map_or(start, |(_, state)| state.end);
        while let Some(waypoint) = self.whole_waypoints().await?.pop().filter(|it| it.state.end > best) {
            match open(waypoint.state.end, Some((&self.store, waypoint.state.clone()))).await {
                // Another launch may have passed it meanwhile.
                Err(Error::Store(_)) => self.store.delete_waypoint(&waypoint).await?,
                opened => return opened,
            }
        }
        if let Some((store, state)) = earlier {
            match open(state.end, Some((store, state.clone()))).await {
                // That store may be gone.
                Err(Error::Store(_)) => {}
                opened => return opened,
            }
        }
        open(start, None).await
    }

    /// Saves the state of a `replay` that has just ended a `window` of the old run, if that is `due`.
    pub async fn pass(
        &self,
        window: Range<Step>,
        replay: &mut Replay,
        due: &mut Instant,
    ) -> Result<(), Error> {
        let ends_own_window = |steps| window.start / steps < window.end / steps;
        if !self.limits.window_steps.is_some_and(ends_own_window) && Instant::now() < *due {
            return Ok(());
        }
        let began = Instant::now();
        if self.whole_waypoints().await?.last().is_none_or(|best| best.state.end < window.end) {
            let all = 0..self.history.header().neuron_count();
            self.store.add_waypoint(&self.write(all.clone(), replay.state_of(all)).await?).await?;
            for passed in self.whole_waypoints().await?.iter().rev().skip(1) {
                self.store.delete_waypoint(passed).await?;
            }
        }
        *due = next_save(began.elapsed());
        Ok(())
    }

    /// The state at the step, of a `network` that does not fit into memory. Each lot of its neurons is computed from the
    /// committed spikes of the others. Launches take the lots in different orders, and so share the work.
    pub async fn lots(&self, network: &Network) -> Result<Vec<Waypoint>, Error> {
        let (mut left, mut done) = (self.split(network)?, Vec::new());
        loop {
            for waypoint in self.store.waypoints(self.of).await? {
                if waypoint.state.end == self.step && left.contains(&waypoint.neurons) {
                    left.retain(|lot| *lot != waypoint.neurons);
                    done.push(waypoint);
                }
            }
            if left.is_empty() {
                let window = &self.last_window;
                let digest = done.iter().flat_map(|lot| lot.digests).sum();
                let activity = Activity { digest, ..window.activity.clone() };
                window.check_recomputed(window.end(), &activity).map_err(StoreError::from)?;
                done.sort_by_key(|it| it.neurons.start);
                return Ok(done);
            }
            done.push(self.lot(left.swap_remove(random()? as usize % left.len())).await?);
        }
    }

    /// Copies those into a `share` of the new `run`. One that is damaged is left to the next launch.
    pub async fn gather(&self, lots: &[Waypoint], run: RunId, share: &mut Share) -> Result<(), Error> {
        for lot in lots {
            let copied = self.store.copy_state(&lot.state, run, share).await;
            if let Err(StoreError::DamagedPart { .. }) = copied {
                self.store.delete_waypoint(lot).await?;
            }
            copied?;
        }
        Ok(())
    }

    /// The fewest lots of which each takes half the memory at most.
    fn split(&self, network: &Network) -> Result<Vec<Range<NeuronId>>, Error> {
        let (neurons, layout) = (network.neuron_count(), &self.limits.layout);
        let memory_bytes = layout.memory_bytes.unwrap_or_else(host::memory_bytes) / 2;
        let threads = layout.threads.unwrap_or_else(host::cores) as usize;
        let config = Config { threads, memory_bytes, ..Config::default() };
        let fits = |lot: &Range<NeuronId>| {
            let parts = network
                .populations
                .iter()
                .map(|it| it.neurons.start.max(lot.start)..it.neurons.end.min(lot.end));
            let parts = Vec::from_iter(parts.filter(|part| !part.is_empty()));
            footprint(network, &parts, &config).drawn_bytes <= memory_bytes
        };
        let lots = |halvings: u32| {
            let size = neurons.div_ceil(1 << halvings);
            Vec::from_iter(
                (0..neurons)
                    .step_by(size as usize)
                    .map(|first| first..first.saturating_add(size).min(neurons)),
            )
        };
        (1..=MOST_LOTS.ilog2()).map(lots).find(|lots| lots.iter().all(fits)).ok_or_else(|| {
            Error::Refused(format!("not even a {MOST_LOTS}th of the network fits into half of its memory"))
        })
    }

    async fn lot(&self, neurons: Range<NeuronId>) -> Result<Waypoint, Error> {
        let (window, steps) = (&self.last_window, self.step - 1..self.step);
        let request = ReplayRequest {
            neurons: vec![neurons.clone()],
            subject: ReplaySubject::Nothing,
            steps,
            interval_ms: None,
        };
        let mut replay =
            PartialReplay::within(&self.limits.layout, &self.old, &self.history, request).await?;
        let digest_through = async |replay: &mut PartialReplay, end| {
            let mut digest = Digest::default();
            replay.end_at(end);
            while let Some(replayed) = replay.next().await? {
                let own =
                    replayed.fired.iter().filter(|it| it.step > window.start && neurons.contains(&it.neuron));
                digest = digest + Digest::of_spikes(own);
            }
            Ok::<_, Error>(digest)
        };
        let before = digest_through(&mut replay, self.step).await?;
        let mut waypoint = self.write(neurons.clone(), replay.state_of(neurons.clone())).await?;
        waypoint.digests = [before, digest_through(&mut replay, window.end()).await?];
        self.store.add_waypoint(&waypoint).await?;
        Ok(waypoint)
    }

    async fn write(
        &self,
        neurons: Range<NeuronId>,
        state: impl Iterator<Item = Piece>,
    ) -> Result<Waypoint, Error> {
        let (draft, author) = (RunId::new(self.draft), Author::Fork(self.draft));
        self.store.announce_draft(draft).await?;
        let Share { end, state, .. } = self
            .store
            .save(ShareBuilder::new(draft, author, neurons.start as usize, 0, PART_BYTES), state)
            .await?;
        Ok(Waypoint {
            draft,
            of: self.of,
            neurons,
            state: Parts { author, end, shares: vec![state] },
            digests: Default::default(),
        })
    }
}

/// When a save is due, if the last has `taken` so long.
pub fn next_save(taken: Duration) -> Instant {
    Instant::now() + SAVE_EVERY.max(TIME_OVER_SAVING * taken)
}

pub fn random() -> io::Result<u64> {
    Ok(getrandom::u64()?)
}
