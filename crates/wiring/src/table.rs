//! Synapses that have a state of their own, such as a weight that changes, and are therefore kept one by one.
//!
//! A spike needs them by source. Their state is saved by target, since it moves with that neuron:
//!
//! ```text
//! in memory:  a row for each source,  ordered by target, delay and initial weight
//! saved:      a list for each target, ordered by source, delay and initial weight
//! ```
//!
//! Neither order depends on how the targets are cut into tables. Synapses that tie are the same in every respect.

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;
use ranvier_model::{ElementType, ModelError, NeuronId, NeuronStates, StateColumn, Step};
use ranvier_simd::hints;

use crate::listing::Listing;
use crate::{MOST_NEURONS, RowIndex};

/// The synapses of one projection onto at most [`MOST_NEURONS`] consecutive neurons. They are numbered row after row.
pub struct SynapseTable {
    /// The targets. A target's *place* is counted from the first.
    pub neurons: Range<NeuronId>,
    /// The source of each row, ascending. No row is empty.
    pub sources: Vec<NeuronId>,
    /// The place of each synapse's target.
    pub places: Vec<u16>,
    /// The shortest delay that the projection can have.
    pub least_delay: Step,
    /// By how many steps each synapse's delay is longer. Empty if the projection has only one.
    pub extra_delays: Vec<u16>,
    /// The number of each row's first synapse, and then of all.
    starts: Vec<usize>,
    /// The number of synapses onto the places before each, and then of all.
    onto_earlier: Vec<usize>,
    /// Each source, counted from the first that has a row, has one entry here if it has a row.
    rows: RowIndex,
    /// The values of the last column that was saved under each name. Fresh memory takes far longer to get than to
    /// fill, so the next copy goes into the same memory if nobody reads that any more.
    last_saved: HashMap<String, Bytes>,
}

impl SynapseTable {
    /// The synapses of a `listing`, and the initial weight of each.
    ///
    /// They are made twice, first to count them, so that no more memory is needed than the table takes in the end.
    pub fn new(listing: &Listing) -> Result<(Self, Vec<f64>), ModelError> {
        let (network, neurons) = (listing.network, listing.targets.clone());
        assert!(neurons.len() <= MOST_NEURONS as usize, "a place has 13 bits");
        let projection = &network.projections[listing.index];
        let delays = network.delay_steps(projection);
        let (mut lengths, mut onto_earlier) = (SourceCounts::default(), vec![0; neurons.len() + 1]);
        listing.emit(&mut |synapse| {
            lengths.add(synapse.source);
            onto_earlier[(synapse.target - neurons.start) as usize + 1] += 1;
        })?;
        (1..onto_earlier.len()).for_each(|place| onto_earlier[place] += onto_earlier[place - 1]);
        let (sources, mut starts) = lengths.into_rows();
        let count = starts[sources.len()];
        let first = sources.first().copied().unwrap_or(0);
        let mut rows = RowIndex::new(sources.last().map_or(1, |last| last - first + 1), sources.len() as f64);
        sources.iter().for_each(|source| rows.extend(source - first, &[1]));

        let (mut places, mut weights) = (zeros(count), zeros(count));
        let mut extra_delays = zeros(if delays.start() < delays.end() { count } else { 0 });
        listing.emit(&mut |synapse| {
            let end = &mut starts[rows.of(synapse.source - first).start as usize];
            (places[*end], weights[*end]) = ((synapse.target - neurons.start) as u16, synapse.weight);
            if let Some(extra) = extra_delays.get_mut(*end) {
                *extra = (synapse.delay_steps - delays.start()) as u16;
            }
            *end += 1;
        })?;
        // Each start has moved on to that of the next row.
        starts.rotate_right(1);
        starts[0] = 0;
        let least_delay = *delays.start();
        let mut table = Self {
            neurons,
            sources,
            places,
            least_delay,
            extra_delays,
            starts,
            onto_earlier,
            rows,
            last_saved: HashMap::new(),
        };
        table.sort_rows(&mut weights);
        Ok((table, weights))
    }

    /// The memory that a table takes with so many `synapses` from so many `rows`, without their state.
    pub fn bytes(synapses: f64, rows: f64, has_one_delay: bool) -> f64 {
        synapses * if has_one_delay { 2.0 } else { 4.0 } + rows * 20.0
    }

    /// The number of a source's row, if it has one.
    #[inline]
    pub fn row_of(&self, source: NeuronId) -> Option<usize> {
        let entry = self.rows.of(source.checked_sub(*self.sources.first()?)?);
        (!entry.is_empty()).then_some(entry.start as usize)
    }

    /// The numbers of a row's synapses.
    #[inline]
    pub fn row(&self, row: usize) -> Range<usize> {
        self.starts[row]..self.starts[row + 1]
    }

    /// The delay of the synapse with this number.
    pub fn delay_steps(&self, synapse: usize) -> Step {
        self.least_delay + self.extra_delays.get(synapse).map_or(0, |&extra| extra.into())
    }

    /// The places of those of these `neurons` that it has.
    pub fn places_of(&self, neurons: &Range<NeuronId>) -> Range<usize> {
        let place =
            |id: NeuronId| (id.clamp(self.neurons.start, self.neurons.end) - self.neurons.start) as usize;
        place(neurons.start)..place(neurons.end)
    }

    /// The number of synapses onto some `places`.
    pub fn count_onto(&self, places: &Range<usize>) -> usize {
        self.onto_earlier[places.end] - self.onto_earlier[places.start]
    }

