//! Spikes and samples in order of step and neuron, from committed windows only.

mod merge;
mod spread;
mod window_output;

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ranvier_model::{NeuronId, Sample, Step};

use self::merge::{BYTES_AHEAD, Merge};
pub use self::merge::{Batch, Pieces};
pub use self::spread::SpikeSpread;
pub use self::window_output::WindowOutput;
use crate::backend::CALLS_IN_FLIGHT;
use crate::log::CommitCursor;
use crate::part::{RecordedEvent, SectionFilter, SectionKind};
use crate::workers::Begun;
use crate::{LogSummary, Parts, Result, Store, StoreError, Workers};

/// The most events in a batch of a reader with so many `threads`, roughly. Each batch wakes all threads several times and waits for
/// the last, which takes longer the more they are. So each thread's share grows with their number: see `journal/reading-on-all-cores.md`.
fn batch_events(threads: usize) -> usize {
    threads * (threads << 14).clamp(1 << 16, 1 << 19)
}

/// Small windows are fetched together, to hide the store's latency, up to so many parts.
const PARTS_AHEAD: usize = CALLS_IN_FLIGHT;

const POLL: Duration = Duration::from_millis(50);

/// A reader that waits for new windows lists the log once in so many polls. Otherwise it would wait for ever at a gap
/// of several lost records.
const POLLS_A_LISTING: u32 = 100;

/// What to read. The default is all that is committed now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    /// The steps whose events are wanted.
    pub steps: RangeInclusive<Step>,
    /// The neurons whose events are wanted, or `None` for all.
    pub neurons: Option<Vec<Range<NeuronId>>>,
    /// Whether to wait for new windows, until the run has reached the end that its latest epoch set.
    pub follow: bool,
}

impl Default for Query {
    fn default() -> Self {
        Self { steps: 0..=Step::MAX, neurons: None, follow: false }
    }
}

impl Query {
    /// About how many spikes it selects, if all neurons fire alike and all the time.
    fn spikes_in(&self, log: &LogSummary) -> u64 {
        let (start, all_neurons) = (log.header().start(), log.header().neuron_count() as usize);
        let neurons =
            self.neurons.as_ref().map_or(all_neurons, |it| it.iter().map(|range| range.len()).sum());
        let share = |part: usize, whole: usize| (part as f64 / whole.max(1) as f64).min(1.0);
        let share = share(self.steps_in(log), (start..log.committed()).len()) * share(neurons, all_neurons);
        (log.totals().spikes() as f64 * share) as u64
    }

    /// About how many spikes would take as long to read as the samples in its steps. The log does not count samples, so this goes
    /// by the bytes of the last window that its spikes do not explain.
    fn work_of_samples_in(&self, log: &LogSummary) -> u64 {
        const BYTES_A_SPIKE: u64 = 2;
        let Some(last) = log.last_commit() else { return 0 };
        let in_window = (last.spikes.bytes() / BYTES_A_SPIKE).saturating_sub(last.activity.spikes());
        (in_window as f64 * self.steps_in(log) as f64 / f64::from(last.end() - last.start)) as u64
    }

    /// How many committed steps it selects.
    fn steps_in(&self, log: &LogSummary) -> usize {
        ((*self.steps.start()).max(log.header().start())..log.committed().min(*self.steps.end())).len()
    }
}

/// A stream of [`Spike`](ranvier_model::Spike)s or [`Sample`]s.
///
/// It holds the wanted sections of a few parts, still encoded, however long the windows are. A call that fails
/// or is dropped gives nothing and loses nothing, so it can be made again.
pub struct Reader<E> {
    store: Store,
    log: LogSummary,
    filter: Arc<SectionFilter>,
    follow: bool,
    through: Step,
    last: Step,
    /// The spikes parts of the windows after those in `windows`, as far as their commits have been read.
    upcoming: VecDeque<Parts>,
    /// Where the commits after those are.
    cursor: CommitCursor,
    windows: VecDeque<Merge<E>>,
    /// The window before those, while its next batch is being decoded.
    decoding: Option<Decoding<E>>,
    workers: Workers,
}

type Decoding<E> = Begun<(Merge<E>, Result<Pieces<E>>)>;

