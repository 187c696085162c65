//! Wiring up the inputs of some blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use ranvier_model::{ConnectionList, Network, NeuronId, Projection, Receptor, Step, Value};

use super::delay_buffer::DelayBuffer;
use super::history::SpikeHistory;
use super::input::{BufferedInput, DirectInput, Rows};
use super::queue::InputQueue;
use super::stored::{StoredBuilder, StoredRows};
use super::{BlockShape, Inputs, STEPS_AHEAD};
use crate::BuildError;
use crate::sums::FixedPointScale;
use crate::wiring::{self, Bands, Tile, TileSynapse, Tiling, Weights};

/// One projection onto a population, as the engine's layout wants it.
#[derive(Clone)]
pub struct InputSpec {
    pub projection: usize,
    /// `None` for a list.
    pub tiling: Option<Tiling>,
    pub stored: bool,
}

impl InputSpec {
    /// How its rows are cut. A stored row has all of a source's synapses, whatever the bands of the tiles are.
    pub fn bands(&self, network: &Network) -> Bands {
        match &self.tiling {
            Some(tiling) if !self.stored => tiling.bands.clone(),
            _ => Bands::whole(network, &network.projections[self.projection]),
        }
    }
}

/// What the delay buffers of some blocks of one population are expected to hold.
pub struct BufferSizes {
    /// By projection, for one neuron.
    pub bytes_each: BTreeMap<usize, f64>,
    /// Whether all buffers of their thread together are too large for the cache.
    pub exceeds_cache: bool,
}

/// What is the same for all blocks of one population.
pub struct InputsBuilder<'a> {
    pub level: Level,
    pub network: &'a Network,
    pub seed: u64,
    /// The step at which the engine begins.
    pub start: Step,
    pub population: usize,
    pub scale: FixedPointScale,
    pub buffers: &'a BufferSizes,
    /// By source population.
    pub histories: &'a BTreeMap<usize, Arc<SpikeHistory>>,
}

/// The weights that a thread has made so far. Projections with equal weights share them, which saves cache, and
/// those onto one block then also share a delay buffer.
#[derive(Default)]
pub struct KnownWeights(BTreeMap<String, Arc<Weights>>);

impl KnownWeights {
    fn get(&mut self, weight: &Value, scale: FixedPointScale) -> Arc<Weights> {
        // Floats cannot be keys, but they are printed exactly.
        let known = self.0.entry(format!("{weight:?} {:?}", scale.quantum()));
        Arc::clone(known.or_insert_with(|| Arc::new(Weights::new(weight, scale))))
    }
}

/// The inputs of one block, while they are being made.
#[derive(Default)]
struct Parts {
    direct: Vec<DirectInput>,
    queues: Vec<QueueParts>,
    lookaheads: BTreeMap<usize, Step>,
    synapses: u64,
    stored_synapses: u64,
}

struct QueueParts {
    weights: Arc<Weights>,
    receptor: Receptor,
    reach: Step,
    /// What its buffer is expected to hold for one neuron, by projection.
    bytes_each: BTreeMap<usize, f64>,
    inputs: Vec<BufferedInput>,
}

