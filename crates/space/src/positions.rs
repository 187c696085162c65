//! The positions of one population. Any of them is found without working out the others.

use std::array::from_fn;
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use ranvier_equations::Interval;
use ranvier_random::{Key, Purpose, Value, binomial};
use serde::{Deserialize, Serialize};

use crate::cell::{Cell, LatticeBox, Place};
use crate::geometry::{Bounds, Metric, Point};
use crate::mask::Mask;

/// A cell with at most this many neurons is a leaf of the tree. This decides where each neuron lies.
const MOST_IN_A_LEAF: usize = 32;
/// The lattice of drawn positions has this many points along each axis.
const QUANTILES: u32 = 1 << 31;
/// Positions are worked out and kept in chunks of this many, when one of them is first needed.
const CHUNK: u32 = 1 << 10;

/// How neurons are laid out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Arrangement {
    /// One in the middle of each of so many equal parts of the extent.
    Grid([u32; 3]),
    /// Each coordinate of each neuron is drawn independently.
    Drawn {
        /// For x, y and z.
        axes: Box<[Value; 3]>,
        /// Keys the draws.
        seed: u64,
    },
    /// In the order in which they were given.
    Given(Arc<[Point]>),
}

/// Where the neurons of a population lie.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Positions {
    size: u32,
    /// 2 or 3.
    pub dimensions: usize,
    /// All neurons lie within these.
    pub extent: Bounds,
    /// An axis that wraps does so after the length of the extent.
    pub metric: Metric,
    /// How the neurons are laid out.
    pub arrangement: Arrangement,
    #[serde(skip)]
    cache: Cache,
}

/// What has been worked out so far. Copies share it, and it plays no part in a comparison.
#[derive(Clone, Default)]
struct Cache {
    chunks: Arc<OnceLock<Box<[Chunk]>>>,
    /// For given positions, the bounds of each node.
    nodes: Arc<OnceLock<Vec<Bounds>>>,
    spacing: OnceLock<Point>,
}

type Chunk = OnceLock<ChunkPoints>;
type ChunkPoints = Box<[Point; CHUNK as usize]>;

impl Positions {
    /// The `arrangement` must be for `size` neurons, and keep them within the `extent`.
    pub fn new(
        size: u32,
        dimensions: usize,
        extent: Bounds,
        wraps: [bool; 3],
        arrangement: Arrangement,
    ) -> Self {
        let metric = Metric::new(from_fn(|axis| wraps[axis].then(|| 2.0 * extent.half[axis])));
        Self { size, dimensions, extent, metric, arrangement, cache: Cache::default() }
    }

    /// The position of the neuron with this `index`. Its neighbours' are then kept too.
    #[inline]
    pub fn at(&self, index: u32) -> Point {
        self.lookup()(index)
    }

    /// [`Self::at`], for calling in a loop.
    #[inline(always)]
    pub fn lookup(&self) -> impl Fn(u32) -> Point {
        let chunks = &**self
            .cache
            .chunks
            .get_or_init(|| vec![Chunk::new(); self.size.div_ceil(CHUNK) as usize].into());
        #[inline(always)]
        move |index| {
            let chunk = &chunks[(index / CHUNK) as usize];
            chunk.get().unwrap_or_else(|| self.fill(chunk, index / CHUNK * CHUNK))[(index % CHUNK) as usize]
        }
    }

