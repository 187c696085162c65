//! The owned neurons as equal shares for the threads, and the shares as blocks.

use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_model::{Network, NeuronId};

use super::{Piece, cost};
use crate::Config;
use crate::delivery::InputSpec;
use crate::sums::MOST_NEURONS;

/// A thread with less than this to do in a step costs more in waiting than it saves.
const LEAST_SHARE_NS: f64 = 600.0;
/// Cuts fall on multiples of this within a population, so that vectors are full.
const FINEST_GRAIN: u32 = 32;

/// Neurons of one population, and what each costs in a step.
struct Stretch<'a> {
    population: usize,
    neurons: Range<NeuronId>,
    inputs: &'a [InputSpec],
    ns_each: f64,
}

/// One share for each thread that is worth having, and at least one.
pub fn shares(
    network: &Network,
    inputs: &BTreeMap<usize, Vec<InputSpec>>,
    owned: &[Range<NeuronId>],
    config: &Config,
) -> Vec<Vec<Piece>> {
    let stretch = |(population, neurons): (usize, Range<NeuronId>)| {
        let inputs = &inputs[&population][..];
        let block_ns =
            |block| inputs.iter().map(|spec| cost::step_ns(network, spec, &block, config)).sum::<f64>();
        let inputs_ns: f64 = blocks(network, population, neurons.clone()).into_iter().map(block_ns).sum();
        Stretch { population, ns_each: cost::NEURON_NS + inputs_ns / neurons.len() as f64, neurons, inputs }
    };
    let mut stretches: Vec<_> =
        owned.iter().flat_map(|range| network.pieces(range.clone())).map(stretch).collect();
    stretches.sort_by_key(|stretch| stretch.neurons.start);
    let total_ns: f64 = stretches.iter().map(|stretch| stretch.ns_each * stretch.neurons.len() as f64).sum();
    let threads = config.threads.min((total_ns / LEAST_SHARE_NS) as usize).max(1);
    let share_ns = total_ns / threads as f64;

    let (mut shares, mut before_ns) = (vec![Vec::new()], 0.0);
    let mut block_counts = BTreeMap::<usize, usize>::new();
    for stretch in &stretches {
        let Stretch { population, ref neurons, ns_each, .. } = *stretch;
        let mut next = neurons.start;
        loop {
            // Where this thread's share would end if a cut cost nothing.
            let ideal = f64::from(neurons.start) + (shares.len() as f64 * share_ns - before_ns) / ns_each;
            let ends_here = shares.len() < threads && ideal < f64::from(neurons.end);
            let end = if ends_here {
                stretch.best_cut(network, ideal, share_ns, config).max(next)
            } else {
                neurons.end
            };
            let (blocks, count) =
                (blocks(network, population, next..end), block_counts.entry(population).or_default());
            let blocks_before = std::mem::replace(count, *count + blocks.len());
            let share = shares.len() - 1;
            shares[share].extend((next < end).then_some(Piece { population, blocks, blocks_before }));
            next = end;
            if !ends_here {
                break;
            }
            shares.push(Vec::new());
        }
        before_ns += ns_each * neurons.len() as f64;
    }
    shares
}

impl Stretch<'_> {
    /// Weighs the imbalance of a cut away from `ideal` against the work that it makes two threads repeat.
    fn best_cut(&self, network: &Network, ideal: f64, share_ns: f64, config: &Config) -> NeuronId {
        let (first, Range { start, end }) =
            (network.populations[self.population].neurons.start, self.neurons.clone());
        let block_len =
            ((share_ns / self.ns_each) as usize).clamp(1, self.neurons.len().min(MOST_NEURONS as usize));
        let nearest = |grain_bits| {
            let grain = f64::from(1 << grain_bits);
            first
                .saturating_add((((ideal - f64::from(first)) / grain).round() * grain) as u32)
                .clamp(start, end)
        };
        let loss_ns = |cut: NeuronId| {
            let is_free = cut == start || cut == end || (cut - first).is_multiple_of(MOST_NEURONS);
            let repeated = self
                .inputs
                .iter()
                .filter(|_| !is_free)
                .map(|spec| cost::cut_ns(network, spec, cut - first, block_len, config));
            (f64::from(cut) - ideal).abs() * self.ns_each + repeated.sum::<f64>() / 2.0
        };
        let cuts = (FINEST_GRAIN.ilog2()..=MOST_NEURONS.ilog2()).map(nearest).chain([start, end]);
        cuts.map(|cut| (loss_ns(cut), cut)).min_by(|a, b| a.0.total_cmp(&b.0)).map_or(end, |(_, cut)| cut)
    }
}

/// Cuts `neurons` where the widest tiles end.
fn blocks(network: &Network, population: usize, mut neurons: Range<NeuronId>) -> Vec<Range<NeuronId>> {
    let (first, mut blocks) = (network.populations[population].neurons.start, Vec::new());
    while !neurons.is_empty() {
        let end = neurons
            .end
            .min(neurons.start.saturating_add(MOST_NEURONS - (neurons.start - first) % MOST_NEURONS));
        blocks.push(std::mem::replace(&mut neurons.start, end)..end);
    }
    blocks
}
