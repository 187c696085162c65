//! Spikes and samples in order of step and neuron, from committed windows only.

mod merge;

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ranvier_model::{NeuronId, Step};

use self::merge::Merge;
use crate::layout::SPIKES;
use crate::part::{Event, Selection};
use crate::store::CALLS_IN_FLIGHT;
use crate::{Commit, History, Result, Store, StoreError};

/// A batch ends with the first step that takes it past this many events.
const BATCH_EVENTS: usize = 1 << 16;

/// Small windows are fetched together, to hide the store's latency, up to so many bytes or parts.
const BYTES_AHEAD: u64 = 16 << 20;
const PARTS_AHEAD: usize = CALLS_IN_FLIGHT;

const POLL: Duration = Duration::from_millis(50);

/// A waiting follower lists the log this rarely, lest it wait for ever before a run of lost records.
const POLLS_A_LISTING: u32 = 100;

/// What to read. The default is all that is committed now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    /// The stamps of the events.
    pub steps: RangeInclusive<Step>,
    /// Whose events, such as [`Roster::neurons`](crate::Roster::neurons) of some populations. `None` is all.
    pub neurons: Option<Vec<Range<NeuronId>>>,
    /// Whether to wait for new windows, until the run has reached the end that its latest epoch set.
    pub follow: bool,
}

impl Default for Query {
    fn default() -> Self {
        Self { steps: 0..=Step::MAX, neurons: None, follow: false }
    }
}

/// The events of some whole steps of one window.
#[derive(Clone, Debug, PartialEq)]
pub struct Batch<E> {
    /// In order, and perhaps none.
    pub events: Vec<E>,
    /// All events up to and including this step have now been given.
    pub through: Step,
}

/// A stream of [`Spike`](ranvier_model::Spike)s or [`Sample`](ranvier_model::Sample)s.
///
/// It holds the wanted sections of a large window, or a few small ones, still encoded. A call that fails
/// or is dropped gives nothing and loses nothing, so it can be made again.
pub struct Reader<E> {
    store: Store,
    history: Arc<History>,
    selection: Selection,
    follow: bool,
    through: Step,
    last: Step,
    windows: VecDeque<Merge<E>>,
}

impl Store {
    /// Reads the windows in `history`, and later ones if the query follows.
    pub fn read<E: Event>(&self, history: impl Into<Arc<History>>, query: &Query) -> Reader<E> {
        let history = history.into();
        Reader {
            store: self.clone(),
            selection: match &query.neurons {
                Some(neurons) => Selection::new(&[E::KIND], neurons),
                None => Selection::all(&[E::KIND]),
            },
            follow: query.follow,
            through: query.steps.start().saturating_sub(1).max(history.genesis().start()),
            last: *query.steps.end(),
            windows: VecDeque::new(),
            history,
        }
    }

    /// Reads the log, after waiting for a run to be founded if there is none.
    pub async fn await_history(&self) -> Result<History> {
        loop {
            match self.history().await? {
                Some(history) => return Ok(history),
                None => tokio::time::sleep(POLL).await,
            }
        }
    }
}

impl<E: Event> Reader<E> {
    /// The log, as far as this reader has seen it.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// The next events, about 65,000 at most unless one step has more. `None` at the end.
    pub async fn next_batch(&mut self) -> Result<Option<Batch<E>>> {
        while self.windows.is_empty() {
            if self.through >= self.last || !self.await_commit().await? {
                return Ok(None);
            }
            self.fetch().await?;
        }
        let window = &mut self.windows[0];
        let batch = window.take(self.through, BATCH_EVENTS, &self.selection);
        let (end, batch) = (window.end, batch.inspect_err(|_| self.windows.clear())?);
        self.through = batch.through;
        if batch.through == end {
            self.windows.pop_front();
        }
        Ok(Some(batch))
    }

    /// All that is left, in memory.
    pub async fn to_end(&mut self) -> Result<Vec<E>> {
        let mut events = Vec::new();
        while let Some(batch) = self.next_batch().await? {
            events.extend(batch.events);
        }
        Ok(events)
    }

    /// Whether there is a committed step that we have not given.
    async fn await_commit(&mut self) -> Result<bool> {
        let mut polls = 0u32;
        while self.follow && self.history.committed() <= self.through {
            if self.store.refresh(Arc::make_mut(&mut self.history)).await? {
                continue;
            }
            if self.history.is_finished() {
                break;
            }
            polls += 1;
            if polls.is_multiple_of(POLLS_A_LISTING) {
                self.store
                    .read_through(Arc::make_mut(&mut self.history), self.store.listed_records().await?)
                    .await?;
            }
            tokio::time::sleep(POLL).await;
        }
        Ok(self.history.committed() > self.through)
    }

    /// Queues at least one window, unless the first has been repaired meanwhile.
    async fn fetch(&mut self) -> Result<()> {
        let commits = self.history.commits();
        let rest = &commits[commits.partition_point(|commit| commit.end() <= self.through)..];
        let (mut bytes, mut parts) = (0, 0);
        let near = rest.iter().take_while(|commit| {
            let fits = bytes < BYTES_AHEAD && parts < PARTS_AHEAD;
            parts += commit.spikes.shares.len();
            bytes += commit.spikes.bytes();
            fits && commit.start < self.last
        });
        let fetches: Vec<_> = near.map(|commit| self.fetch_window(commit)).collect();
        let named = rest[0].spikes.clone();
        for window in join_all(fetches).await {
            match window {
                Ok(window) => self.windows.push_back(window),
                // What comes before the trouble is good. We meet it again in its turn.
                Err(_) if !self.windows.is_empty() => break,
                Err(error @ StoreError::DamagedPart { .. }) => {
                    self.store.refresh(Arc::make_mut(&mut self.history)).await?;
                    let same = self.history.commit_ending(named.end).is_some_and(|now| now.spikes == named);
                    return if same { Err(error) } else { Ok(()) };
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn fetch_window(&self, commit: &Commit) -> Result<Merge<E>> {
        let parts = self.store.read_parts(SPIKES, &commit.spikes, &self.selection).await?;
        Merge::new(parts, commit.end().min(self.last))
    }
}
