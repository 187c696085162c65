//! How many spikes each population fired between two steps.

use std::ops::Range;

use ranvier_model::{Network, Spike, Step};
use ranvier_store::{Commit, LogSummary, Query, Store, StoreError};

/// A launch has only so much time to open its store, and reads no more spikes of one commit than this.
const MOST_SPIKES_READ: usize = 1 << 24;

/// A commit, or a piece of one.
pub(super) struct Tally {
    pub steps: Range<Step>,
    /// The run's totals by population, before those steps and after them.
    pub before: Vec<u64>,
    pub after: Vec<u64>,
}

impl Tally {
    pub fn of(commit: &Commit) -> Self {
        let after = commit.totals.counts.clone();
        let before = after.iter().zip(&commit.activity.counts).map(|(total, own)| total - own).collect();
        Self { steps: commit.start..commit.end(), before, after }
    }

    /// The commits that overlap `steps`. One of a launch with other windows may pass a multiple of these `lengths`, and is
    /// cut there.
    pub async fn read(
        store: &Store,
        log: &LogSummary,
        network: &Network,
        steps: Range<Step>,
        lengths: &[Step],
    ) -> Result<Vec<Self>, StoreError> {
        let mut tallies = Vec::new();
        for commit in store.commits(log, steps.clone()).await? {
            let first = steps.start.max(commit.start + 1);
            let multiples = |&length: &Step| {
                (first.div_ceil(length).saturating_mul(length)..commit.end()).step_by(length as usize)
            };
            let mut borders: Vec<_> = lengths.iter().flat_map(multiples).collect();
            borders.sort_unstable();
            borders.dedup();
            let counts = counts_after(store, log, network, &commit, &borders).await?;
            // What cannot be read stays with the first piece, so no interval gets a spike that is not its own.
            let (mut rest, place) = (Self::of(&commit), tallies.len());
            for (&border, counts) in borders.iter().zip(counts).rev() {
                let before: Vec<_> =
                    rest.after.iter().zip(counts).map(|(total, own)| total.saturating_sub(own)).collect();
                let after = std::mem::replace(&mut rest.after, before.clone());
                tallies.push(Self {
                    steps: border..std::mem::replace(&mut rest.steps.end, border),
                    before,
                    after,
                });
            }
            tallies.push(rest);
            tallies[place..].reverse();
        }
        Ok(tallies)
    }
}

/// For each of the `borders` within a commit, the recorded spikes of each population from there to the next.
async fn counts_after(
    store: &Store,
    log: &LogSummary,
    network: &Network,
    commit: &Commit,
    borders: &[Step],
) -> Result<Vec<Vec<u64>>, StoreError> {
    let mut counts = vec![vec![0; network.populations.len()]; borders.len()];
    let Some(first) = borders.first() else { return Ok(counts) };
    let judged =
        network.populations.iter().filter(|it| !it.dynamics.is_source()).map(|it| it.neurons.clone());
    let query = Query { steps: first + 1..=commit.end(), neurons: Some(judged.collect()), follow: false };
    let mut reader = store.read::<Spike>(log.clone(), &query).with_commits(std::slice::from_ref(commit));
    let mut read = 0;
    while read < MOST_SPIKES_READ {
        let spikes = match reader.next_batch().await {
            Ok(Some(batch)) => batch.events,
            // Damage to old spikes does not keep a run from going on.
            Ok(None) | Err(StoreError::DamagedPart { .. }) => break,
            Err(error) => return Err(error),
        };
        read += spikes.len();
        for Spike { step, neuron, .. } in spikes {
            counts[borders.partition_point(|&border| border < step) - 1]
                [log.header().population_of(neuron)] += 1;
        }
    }
    Ok(counts)
}
