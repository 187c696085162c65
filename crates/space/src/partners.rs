//! How many partners a profile finds: an estimate of the mean, and an exact search for a neuron that has too few.

use std::collections::VecDeque;
use std::ops::Range;

use fearless_simd::Level;
use ranvier_equations::Formula;
use ranvier_random::{Key, Value};

use crate::cell::Cell;
use crate::domain::BINS;
use crate::geometry::{Bounds, Point};
use crate::offsets::Offsets;
use crate::positions::Positions;
use crate::profile::Profile;

/// Around each center, the cells that promise most partners are split this often, and once more for each doubling of
/// the population.
const SPLITS: u32 = 24;
/// The most neurons of a cell that are looked at.
const SAMPLES: usize = 8;
/// So many connections stand for all where each is looked at closely.
const TYPICAL: u32 = 32;
/// The bounds of a part of a population are found from about so many cells.
const BOUNDING_CELLS: usize = 256;

/// The neurons of a population that take part in a rule.
#[derive(Clone, Copy)]
pub struct Chosen<'a> {
    /// Of the whole population.
    pub positions: &'a Positions,
    /// How many of the neurons with some indices are chosen.
    pub count: &'a dyn Fn(&Range<u32>) -> u32,
}

impl<'a> Chosen<'a> {
    /// A whole population.
    pub fn all(positions: &'a Positions) -> Self {
        Self { positions, count: &|indices| indices.len() as u32 }
    }

    /// A box that holds them all, and not much else.
    pub fn bounds(&self) -> Bounds {
        let (mut open, mut whole) = (VecDeque::from([self.positions.root()]), Vec::new());
        while open.len() + whole.len() < BOUNDING_CELLS
            && let Some(cell) = open.pop_front()
        {
            match (self.count)(&cell.neurons) as usize == cell.neurons.len() {
                true => whole.push(cell),
                false => open.extend(self.parts(&cell)),
            }
        }
        whole.iter().chain(&open).map(|cell| cell.bounds).reduce(Bounds::hull).expect("some are chosen")
    }

    /// The parts of a cell that hold any of them.
    fn parts(&self, cell: &Cell) -> impl Iterator<Item = Cell> + use<'a> {
        let count = self.count;
        self.positions.parts(cell).into_iter().filter(move |part| count(&part.neurons) > 0)
    }
}

/// A sample of the pairs between some centers and all partners. It is good to about a tenth, and serves for estimates.
pub struct PartnerSample {
    offsets: Offsets,
    /// How many connections each offset stands for.
    connections: Vec<f64>,
    centers: usize,
    /// The sum of the probabilities of all partners, for the mean center.
    pub mean: f64,
    /// The same for the center that has most.
    pub most: f64,
}

impl PartnerSample {
    /// Looks at the neighbourhood of each of some `centers`. `flipped` says that they are in truth the partners.
    pub fn new(profile: &Profile, centers: &[Point], partners: Chosen, flipped: bool) -> Self {
        let (mut pairs, mut shares, mut random) = (Vec::new(), Vec::new(), Key::root(0).stream());
        for (nth, &center) in centers.iter().enumerate() {
            for cell in neighbourhood(profile, &Bounds::point(center), partners) {
                let Bounds { center: middle, half } = cell.bounds;
                let points: Vec<Point> = match cell.is_leaf() {
                    true => {
                        let neurons = partners.parts(&cell).map(|neuron| neuron.bounds.center);
                        let neurons: Vec<_> = if half == [0.0; 3] { vec![middle] } else { neurons.collect() };
                        let count = neurons.len().min(SAMPLES);
                        let shift = random.uniform();
                        (0..count)
                            .map(|at| neurons[((at as f64 + shift) * neurons.len() as f64) as usize / count])
                            .collect()
                    }
                    false => vec![std::array::from_fn(|axis| {
                        middle[axis] + half[axis] * (2.0 * random.uniform() - 1.0)
                    })],
                };
                let chosen = f64::from((partners.count)(&cell.neurons));
                shares.extend(points.iter().map(|_| (nth, chosen / points.len() as f64)));
                pairs.extend(
                    points.into_iter().map(|point| if flipped { [point, center] } else { [center, point] }),
                );
            }
        }
        let (mut offsets, mut connections, mut sums) =
            (Offsets::default(), Vec::new(), vec![0.0; centers.len()]);
        offsets.measure(Level::new(), &profile.metric, pairs.len(), |at| pairs[at]);
        profile.probabilities(Level::new(), &mut offsets, &mut connections);
        for (connections, (nth, neurons)) in connections.iter_mut().zip(shares) {
            *connections *= neurons;
            sums[nth] += *connections;
        }
        let (mean, most) =
            (sums.iter().sum::<f64>() / sums.len() as f64, sums.into_iter().fold(0.0, f64::max));
        Self { offsets, connections, centers: centers.len(), mean, most }
    }