impl InputsBuilder<'_> {
    /// The inputs of `blocks`, which follow each other and have their edges between tiles.
    pub fn build(
        &self,
        specs: &[InputSpec],
        blocks: &[Range<NeuronId>],
        known_weights: &mut KnownWeights,
    ) -> Result<Vec<Inputs>, BuildError> {
        let population = &self.network.populations[self.population];
        let local =
            |ids: &Range<NeuronId>| ids.start - population.neurons.start..ids.end - population.neurons.start;
        let mut parts: Vec<Parts> = blocks.iter().map(|_| Parts::default()).collect();
        for spec in specs {
            let projection = self.projection(spec);
            let weights = known_weights.get(&projection.weight, self.scale);
            if let Some(list) = projection.rule.list() {
                for (block, parts) in blocks.iter().zip(&mut parts) {
                    self.read_list(spec, list, block, &weights, parts)?;
                }
            }
            let Some(tiling) = spec.tiling.clone() else { continue };
            let all = local(&(blocks[0].start..blocks[blocks.len() - 1].end));
            let mut tiles = wiring::tiles(self.level, self.network, self.seed, spec.projection, tiling, &all)
                .into_iter()
                .peekable();
            for (block, parts) in blocks.iter().map(local).zip(&mut parts) {
                let tiles: Arc<[Tile]> =
                    std::iter::from_fn(|| tiles.next_if(|tile| tile.targets.start < block.end)).collect();
                parts.synapses += tiles
                    .iter()
                    .filter(|tile| block.contains(&tile.targets.start))
                    .map(|tile| tile.synapses)
                    .sum::<u64>();
                if spec.stored {
                    self.store(spec, &tiles, &block, &weights, parts);
                } else {
                    self.store_replacements(spec, &tiles, &block, &weights, parts);
                    let bands = tiles[0].bands();
                    let rows = |wanted: bool| {
                        wanted.then(|| Rows::Procedural { tiles: Arc::clone(&tiles), block: block.clone() })
                    };
                    self.attach(
                        spec,
                        bands,
                        [rows(bands.singles > 0), rows(bands.rest().is_some())],
                        &weights,
                        parts,
                    );
                }
            }
        }
        Ok(blocks.iter().zip(parts).map(|(block, parts)| self.finish(block.len(), parts)).collect())
    }

    fn projection(&self, spec: &InputSpec) -> &Projection {
        &self.network.projections[spec.projection]
    }

    fn store(
        &self,
        spec: &InputSpec,
        tiles: &[Tile],
        block: &Range<u32>,
        weights: &Arc<Weights>,
        parts: &mut Parts,
    ) {
        let tiling = tiles[0].tiling();
        let mut builder = StoredBuilder::new(
            self.level,
            self.network,
            self.projection(spec),
            tiling.mean_indegree * block.len() as f64,
        );
        let mut scratch = wiring::Scratch::default();
        for sources in tiling.source_chunks(0..tiling.sources, block.len()) {
            builder.begin(sources.clone());
            for tile in tiles {
                tile.generate_all(sources.clone(), block, &mut scratch, &mut |batch| {
                    builder.add(
                        &batch.sources[..batch.len],
                        &batch.steps[..batch.len],
                        &batch.entries[..batch.len],
                    );
                });
                tile.replacements_of(sources.clone(), block).for_each(|synapse| builder.add_one(&synapse));
            }
        }
        self.attach_stored(spec, builder.finish(), weights, parts);
    }

    fn store_replacements(
        &self,
        spec: &InputSpec,
        tiles: &[Tile],
        block: &Range<u32>,
        weights: &Arc<Weights>,
        parts: &mut Parts,
    ) {
        let synapses: Vec<_> =
            tiles.iter().flat_map(|tile| tile.replacements_of(0..u32::MAX, block)).collect();
        self.store_any(spec, synapses, weights, parts);
    }

    fn read_list(
        &self,
        spec: &InputSpec,
        list: &ConnectionList,
        block: &Range<NeuronId>,
        weights: &Arc<Weights>,
        parts: &mut Parts,
    ) -> Result<(), BuildError> {
        let projection = self.projection(spec);
        let first_source = self.network.populations[projection.source].neurons.start;
        let mut listed = wiring::listed_synapses(
            self.network,
            self.seed,
            spec.projection,
            list,
            block.clone(),
            self.scale,
        )?;
        listed.sort_unstable_by_key(|synapse| (synapse.source, synapse.delay_steps));
        let has_one_weight = matches!(**weights, Weights::Constant(_));
        let lines = listed
            .iter()
            .map(|synapse| Weights::line(synapse.target - block.start, self.scale.count(synapse.weight)));
        let weights =
            if has_one_weight { Arc::clone(weights) } else { Arc::new(Weights::Listed(lines.collect())) };
        let synapses = listed.into_iter().zip(0..).map(|(synapse, number)| {
            let entry = if has_one_weight { synapse.target - block.start } else { number };
            TileSynapse { source: synapse.source - first_source, number, delay: synapse.delay_steps, entry }
        });
        let synapses: Vec<_> = synapses.collect();
        parts.synapses += synapses.len() as u64;
        self.store_any(spec, synapses, &weights, parts);
        Ok(())
    }

    /// Stores synapses that follow no rule.
    fn store_any(
        &self,
        spec: &InputSpec,
        mut synapses: Vec<TileSynapse>,
        weights: &Arc<Weights>,
        parts: &mut Parts,
    ) {
        if synapses.is_empty() {
            return;
        }
        let mut builder =
            StoredBuilder::new(self.level, self.network, self.projection(spec), synapses.len() as f64);
        synapses.sort_unstable();
        for near in synapses.chunk_by(|a, b| a.source / 256 == b.source / 256) {
            builder.begin(near[0].source..near[near.len() - 1].source + 1);
            near.iter().for_each(|synapse| builder.add_one(synapse));
        }
        self.attach_stored(spec, builder.finish(), weights, parts);
    }

    fn attach_stored(&self, spec: &InputSpec, rows: StoredRows, weights: &Arc<Weights>, parts: &mut Parts) {
        parts.stored_synapses += rows.synapses;

        let (bands, rows) = (
            Bands::whole(self.network, self.projection(spec)),
            (rows.synapses > 0).then_some(Rows::Stored(rows)),
        );
        self.attach(
            spec,
            &bands,
            if bands.singles > 0 { [rows, None] } else { [None, rows] },
            weights,
            parts,
        );
    }

    /// Makes inputs of the rows of single delays and of those of the rest.
    fn attach(
        &self,
        spec: &InputSpec,
        bands: &Bands,
        [singles, rest]: [Option<Rows>; 2],
        weights: &Arc<Weights>,
        parts: &mut Parts,
    ) {
        let projection = self.projection(spec);
        let (history, receptor) = (&self.histories[&projection.source], projection.receptor);
        let (lookahead, lag) = (
            self.network.lookahead_steps(projection),
            self.network.populations[self.population].input_lag_steps(),
        );
        let least = parts.lookaheads.entry(projection.source).or_insert(lookahead);
        *least = lookahead.min(*least);
        if let Some(rows) = singles {
            let (history, weights) = (Arc::clone(history), Arc::clone(weights));
            parts.direct.push(DirectInput {
                history,
                lookahead,
                bands: bands.singles,
                rows,
                weights,
                receptor,
            });
        }
        let Some(rows) = rest else { return };
        let shared = parts
            .queues
            .iter()
            .position(|queue| Arc::ptr_eq(&queue.weights, weights) && queue.receptor == receptor);
        let at = shared.unwrap_or_else(|| {
            parts.queues.push(QueueParts {
                weights: Arc::clone(weights),
                receptor,
                reach: 0,
                bytes_each: BTreeMap::new(),
                inputs: Vec::new(),
            });
            parts.queues.len() - 1
        });
        let queue = &mut parts.queues[at];
        queue.reach = queue.reach.max(bands.delays.end() + lag + STEPS_AHEAD);
        queue.bytes_each.insert(spec.projection, self.buffers.bytes_each[&spec.projection]);
        queue.inputs.push(BufferedInput {
            history: Arc::clone(history),
            lookahead: lookahead + bands.singles,
            lag,
            rows,
        });
    }

    fn finish(&self, neurons: usize, parts: Parts) -> Inputs {
        let receptors = self.network.populations[self.population].receptors();
        let queue = |queue: QueueParts| {
            let expected_bytes = queue.bytes_each.values().sum::<f64>() * neurons as f64;
            let buffer = DelayBuffer::new(neurons, queue.reach, expected_bytes, self.buffers.exceeds_cache);
            InputQueue::new(queue.inputs, queue.weights, queue.receptor, buffer)
        };
        let source = |(population, lookahead)| (Arc::clone(&self.histories[&population]), lookahead);
        Inputs {
            shape: BlockShape {
                level: self.level,
                neurons,
                receptors,
                start: self.start,
                has_cached_buffers: !self.buffers.exceeds_cache,
            },
            direct: parts.direct,
            queues: parts.queues.into_iter().map(queue).collect(),
            sources: parts.lookaheads.into_iter().map(source).collect(),
            synapses: parts.synapses,
            stored_synapses: parts.stored_synapses,
        }
    }
}