impl Store {
    /// Reads the windows in `log`, and later ones if the query follows.
    pub fn read<E: RecordedEvent>(&self, log: impl Into<LogSummary>, query: &Query) -> Reader<E> {
        let log = log.into();
        let through = query.steps.start().saturating_sub(1).max(log.header().start());
        Reader {
            workers: Workers::for_events(match E::KIND {
                SectionKind::Spikes => query.spikes_in(&log),
                _ => query.work_of_samples_in(&log),
            }),
            store: self.clone(),
            filter: Arc::new(match &query.neurons {
                Some(neurons) => SectionFilter::new(&[E::KIND], neurons),
                None => SectionFilter::all(&[E::KIND]),
            }),
            follow: query.follow,
            through,
            last: *query.steps.end(),
            windows: VecDeque::new(),
            decoding: None,
            upcoming: VecDeque::new(),
            cursor: CommitCursor::new(&log, through..*query.steps.end()),
            log,
        }
    }

    /// Reads the log, after waiting for a run to begin if none has.
    pub async fn await_summary(&self) -> Result<LogSummary> {
        loop {
            match self.summary().await {
                Ok(Some(log)) if log.records() > 1 => return Ok(log),
                Ok(_) | Err(StoreError::RunGone(_)) => tokio::time::sleep(POLL).await,
                Err(error) => return Err(error),
            }
        }
    }
}

impl Reader<Sample> {
    /// Makes a reader that has not yet been used give the partial sums of one of the
    /// [`signal_kinds`](ranvier_model::Network::signal_kinds).
    pub fn of_signal(mut self, name: &str, bin_steps: Step) -> Self {
        self.filter =
            SectionFilter::new(&[SectionKind::of_signal(name, bin_steps)], self.filter.neurons()).into();
        self
    }

    /// Makes a reader that has not yet been used give the samples of another variable than `V_m`. That has one of the
    /// [`sample_names`](ranvier_model::Network::sample_names). Earlier formats know it by its `number` among them.
    pub fn of_variable(mut self, name: &str, number: usize) -> Self {
        let kinds = [SectionKind::samples_of(name), crate::old::samples_of(number)];
        self.filter = SectionFilter::new(&kinds, self.filter.neurons()).into();
        self
    }
}

impl<E: RecordedEvent> Reader<E> {
    /// The log, as far as this reader has seen it.
    pub fn log(&self) -> &LogSummary {
        &self.log
    }

    /// The threads that decode its events. The caller may use them too.
    pub fn workers(&self) -> &Workers {
        &self.workers
    }

    /// Has it decode on these threads, and not on as many as it would choose.
    pub fn with_workers(self, workers: Workers) -> Self {
        Self { workers, ..self }
    }

    /// Saves a reader that has not yet been used from searching the log. The `windows` are consecutive ones of any span.
    pub fn with_windows(mut self, windows: &[WindowOutput]) -> Self {
        let later = &windows[windows.partition_point(|window| window.spikes.end <= self.through)..];
        if later.first().is_some_and(|first| first.start <= self.through) {
            let wanted = later.iter().take_while(|window| window.start < self.last);
            self.upcoming = wanted.map(|window| window.spikes.clone()).collect();
            let known = self.upcoming.back().map_or(self.through, |parts| parts.end);
            self.cursor = CommitCursor::new(&self.log, known..self.last);
        }
        self
    }

    /// The next events, at most about 65,000 to 500,000 for each of its threads, unless one step has more. `None` at the end.
    pub async fn next_batch(&mut self) -> Result<Option<Batch<E>>> {
        let joined = |Pieces { events, through }: Pieces<E>| Batch { events: events.concat(), through };
        Ok(self.next_pieces().await?.map(joined))
    }

    /// The same, for a caller that goes on with the reader's [threads](Self::workers). It spares one thread a copy of all.
    pub async fn next_pieces(&mut self) -> Result<Option<Pieces<E>>> {
        if self.decoding.is_none() && !self.fetch_for_a_batch().await? {
            return Ok(None);
        }
        let (window, batch) = self.decoding.take().unwrap_or_else(|| self.begin_batch()).finish();
        let batch = batch.inspect_err(|_| self.rewind())?;
        self.through = batch.through;
        if batch.through < window.end {
            self.windows.push_front(window);
        }
        // Threads that the caller leaves idle, as while it writes or waits for the slowest, decode the next batch.
        if self.workers.count() > 1
            && self.windows.front().is_some_and(|window| !window.needs_parts(self.through))
        {
            self.decoding = Some(self.begin_batch());
        }
        Ok(Some(batch))
    }