    /// How many times the mean the center with most partners has. The higher it is, the less the mean can be trusted.
    pub fn unevenness(&self) -> f64 {
        if self.mean > 0.0 { self.most / self.mean } else { f64::INFINITY }
    }

    /// The mean of a formula over the connections, if the sample found any. `draw` gives its random number.
    pub fn mean_of(&mut self, formula: &Formula, draw: &Value) -> Option<f64> {
        let (mut values, mean_draw) = (Vec::new(), draw.mean());
        self.offsets.draws = vec![mean_draw; self.connections.len()];
        self.offsets.evaluate(Level::new(), formula, &mut values);
        let connected = values.iter().zip(&self.connections).filter(|(_, connections)| **connections > 0.0);
        let (sum, all) =
            connected.fold((0.0, 0.0), |(sum, all), (value, count)| (sum + value * count, all + count));
        (all > 0.0).then(|| sum / all + self.gain_by_spread(formula, draw, mean_draw))
    }

    /// By how much a formula's mean exceeds that with the `mean_draw`, as that of `exp(draw)` does. A few connections
    /// stand for all.
    fn gain_by_spread(&mut self, formula: &Formula, draw: &Value, mean_draw: f64) -> f64 {
        let Value::Drawn(_) = draw else { return 0.0 };
        let (mut draws, widths): (Vec<_>, Vec<_>) =
            Value::shares().map(|(p, it)| (draw.quantile(p), it)).unzip();
        draws.push(mean_draw);
        let gain = |at| {
            let values = self.offsets.evaluate_one(Some(at), formula, &draws);
            values.iter().zip(&widths).map(|(it, width)| (it - values[widths.len()]) * width).sum::<f64>()
        };
        let gains = typical(self.connections.iter().copied()).into_iter().map(gain);
        gains.filter(|it| it.is_finite()).sum::<f64>() / f64::from(TYPICAL)
    }

    /// The magnitudes of a formula, each with how many connections of one center it stands for.
    /// Those at the distance 0 are left out. `draw` gives its random number.
    pub fn magnitudes_of(&mut self, formula: &Formula, draw: &Value) -> Vec<(f64, f64)> {
        let mut magnitudes = Vec::new();
        for values in self.at_quartiles(formula, draw) {
            for ((value, &count), &distance) in
                values.iter().zip(&self.connections).zip(self.offsets.distances())
            {
                if count > 0.0 && distance > 0.0 && value.is_finite() {
                    magnitudes.push((value.abs(), count / (2 * self.centers) as f64));
                }
            }
        }
        magnitudes
    }

    /// The magnitudes of a formula with each of some `draws`, for a few connections. Each stands for an equal part of the
    /// sum of all magnitudes at the quartiles of `draw`. The distance 0 is added, since the sample may miss a narrow peak.
    pub fn typical_magnitudes(&mut self, formula: &Formula, draw: &Value, draws: &[f64]) -> Vec<Vec<f64>> {
        let [lower, upper] = self.at_quartiles(formula, draw);
        let amounts = self
            .connections
            .iter()
            .enumerate()
            .map(|(at, count)| count * (lower[at].abs() + upper[at].abs()));
        let places = typical(amounts).into_iter().map(Some);
        let magnitudes =
            |at| self.offsets.evaluate_one(at, formula, draws).into_iter().map(f64::abs).collect();
        places.chain([None]).map(magnitudes).collect()
    }

    /// A formula's results for each offset, at the lower and at the upper quartile of its `draw`.
    fn at_quartiles(&mut self, formula: &Formula, draw: &Value) -> [Vec<f64>; 2] {
        [0.25, 0.75].map(|quartile| {
            let mut values = Vec::new();
            self.offsets.draws = vec![draw.quantile(quartile); self.connections.len()];
            self.offsets.evaluate(Level::new(), formula, &mut values);
            values
        })
    }
}

/// The places of a few of some `amounts`, each of which stands for an equal part of their sum.
fn typical(amounts: impl Iterator<Item = f64>) -> Vec<usize> {
    let sums = Vec::from_iter(amounts.scan(0.0, |sum, own| {
        *sum += if own.is_finite() { own } else { 0.0 };
        Some(*sum)
    }));
    let total = sums.last().copied().unwrap_or(0.0);
    let parts = (0..TYPICAL).filter(|_| total > 0.0).map(|nth| (f64::from(nth) + 0.5) / f64::from(TYPICAL));
    parts.map(|share| sums.partition_point(|&sum| sum < total * share)).collect()
}