    #[cold]
    fn fill<'a>(&self, chunk: &'a Chunk, first: u32) -> &'a ChunkPoints {
        chunk.get_or_init(|| {
            let mut points = self.of(first..first.saturating_add(CHUNK));
            points.resize(CHUNK as usize, Point::default());
            points.try_into().expect("it has that length")
        })
    }

    /// The positions of some neurons, which are not kept.
    pub fn of(&self, neurons: Range<u32>) -> Vec<Point> {
        let mut points = Vec::new();
        self.descend(|cell| {
            let wanted = neurons.start.max(cell.neurons.start)..neurons.end.min(cell.neurons.end);
            if cell.is_leaf() {
                points.extend(wanted.clone().map(|index| self.in_leaf(cell, index)));
            }
            !cell.is_leaf() && !wanted.is_empty()
        });
        points
    }

    /// The indices of the neurons inside a `region`, ascending. It may reach across an edge that wraps.
    pub fn within(&self, region: &Mask) -> Vec<u32> {
        let center = Bounds::point(region.bounds().center);
        let mut indices = Vec::new();
        self.descend(|cell| {
            let offsets = self.metric.offsets(&center, &cell.bounds);
            let nearest =
                Bounds { center: from_fn(|axis| center.center[axis] + offsets.center[axis]), ..offsets };
            let is_unbroken = self.metric.is_unbroken(&offsets);
            let is_inside = match cell.place {
                Place::Neuron => region.contains(nearest.center),
                _ => is_unbroken && region.contains_all(&nearest),
            };
            indices.extend(is_inside.then(|| cell.neurons.clone()).into_iter().flatten());
            !is_inside && (!is_unbroken || region.may_meet(&nearest))
        });
        indices
    }

    /// Whether some neuron lies exactly halfway round an `axis` from one of the `others`, but for rounding. For drawn
    /// positions that is taken never to happen.
    pub fn has_opposite(&self, others: &Self, axis: usize) -> bool {
        let is_drawn = [self, others].iter().any(|it| matches!(it.arrangement, Arrangement::Drawn { .. }));
        let Some(period) = self.metric.period(axis).filter(|_| !is_drawn) else { return false };
        let wrapped =
            |positions: &Self, index, shift| self.metric.wrap(axis, positions.at(index)[axis] + shift);
        let mut theirs = Vec::from_iter((0..others.size).map(|index| wrapped(others, index, 0.0)));
        theirs.sort_unstable_by(f64::total_cmp);
        (0..self.size).map(|index| wrapped(self, index, period / 2.0)).any(|opposite| {
            let next = theirs.partition_point(|&it| it < opposite);
            let nearest = [next, next + theirs.len() - 1].map(|at| theirs[at % theirs.len()]);
            nearest.iter().any(|it| self.metric.wrap(axis, it - opposite).abs() <= 1e-9 * period)
        })
    }

    /// Covers some `neurons` with the largest cells that have at `most` so many, in order. The first and the last may
    /// have others too. The cells do not depend on the neurons that are asked for.
    pub fn cells(&self, neurons: &Range<u32>, most: u32) -> Vec<Cell> {
        let mut cells = Vec::new();
        self.descend(|cell| {
            let is_wanted = cell.neurons.start < neurons.end && neurons.start < cell.neurons.end;
            let is_small = cell.neurons.len() <= most.max(1) as usize;
            cells.extend((is_wanted && is_small).then(|| cell.clone()));
            is_wanted && !is_small
        });
        cells
    }

    /// Shows cells in the order of their neurons, from the root down to single neurons. `enter` says whether to go on
    /// into a cell.
    pub fn descend(&self, mut enter: impl FnMut(&Cell) -> bool) {
        let mut open = vec![self.root()];
        while let Some(cell) = open.pop() {
            if enter(&cell) {
                open.extend(self.parts(&cell).into_iter().rev());
            }
        }
    }

    /// The cell of all neurons.
    pub fn root(&self) -> Cell {
        match &self.arrangement {
            Arrangement::Grid(shape) => {
                self.on_lattice(0..self.size, LatticeBox::whole(*shape), Key::root(0))
            }
            Arrangement::Drawn { seed, .. } => {
                let len = from_fn(|axis| if axis < self.dimensions { QUANTILES } else { 1 });
                self.on_lattice(0..self.size, LatticeBox::whole(len), Key::root(*seed))
            }
            Arrangement::Given(_) => self.node(0..self.size, 1),
        }
    }

    /// The cells that one is made of, in order. Those of a leaf are its neurons, which have none.
    pub fn parts(&self, cell: &Cell) -> Vec<Cell> {
        let Range { start, end } = cell.neurons;
        match &cell.place {
            Place::Neuron => Vec::new(),
            _ if cell.is_leaf() => Vec::from_iter((start..end).map(|index| Cell {
                neurons: index..index + 1,
                bounds: Bounds::point(self.in_leaf(cell, index)),
                place: Place::Neuron,
            })),
            Place::Node(node) => {
                let middle = start.midpoint(end);
                vec![self.node(start..middle, 2 * node), self.node(middle..end, 2 * node + 1)]
            }
            Place::Lattice(lattice, key) => {
                let parts: Vec<_> = lattice.parts(self.spacing()).collect();
                let (mut next, mut random, count) = (start, key.stream(), parts.len() as u32);
                let cells = (0..).zip(parts).filter_map(|(nth, part)| {
                    let neurons = match self.arrangement {
                        Arrangement::Grid(_) => part.len.into_iter().product(),
                        _ => binomial((end - next).into(), 1.0 / f64::from(count - nth), &mut random) as u32,
                    };
                    next += neurons;
                    (neurons > 0)
                        .then(|| self.on_lattice(next - neurons..next, part, key.child(Purpose::Half, nth)))
                });
                cells.collect()
            }
        }
    }

    fn in_leaf(&self, leaf: &Cell, index: u32) -> Point {
        let nth = index - leaf.neurons.start;
        match (&self.arrangement, &leaf.place) {
            (Arrangement::Given(points), _) => points[index as usize],
            (Arrangement::Grid(_), Place::Lattice(LatticeBox { first, len, .. }, _)) => {
                let steps = [nth % len[0], nth / len[0] % len[1], nth / len[0] / len[1]];
                from_fn(|axis| self.coordinate(axis, f64::from(first[axis] + steps[axis]) + 0.5))
            }
            (_, Place::Lattice(LatticeBox { first, len, .. }, key)) => from_fn(|axis| {
                let share = key.uniform(3 * nth + axis as u32);
                self.coordinate(axis, f64::from(first[axis]) + share * f64::from(len[axis]))
            }),
            _ => leaf.bounds.center,
        }
    }

    /// The coordinate that lies so many steps of the lattice along an axis.
    fn coordinate(&self, axis: usize, steps: f64) -> f64 {
        match &self.arrangement {
            Arrangement::Drawn { axes, .. } => axes[axis].quantile(steps / f64::from(QUANTILES)),
            _ => self.extent.center[axis] - self.extent.half[axis] + steps * self.spacing()[axis],
        }
    }

    /// The typical distance between two points of the lattice, along each axis.
    fn spacing(&self) -> Point {
        *self.cache.spacing.get_or_init(|| {
            from_fn(|axis| match &self.arrangement {
                Arrangement::Grid(shape) => 2.0 * self.extent.half[axis] / f64::from(shape[axis]),
                Arrangement::Drawn { axes, .. } => {
                    2.0 * (axes[axis].quantile(0.75) - axes[axis].quantile(0.25)) / f64::from(QUANTILES)
                }
                Arrangement::Given(_) => 0.0,
            })
        })
    }

    fn on_lattice(&self, neurons: Range<u32>, lattice: LatticeBox, key: Key) -> Cell {
        let margin = if let Arrangement::Grid(_) = self.arrangement { 0.5 } else { 0.0 };
        let axes = from_fn(|axis| {
            let (first, len) = (f64::from(lattice.first[axis]), f64::from(lattice.len[axis]));
            Interval::new(self.coordinate(axis, first + margin), self.coordinate(axis, first + len - margin))
        });
        Cell { neurons, bounds: Bounds::spanning(axes), place: Place::Lattice(lattice, key) }
    }

    fn node(&self, neurons: Range<u32>, node: usize) -> Cell {
        fn fill(nodes: &mut Vec<Bounds>, node: usize, points: &[Point]) -> Bounds {
            let (lower, upper) = points.split_at(points.len() / 2);
            let bounds = match points.len() {
                ..=MOST_IN_A_LEAF => Bounds::around(points),
                _ => fill(nodes, 2 * node, lower).hull(fill(nodes, 2 * node + 1, upper)),
            };
            nodes.resize(nodes.len().max(node + 1), bounds);
            nodes[node] = bounds;
            bounds
        }
        let nodes = self.cache.nodes.get_or_init(|| {
            let mut nodes = Vec::new();
            if let Arrangement::Given(points) = &self.arrangement {
                fill(&mut nodes, 1, points);
            }
            nodes
        });
        Cell { neurons, bounds: nodes[node], place: Place::Node(node) }
    }
}

impl Cell {
    /// Whether its parts, if it has any, are single neurons.
    pub(crate) fn is_leaf(&self) -> bool {
        self.neurons.len() <= MOST_IN_A_LEAF
    }
}

impl PartialEq for Cache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl fmt::Debug for Cache {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}
