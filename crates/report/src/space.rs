//! Where the neurons lie, seen from above: maps of their activity over the end of the selection, and some neurons' inputs.

use ranvier_engine::{KNOWN_WIRINGS, synapses};
use ranvier_export::Selection;
use ranvier_model::{Degree, Network, Spike, Step};
use ranvier_space::{Bounds, Point};
use serde::Serialize;

use crate::ReportError;
use crate::labels::rounded;
use crate::raster::affordable_end;

const MOST_FRAMES: Step = 100;
/// A frame is long enough for a square to have this many spikes on average, if that leaves this many frames.
const SPIKES_A_SQUARE: f64 = 1.5;
const FEWEST_FRAMES: Step = 6;
/// A square has about this many neurons, and the longer side at most so many squares.
const NEURONS_A_SQUARE: f64 = 16.0;
const MOST_SQUARES: f64 = 48.0;
const MOST_NEURONS_SHOWN: usize = 8;
const MOST_INPUTS_SHOWN: usize = 1500;
/// Under a fixed out-degree, finding a neuron's inputs draws all synapses of all sources near it.
const MOST_SYNAPSES_DRAWN: f64 = 1e8;

#[derive(Serialize)]
pub struct Space {
    /// The least and the greatest x, and then y.
    extent: [[f64; 2]; 2],
    maps: Option<Maps>,
    inputs: Vec<InputMap>,
}

#[derive(Serialize)]
struct Maps {
    /// Along x and along y.
    squares: [usize; 2],
    /// How many recorded neurons lie in each square, row after row.
    neurons: Vec<u32>,
    /// Where each frame begins, and where the last ends.
    edges_ms: Vec<f64>,
    /// By frame and square.
    spikes: Vec<Vec<u32>>,
}

/// The inputs of the neuron nearest to the middle of a population, from the projections that depend on distance.
#[derive(Serialize)]
struct InputMap {
    population: String,
    index: u32,
    place: [f64; 2],
    count: usize,
    /// An even sample of them: x, y, the weight and the delay in ms.
    shown: Vec<[f64; 4]>,
}

impl Space {
    /// `None` if no population of the selection has positions.
    pub async fn of(selection: &Selection, network: &Network) -> Result<Option<Self>, ReportError> {
        let extents = selection
            .populations()
            .filter_map(|(at, _)| Some(network.populations[at].positions.as_ref()?.extent));
        let Some(Bounds { center, half }) = extents.reduce(Bounds::hull) else { return Ok(None) };
        // Neurons that lie on a line, or in one point, get some width.
        let least = Some(half[0].max(half[1]) / MOST_SQUARES).filter(|&least| least > 0.0).unwrap_or(1.0);
        let extent = [0, 1].map(|axis| [-1.0, 1.0].map(|side| center[axis] + side * half[axis].max(least)));
        Ok(Some(Self {
            extent,
            maps: Maps::of(selection, network, extent).await?,
            inputs: InputMap::all(selection, network)?,
        }))
    }
}

impl Maps {
    async fn of(
        selection: &Selection,
        network: &Network,
        extent: [[f64; 2]; 2],
    ) -> Result<Option<Self>, ReportError> {
        let placed = || {
            selection.recorded().filter_map(|(at, it)| {
                Some((network.populations[at].positions.as_ref()?, it.recorded_view()))
            })
        };
        let (recorded, (span, spikes)) =
            (placed().map(|(_, view)| f64::from(view.size())).sum::<f64>(), affordable_end(selection).await?);
        if recorded == 0.0 || span.is_empty() {
            return Ok(None);
        }
        let sides = extent.map(|[low, high]| high - low);
        let side = (sides[0] * sides[1] * NEURONS_A_SQUARE / recorded)
            .sqrt()
            .max(sides[0].max(sides[1]) / MOST_SQUARES);
        let squares = sides.map(|length| (length / side).round().max(1.0) as usize);
        let square_of = |point: Point| {
            let along = |axis: usize| {
                (((point[axis] - extent[axis][0]) / sides[axis] * squares[axis] as f64) as usize)
                    .min(squares[axis] - 1)
            };
            along(1) * squares[0] + along(0)
        };
        let mut neurons = vec![0; squares[0] * squares[1]];
        for (positions, view) in placed() {
            view.indices().for_each(|index| neurons[square_of(positions.at(index))] += 1);
        }

        let frames =
            ((spikes / SPIKES_A_SQUARE / neurons.len() as f64) as Step).clamp(FEWEST_FRAMES, MOST_FRAMES);
        let length = (span.end - span.start).div_ceil(frames);
        let edges: Vec<Step> = span.clone().step_by(length as usize).chain([span.end]).collect();
        let mut spikes = vec![vec![0; neurons.len()]; edges.len() - 1];
        let mut reader = selection.read::<Spike>(span.clone());
        while let Some(batch) = reader.next_batch().await? {
            for Spike { step, neuron } in batch.events {
                let population = &network.populations[network.population_of(neuron)];
                if let Some(positions) = &population.positions {
                    let square = square_of(positions.at(neuron - population.neurons.start));
                    spikes[((step - 1 - span.start) / length) as usize][square] += 1;
                }
            }
        }
        Ok(Some(Self {
            squares,
            neurons,
            edges_ms: edges.into_iter().map(|step| selection.ms(step)).collect(),
            spikes,
        }))
    }
}

impl InputMap {
    fn all(selection: &Selection, network: &Network) -> Result<Vec<Self>, ReportError> {
        let header = selection.log().header();
        let mut spatial = network.clone();
        // Another version would draw other synapses than the run had.
        spatial
            .projections
            .retain(|it| it.rule.spatial().is_some() && KNOWN_WIRINGS.contains(&header.numerics));
        let is_affordable = |&population: &usize| {
            let rules = || {
                spatial
                    .projections
                    .iter()
                    .filter(|it| it.target == population)
                    .filter_map(|it| it.rule.spatial())
            };
            let drawn =
                rules().filter(|rule| matches!(rule.degree, Degree::Out(_))).map(|rule| rule.synapses);
            rules().next().is_some() && drawn.sum::<f64>() <= MOST_SYNAPSES_DRAWN
        };
        let targets =
            selection.populations().map(|(at, _)| at).filter(is_affordable).take(MOST_NEURONS_SHOWN);
        targets.map(|population| Self::of(&spatial, header.seed, population)).collect()
    }

    fn of(network: &Network, seed: u64, population: usize) -> Result<Self, ReportError> {
        let (own, positions) = (&network.populations[population], network.positions(population));
        let from_middle = |&index: &u32| {
            let (point, middle) = (positions.at(index), positions.extent.center);
            (point[0] - middle[0]).hypot(point[1] - middle[1])
        };
        let index = (0..own.neurons.len() as u32)
            .min_by(|a, b| from_middle(a).total_cmp(&from_middle(b)))
            .unwrap_or(0);
        let (neuron, mut all) = (own.neurons.start + index, Vec::new());
        synapses(network, seed, neuron..neuron + 1, |synapse| all.push(synapse))?;
        let shown = all.iter().step_by(all.len().div_ceil(MOST_INPUTS_SHOWN).max(1)).map(|synapse| {
            let source = network.population_of(synapse.source);
            let [x, y, _] =
                network.positions(source).at(synapse.source - network.populations[source].neurons.start);
            [x, y, synapse.weight, network.time_ms(synapse.delay_steps)].map(rounded)
        });
        let [x, y, _] = positions.at(index);
        Ok(Self {
            population: own.name.clone(),
            index,
            place: [x, y],
            count: all.len(),
            shown: shown.collect(),
        })
    }
}
