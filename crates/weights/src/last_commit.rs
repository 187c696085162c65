//! The weights at the last commit, which are part of its state.

use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use ranvier_engine::{SavedSynapses, synapse_digest};
use ranvier_model::{Digest, NeuronId, NeuronStates, Step, Synapse};

use crate::filter::NeuronSet;
use crate::making::{SynapseMaker, TiledProjection, stretches};
use crate::snapshot::Snapshot;
use crate::{WeightReader, WeightsError};

/// About so many synapses are listed together, and so many such batches are in memory at a time.
const SYNAPSES_A_LISTED_BATCH: f64 = 3e6;
const LISTED_BATCHES_AT_ONCE: usize = 8;
/// For a digest, each thread makes about so many at a time.
const SYNAPSES_A_HASHED_BATCH: f64 = 6e6;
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
        let (maker, (step, snapshot)) = (self.maker()?, self.snapshot(is_finished).await?);
        let key =
            |index: usize| (self.network.projections[index].number, self.network.projections[index].target);
        // These are the pairs of populations of one projection of the model file that end at one population.
        for pairs in self.projections.chunk_by(|a, b| key(a.0) == key(b.0)) {
            for stretch in stretches(&self.batches(pairs, SYNAPSES_A_LISTED_BATCH)) {
                let tiled = maker.tile(pairs, stretch);
                for batches in stretch.chunks(LISTED_BATCHES_AT_ONCE) {
                    let states = self.states(snapshot.as_ref(), batches).await?;
                    let lists = maker.map(batches, |batch| {
                        let lists =
                            tiled.iter().map(|it| Ok(states.synapses(&maker, it, batch, step)?.by_target()));
                        let mut lists = lists.collect::<Result<Vec<_>, WeightsError>>()?.into_iter();
                        let mut synapses = lists.next().unwrap_or_default();
                        synapses.extend(lists.flatten());
                        synapses.retain(|synapse| self.ends.has(synapse));
                        // The sort is stable, and the source populations ascend.
                        synapses.sort_by_key(|synapse| synapse.target);
                        Ok::<_, WeightsError>(synapses)
                    });
                    lists.into_iter().try_for_each(|synapses| emit(key(pairs[0].0).0, synapses?))?;
                }
            }
        }
        Ok(step)
    }

    /// The digest of the same synapses, and that step. As their order does not matter, each neuron's state is fetched only once.
    pub async fn digest(&self, is_finished: bool) -> Result<(Digest, Step), WeightsError> {
        let (maker, (step, snapshot)) = (Arc::new(self.maker()?), self.snapshot(is_finished).await?);
        let (mut projections, target) =
            (self.projections.clone(), |index: usize| self.network.projections[index].target);
        projections.sort_by_key(|it| target(it.0));
        let (mut digest, mut under_way) = (Digest::default(), None);
        let finish = |work: Option<JoinHandle<Result<Digest, WeightsError>>>| {
            work.map_or(Ok(Digest::default()), |it| {
                it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
        };
        for onto_one in projections.chunk_by(|a, b| target(a.0) == target(b.0)) {
            for stretch in stretches(&self.batches(onto_one, SYNAPSES_A_HASHED_BATCH)) {
                let tiled = Arc::new(maker.tile(onto_one, stretch));
                for batches in stretch.chunks(maker.threads()) {
                    // These states are fetched while the last are hashed.
                    let states = self.states(snapshot.as_ref(), batches).await?;
                    let (maker, tiled, ends, batches) =
                        (Arc::clone(&maker), Arc::clone(&tiled), self.ends.clone(), batches.to_vec());
                    let work = thread::spawn(move || {
                        let tasks = Vec::from_iter(
                            tiled.iter().flat_map(|it| batches.iter().map(move |batch| (it, batch))),
                        );
                        let digests = maker.map(&tasks, |(projection, batch)| {
                            let synapses = states.synapses(&maker, projection, batch, step)?;
                            Ok(synapses
                                .by_source()
                                .filter(|it| ends.has(it))
                                .map(|it| synapse_digest(&it))
                                .sum::<Digest>())
                        });
                        digests.into_iter().sum()
                    });
                    digest = digest + finish(under_way.replace(work))?;
                }
            }
        }
        Ok((digest + finish(under_way)?, step))
    }

    /// The step whose weights are read, and a copy of them if one is needed.
    async fn snapshot(&self, is_finished: bool) -> Result<(Step, Option<Arc<Snapshot>>), WeightsError> {
        if is_finished && self.log.state().is_some_and(|parts| parts.bytes() >= ALWAYS_COPIED_BYTES) {
            return Ok((self.log.committed(), None));
        }
        let targets = self.projections.iter().flat_map(|&it| self.batches(&[it], SYNAPSES_A_LISTED_BATCH));
        let NeuronSet(targets) = NeuronSet::new(Some(targets.collect()));
        let snapshot = Snapshot::take(self.store, self.log.clone(), &targets, &self.projections).await?;
        Ok((snapshot.step, Some(snapshot.into())))
    }

    async fn states(
        &self,
        snapshot: Option<&Arc<Snapshot>>,
        neurons: &[Range<NeuronId>],
    ) -> Result<BatchStates, WeightsError> {
        Ok(match snapshot {
            Some(snapshot) => BatchStates::Copied(Arc::clone(snapshot)),
            None => BatchStates::Fetched(self.store.load_state(self.log, neurons).await?.states),
        })
    }
}

/// The states of some batches of targets.
enum BatchStates {
    Copied(Arc<Snapshot>),
    Fetched(Vec<NeuronStates>),
}

impl BatchStates {
    fn synapses(
        &self,
        maker: &SynapseMaker,
        projection: &TiledProjection,
        batch: &Range<NeuronId>,
        step: Step,
    ) -> Result<SavedSynapses, WeightsError> {
        match self {
            Self::Copied(snapshot) => {
                maker.synapses(projection, batch, (step, &snapshot.load(projection.index, batch)?))
            }
            Self::Fetched(states) => maker.synapses(projection, batch, (step, states)),
        }
    }
}