    /// Each row that has any synapses onto some `places`, with the numbers of those.
    pub fn rows_onto(&self, places: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
        let rows = (0..self.sources.len()).map(move |row| {
            let all = self.row(row);
            let before =
                |end| all.start + self.places[all.clone()].partition_point(|&it| usize::from(it) < end);
            (
                row,
                if places.len() == self.neurons.len() {
                    all.clone()
                } else {
                    before(places.start)..before(places.end)
                },
            )
        });
        rows.filter(|(_, synapses)| !synapses.is_empty())
    }

    /// Calls `visit` for each synapse onto some `places`: with its row, its number, and its position in the saved
    /// lists of those targets when they are laid end to end.
    pub fn visit_saved(&self, places: Range<usize>, mut visit: impl FnMut(usize, usize, usize)) {
        let first = self.onto_earlier[places.start];
        let mut next: Vec<_> =
            self.onto_earlier[places.clone()].iter().map(|earlier| earlier - first).collect();
        for (row, synapses) in self.rows_onto(places.clone()) {
            for (synapse, &place) in synapses.clone().zip(&self.places[synapses]) {
                let next = &mut next[usize::from(place) - places.start];
                visit(row, synapse, *next);
                *next += 1;
            }
        }
    }

    /// A column with the `values` of the synapses onto some `places`.
    pub fn save(&mut self, name: &str, values: &[f64], places: Range<usize>) -> StateColumn {
        let len = self.count_onto(&places) * size_of::<f64>();
        let reused = self.last_saved.remove(name).and_then(|last| last.try_into_mut().ok());
        let mut bytes: Vec<u8> = reused.filter(|it| it.len() == len).map_or_else(|| zeros(len), Vec::from);
        let saved = bytes.as_chunks_mut().0;
        self.visit_saved(places.clone(), |_, synapse, position| {
            saved[position] = values[synapse].to_le_bytes()
        });
        let column = StateColumn::of_lists(name, ElementType::F64, self.indegrees(places), bytes);
        self.last_saved.insert(name.to_owned(), column.values.clone());
        column
    }

    /// Gives up the memory that [`save`](Self::save) keeps for the next time.
    pub fn free_saved(&mut self) {
        self.last_saved.clear();
    }

    /// Sets the `values` of the synapses onto the neurons of `states`, all of which must be its own.
    /// `None` if they have no column of this `name` that fits.
    pub fn load(&self, name: &str, values: &mut [f64], states: &NeuronStates) -> Option<()> {
        let places = self.places_of(&states.neurons);
        let column = states.column(name).filter(|column| column.element == ElementType::F64)?;
        column.list_lengths()?.eq(self.indegrees(places.clone())).then_some(())?;
        let saved = column.values.as_chunks().0;
        self.visit_saved(places, |_, synapse, position| {
            values[synapse] = f64::from_le_bytes(saved[position])
        });
        Some(())
    }

    fn indegrees(&self, places: Range<usize>) -> impl Iterator<Item = u32> {
        places.map(|place| self.count_onto(&(place..place + 1)) as u32)
    }

    fn sort_rows(&mut self, weights: &mut [f64]) {
        let are_alike = self.extra_delays.is_empty() && weights.iter().all(|weight| *weight == weights[0]);
        let mut sorted = Vec::new();
        for row in 0..self.sources.len() {
            let synapses = self.row(row);
            if are_alike {
                self.places[synapses].sort_unstable();
                continue;
            }
            let key =
                |at: usize| (self.places[at], self.extra_delays.get(at).copied(), weights[at].to_bits());
            sorted.extend(synapses.clone().map(key));
            sorted.sort_unstable();
            for (at, (place, extra_delay, weight)) in synapses.zip(sorted.drain(..)) {
                (self.places[at], weights[at]) = (place, f64::from_bits(weight));
                extra_delay.into_iter().for_each(|extra| self.extra_delays[at] = extra);
            }
        }
    }
}

/// How many synapses each source has. Its memory follows the sources that have any, and not their population.
#[derive(Default)]
struct SourceCounts {
    counts: Vec<(NeuronId, usize)>,
    /// So many of the first ascend, and have each source once.
    merged: usize,
}

impl SourceCounts {
    /// Fewer counts are not worth merging before the end.
    const FEW: usize = 1 << 16;

    fn add(&mut self, source: NeuronId) {
        match self.counts.last_mut() {
            Some((last, count)) if *last == source => *count += 1,
            _ => self.counts.push((source, 1)),
        }
        if self.counts.len() > Self::FEW + 2 * self.merged {
            self.merge();
        }
    }

    fn merge(&mut self) {
        // Sources come in long ascending runs, of which the stable sort makes use.
        self.counts.sort_by_key(|&(source, _)| source);
        self.counts.dedup_by(|later, earlier| {
            let is_same = later.0 == earlier.0;
            earlier.1 += if is_same { later.1 } else { 0 };
            is_same
        });
        self.merged = self.counts.len();
    }

    /// The sources in order, and the number of synapses before each and then of all.
    fn into_rows(mut self) -> (Vec<NeuronId>, Vec<usize>) {
        self.merge();
        let mut starts = Vec::with_capacity(self.counts.len() + 1);
        starts.push(0);
        self.counts.iter().for_each(|(_, count)| starts.push(starts[starts.len() - 1] + count));
        (self.counts.iter().map(|&(source, _)| source).collect(), starts)
    }
}

/// In large pages if they are many, since they are written all over at once.
fn zeros<T: Clone + Default>(len: usize) -> Vec<T> {
    let mut values = hints::with_huge_pages(len);
    values.resize(len, T::default());
    values
}
