//! A run's spikes by population through a step at which no commit ends, for a verdict of the rate limit that depends on them.

use std::collections::BTreeMap;
use std::iter::zip;

use ranvier_model::{Network, Spike, Step};
use ranvier_store::{Commit, IndexedLog, LogSummary, Query, Reader, Store};

use super::Replay;
use crate::{Error, LayoutRequest};

/// Counts the recorded spikes of a window, or computes the window again if any that matter were not recorded. It is quickest
/// for steps that ascend.
#[derive(Default)]
pub(crate) struct Recount {
    /// For computing.
    layout: LayoutRequest,
    history: Option<IndexedLog>,
    /// At the end of the last window that was computed.
    replay: Option<Replay>,
    /// What has been counted in the last window.
    totals: BTreeMap<Step, Vec<u64>>,
}

impl Recount {
    pub fn within(layout: LayoutRequest) -> Self {
        Self { layout, ..Self::default() }
    }

    /// The totals of the run of `store` at a committed `step`, but for those of the sources of its `network`. The multiples of
    /// `stretch` nearby are counted on the way. It tells `warn` before it builds a network.
    pub async fn totals_at(
        &mut self,
        store: &Store,
        network: &Network,
        step: Step,
        stretch: Step,
        warn: impl FnOnce(String),
    ) -> Result<Vec<u64>, Error> {
        let run = store.existing_summary().await?.run();
        if self.history.as_ref().is_none_or(|known| known.run() != run || known.committed() < step) {
            *self = Self { history: Some(store.indexed_log().await?), ..Self::within(self.layout.clone()) };
        }
        if let Some(totals) = self.totals.get(&step) {
            return Ok(totals.clone());
        }
        let history = self.history.as_ref().expect("it has been read");
        let window = history.window_after(step.saturating_sub(1)).expect("the step is committed");
        let commit = store.commit_of(history, window).await?;
        let marks = (commit.start..=commit.end()).filter(|&it| it == step || it.is_multiple_of(stretch));
        let mut counts = BTreeMap::from_iter(marks.map(|mark| (mark, vec![0; network.populations.len()])));
        if !count_recorded(store, history, network, &commit, &mut counts).await? {
            let start = store.nearest_state(history, commit.start).await?;
            let mut replay = match self.replay.take().filter(|it| (start..=commit.start).contains(&it.step()))
            {
                Some(replay) => replay,
                None => {
                    let [start_ms, step_ms, end_ms] =
                        [start, step, commit.end()].map(|it| network.time_ms(it));
                    warn(format!(
                        "the rate limit needs to know which unrecorded spikes fell before {step_ms} ms, since the run \
                         was computed with other options; so this machine computes it again from {start_ms} to {end_ms} ms"
                    ));
                    Replay::within(&self.layout, store, history, start, None).await?
                }
            };
            for (&mark, counts) in counts.range_mut(commit.start + 1..commit.end()) {
                replay.skip_to(mark).await?;
                *counts = replay.counts_in_window().to_vec();
            }
            replay.skip_to(commit.end()).await?;
            counts.entry(commit.end()).and_modify(|counts| counts.clone_from(&commit.activity.counts));
            self.replay = Some(replay);
        }
        let earlier =
            Vec::from_iter(zip(&commit.totals.counts, &commit.activity.counts).map(|(all, own)| all - own));
        counts
            .values_mut()
            .for_each(|counts| zip(counts, &earlier).for_each(|(count, earlier)| *count += earlier));
        self.totals = counts;
        Ok(self.totals[&step].clone())
    }
}

/// Counts the recorded spikes of a `commit` through each step of `counts`, and tells whether those are all that matter.
async fn count_recorded(
    store: &Store,
    history: &IndexedLog,
    network: &Network,
    commit: &Commit,
    counts: &mut BTreeMap<Step, Vec<u64>>,
) -> Result<bool, Error> {
    let query = Query { steps: commit.start + 1..=commit.end(), neurons: None, follow: false };
    let mut reader: Reader<Spike> = store.read(LogSummary::clone(history), &query);
    let (mut so_far, mut marks) = (vec![0; network.populations.len()], counts.iter_mut().peekable());
    while let Some(batch) = reader.next_batch().await? {
        for spike in batch.events {
            while let Some((_, counts)) = marks.next_if(|(mark, _)| **mark < spike.step) {
                counts.clone_from(&so_far);
            }
            so_far[network.population_of(spike.neuron)] += 1;
        }
    }
    marks.for_each(|(_, counts)| counts.clone_from(&so_far));
    let mut populations = zip(&network.populations, zip(&so_far, &commit.activity.counts));
    Ok(populations
        .all(|(population, (recorded, fired))| recorded == fired || population.dynamics.is_source()))
}