/// Cells that cover all partners within reach of some `centers`, the smaller the more they matter.
pub fn neighbourhood(profile: &Profile, centers: &Bounds, partners: Chosen) -> Vec<Cell> {
    let promising = |cell: Cell| {
        let bound = profile.envelope().get(profile.bin(centers, &cell.bounds) as usize)?;
        // A cell of one neuron has no parts.
        let neurons = (partners.count)(&cell.neurons).min(cell.neurons.len() as u32 - 1);
        Some((f64::from(*bound) * f64::from(neurons), cell))
    };
    let root = partners.positions.root();
    let splits = SPLITS + root.neurons.len().ilog2();
    let mut cells = Vec::from_iter(promising(root));
    for _ in 0..splits {
        let best = (0..cells.len()).max_by(|&a, &b| cells[a].0.total_cmp(&cells[b].0));
        let Some(best) = best.filter(|&best| cells[best].0 > 0.0) else { break };
        let parts = partners.parts(&cells.swap_remove(best).1);
        cells.extend(parts.filter_map(promising));
    }
    cells.into_iter().map(|(_, cell)| cell).collect()
}

/// One population among which centers look for partners.
pub struct Partners<'a> {
    /// From the centers to these partners.
    pub profile: &'a Profile,
    /// Of the whole population.
    pub positions: &'a Positions,
    /// How many of the neurons with some indices may be chosen.
    pub count: &'a dyn Fn(&Range<u32>) -> u32,
    /// Whether this is the centers' own population, and none may choose itself.
    pub bars_itself: bool,
    /// A pair with a lower probability does not count.
    pub floor: f64,
}

impl Partners<'_> {
    /// The first of some centers that has fewer than `needed` partners in `all` populations, and how many it has.
    /// `count` says how many of the neurons with some indices are centers.
    pub fn find_shortage(
        all: &[Self],
        centers: &Positions,
        count: &dyn Fn(&Range<u32>) -> u32,
        needed: u32,
    ) -> Option<(u32, u32)> {
        let roots = all.iter().map(|partners| (partners, partners.positions.root())).collect();
        shortage(centers, &centers.root(), count, roots, needed)
    }
}

/// Goes down both trees together. It stops as soon as enough partners are sure to be in reach of a whole cell.
fn shortage(
    centers: &Positions,
    cell: &Cell,
    count: &dyn Fn(&Range<u32>) -> u32,
    mut open: Vec<(&Partners, Cell)>,
    needed: u32,
) -> Option<(u32, u32)> {
    if count(&cell.neurons) == 0 {
        return None;
    }
    let (parts, mut undecided, mut sure) = (centers.parts(cell), Vec::new(), 0);
    // The nearest come first, since they are the likeliest to be sure.
    open.sort_by_cached_key(|(partners, other)| {
        BINS as u32 - partners.profile.bin(&cell.bounds, &other.bounds)
    });
    while sure < needed
        && let Some((partners, other)) = open.pop()
    {
        let Partners { profile, positions, count, bars_itself, floor } = partners;
        let offsets = profile.metric.offsets(&cell.bounds, &other.bounds);
        let is_outside = profile.metric.is_unbroken(&offsets)
            && profile.mask().is_some_and(|mask| !mask.may_meet(&offsets));
        if is_outside || !profile.reaches(&cell.bounds, &other.bounds) || count(&other.neurons) == 0 {
            continue;
        }
        let has_itself =
            *bars_itself && other.neurons.start < cell.neurons.end && cell.neurons.start < other.neurons.end;
        if !has_itself && profile.is_at_least(*floor, &cell.bounds, &other.bounds) {
            sure += count(&other.neurons);
        } else if other.neurons.len() > 1 && (parts.is_empty() || other.bounds.width() > cell.bounds.width())
        {
            open.extend(positions.parts(&other).into_iter().map(|part| (partners, part)));
        } else if !parts.is_empty() {
            undecided.push((partners, other));
        } else if !has_itself {
            let (mut offsets, mut probability) = (Offsets::default(), Vec::new());
            let pair = [cell.bounds.center, positions.at(other.neurons.start)];
            offsets.measure(Level::baseline(), &profile.metric, 1, |_| pair);
            profile.probabilities(Level::baseline(), &mut offsets, &mut probability);
            sure += u32::from(probability[0] >= *floor);
        }
    }
    if sure >= needed {
        return None;
    }
    if parts.is_empty() {
        return Some((cell.neurons.start, sure));
    }
    let found =
        parts.iter().find_map(|part| shortage(centers, part, count, undecided.clone(), needed - sure));
    found.map(|(center, partners)| (center, partners + sure))
}