    /// Fetches until the first window has all parts that its next step needs. Says whether there is such a step.
    async fn fetch_for_a_batch(&mut self) -> Result<bool> {
        while self.windows.front().is_none_or(|window| window.needs_parts(self.through)) {
            if let Some(window) = self.windows.front_mut() {
                if let Err(error) = window.fetch(&self.store, self.through, &self.filter).await {
                    let parts = window.parts.clone();
                    self.unless_repaired(&parts, error).await?;
                }
            } else if self.through < self.last && self.await_commit().await? {
                self.fetch().await?;
            } else {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Takes the first window away, and has its next batch decoded.
    fn begin_batch(&mut self) -> Decoding<E> {
        let mut window = self.windows.pop_front().expect("a window has been fetched");
        let (after, filter, workers) = (self.through, self.filter.clone(), self.workers.clone());
        self.workers.begin(move || {
            let batch = window.take(after, batch_events(workers.count()), &filter, &workers);
            (window, batch)
        })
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
        while self.follow && self.log.committed() <= self.through {
            if self.store.refresh(&mut self.log).await? {
                continue;
            }
            if self.log.is_finished() {
                break;
            }
            self.store.confirm_is_current(self.log.run()).await?;
            polls += 1;
            if polls.is_multiple_of(POLLS_A_LISTING) {
                let listed = self.store.listed_records(self.log.run(), self.log.records()).await?;
                self.store.read_through(&mut self.log, listed).await?;
                // An older backup would never get the next record.
                self.store.confirm_bookmark(self.log.run(), self.log.bookmark()).await?;
            }
            tokio::time::sleep(POLL).await;
        }
        Ok(self.log.committed() > self.through)
    }

    /// Queues at least one window, unless the first has been repaired meanwhile.
    async fn fetch(&mut self) -> Result<()> {
        if self.upcoming.is_empty() {
            let commits = self.store.next_commits(&self.log, &mut self.cursor).await?;
            self.upcoming.extend(commits.into_iter().map(|commit| commit.spikes));
        }
        let (mut bytes, mut parts, mut start) = (0, 0, self.through);
        let near = self.upcoming.iter().take_while(|window| {
            let is_wanted = bytes < BYTES_AHEAD && parts < PARTS_AHEAD && start < self.last;
            (bytes, parts, start) = (bytes + window.bytes(), parts + window.shares.len(), window.end);
            is_wanted
        });
        let fetches: Vec<_> = near.map(|window| self.fetch_window(window)).collect();
        for window in join_all(fetches).await {
            match window {
                Ok(window) => {
                    self.windows.push_back(window);
                    self.upcoming.pop_front();
                }
                // The windows before the failed one are sound, so give those first. The failed one is tried again in
                // its turn.
                Err(_) if !self.windows.is_empty() => break,
                Err(error) => return self.unless_repaired(&self.upcoming[0].clone(), error).await,
            }
        }
        Ok(())
    }

    async fn fetch_window(&self, parts: &Parts) -> Result<Merge<E>> {
        let mut window = Merge::new(parts, self.through, self.last, &self.filter);
        window.fetch(&self.store, self.through, &self.filter).await?;
        Ok(window)
    }

    /// Damage to the next window's `parts` is no error if the log has replaced them meanwhile.
    async fn unless_repaired(&mut self, parts: &Parts, error: StoreError) -> Result<()> {
        if !matches!(error, StoreError::DamagedPart { .. }) {
            return Err(error);
        }
        self.store.refresh(&mut self.log).await?;
        self.rewind();
        let now = self.store.commits(&self.log, self.through..self.through + 1).await?;
        match now.iter().any(|commit| commit.spikes == *parts) {
            true => Err(self.store.unless_gone(self.log.run(), error).await),
            false => Ok(()),
        }
    }

    /// Forgets all that was read ahead.
    fn rewind(&mut self) {
        self.windows.clear();
        self.upcoming.clear();
        self.cursor = CommitCursor::new(&self.log, self.through..self.last);
    }
}
