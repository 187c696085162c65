//! The weights at the last commit, which are part of its state.

use std::ops::Range;

use ranvier_engine::{KNOWN_WIRINGS, saved_synapses, weights_column};
use ranvier_model::{NeuronId, NeuronStates, Step, Synapse};
use ranvier_simd::Instructions;
use ranvier_wiring::{self as wiring, Listing, MOST_NEURONS};
use rayon::prelude::*;

use crate::snapshot::Snapshot;
use crate::{WeightReader, WeightsError};

/// About so many synapses are made together, and so many such batches are in memory at a time.
const SYNAPSES_A_BATCH: f64 = 2e6;
const BATCHES_AT_ONCE: usize = 8;
/// A state this small is copied even if its run is finished, since a script may be about to run the next stage.
const ALWAYS_COPIED_BYTES: u64 = 256 << 20;

impl WeightReader<'_> {
    /// Gives `emit` the synapses in batches, each with the number of its projection in the model file. They come by
    /// projection, target, source and delay, so their order does not depend on how the run was computed.
    ///
    /// All weights are those of one commit, whose last step it returns. If the run is live, that may be a later one
    /// than the log had. Only of a run that `is_finished`, with no longer launch to go on, is a large state read in place.
    pub async fn for_each<E: From<WeightsError>>(
        &self,
        is_finished: bool,
        mut emit: impl FnMut(usize, Vec<Synapse>) -> Result<(), E>,
    ) -> Result<Step, E> {
        let state_bytes = self.log.state().map_or(0, |parts| parts.bytes());
        let is_copied = !is_finished || state_bytes < ALWAYS_COPIED_BYTES;
        let snapshot = if is_copied { Some(self.snapshot().await?) } else { None };
        for pairs in self.pairs_by_target() {
            for batches in self.batches(pairs).chunks(BATCHES_AT_ONCE) {
                let states = match &snapshot {
                    Some(snapshot) => snapshot.load(batches).map_err(WeightsError::from)?,
                    None => {
                        self.store.load_state(self.log, batches).await.map_err(WeightsError::from)?.states
                    }
                };
                let mut merged = self.synapses(pairs[0], batches, &states)?;
                for &index in &pairs[1..] {
                    merged
                        .iter_mut()
                        .zip(self.synapses(index, batches, &states)?)
                        .for_each(|(all, more)| all.extend(more));
                }
                for mut synapses in merged {
                    synapses.retain(|synapse| self.is_chosen(synapse));
                    // The sort is stable, and the source populations ascend.
                    synapses.sort_by_key(|synapse| synapse.target);
                    emit(self.network.projections[pairs[0]].number, synapses)?;
                }
            }
        }
        Ok(snapshot.map_or(self.log.committed(), |snapshot| snapshot.step))
    }

    async fn snapshot(&self) -> Result<Snapshot, WeightsError> {
        let targets = Vec::from_iter(self.pairs_by_target().flat_map(|pairs| self.batches(pairs)));
        let columns = Vec::from_iter(self.projections.iter().map(|&index| weights_column(index)));
        Snapshot::take(self.store, self.log.clone(), &targets, &columns).await
    }

    /// For each projection of the model file and each of its target populations, the indices of its pairs of populations.
    fn pairs_by_target(&self) -> impl Iterator<Item = &[usize]> {
        let key =
            |index: usize| (self.network.projections[index].number, self.network.projections[index].target);
        self.projections.chunk_by(move |&a, &b| key(a) == key(b))
    }

    /// Cuts the chosen neurons of the population at which these `pairs` end into ranges with a batch of synapses each.
    pub(crate) fn batches(&self, pairs: &[usize]) -> Vec<Range<NeuronId>> {
        let projections = &self.network.projections;
        let mut rest = self.network.populations[projections[pairs[0]].target].neurons.clone();
        let synapses: f64 =
            pairs.iter().map(|&index| self.network.expected_synapses(&projections[index])).sum();
        let indegree = synapses / rest.len() as f64;
        let most = ((SYNAPSES_A_BATCH / indegree) as u32).clamp(1, MOST_NEURONS);
        let next = || {
            let first = self.targets.first_in(&rest)?;
            rest.start = self.targets.last_in(&(first..first.saturating_add(most).min(rest.end)))? + 1;
            Some(first..rest.start)
        };
        std::iter::from_fn(next).collect()
    }

    /// All synapses of a projection onto each of some `batches`, with the weights in `states`, or else their initial ones.
    pub(crate) fn synapses(
        &self,
        index: usize,
        batches: &[Range<NeuronId>],
        states: &[NeuronStates],
    ) -> Result<Vec<Vec<Synapse>>, WeightsError> {
        let (network, header) = (self.network, self.log.header());
        if !KNOWN_WIRINGS.contains(&header.numerics) {
            return Err(WeightsError::Refused(format!(
                "Ranvier {} drew other synapses from the run's seed than this release does; read its weights with that",
                header.version
            )));
        }
        let incoming = &wiring::incoming(network)[network.projections[index].target];
        if !incoming.contains(&index) {
            return Ok(Vec::new());
        }
        let (level, scale) = (Instructions::Best.level(), wiring::fixed_point_scale(network, incoming));
        let listing =
            |targets: &Range<_>| Listing::new(level, network, header.seed, index, targets.clone(), scale);
        let synapses = |targets| Ok(saved_synapses(&listing(targets), states)?);
        // A process that Python has forked would inherit the global pool without its threads, and wait for ever.
        let threads = batches.len().min(std::thread::available_parallelism().map_or(1, usize::from));
        match (threads > 1).then(|| rayon::ThreadPoolBuilder::new().num_threads(threads).build()) {
            Some(Ok(pool)) => pool.install(|| batches.par_iter().map(synapses).collect()),
            _ => batches.iter().map(synapses).collect(),
        }
    }
}
