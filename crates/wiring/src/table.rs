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

mod by_target;
mod records;
mod sorting;

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;
use ranvier_model::{ElementType, ModelError, NeuronId, NeuronStates, StateColumn, Step, Synapse};
use ranvier_simd::hints;

pub use self::by_target::{SLICE_LANES, TargetColumns, TargetOrder, TargetSlice};
pub use self::records::{PlacedWeight, SynapseRecords};
use self::sorting::SortedRows;
use crate::listing::Listing;
use crate::{MOST_NEURONS, RowIndex, Wiring};

/// Saving and loading go through thousands of lists at once, more than the CPU follows. So each asks for its next cache line.
const VALUES_A_LINE: usize = 8;

/// The synapses of one projection onto consecutive neurons: at most [`MOST_NEURONS`], or 2¹⁶ if they are drawn from tiles.
/// They are numbered row after row.
pub struct SynapseTable {
    /// The targets. A target's *place* is counted from the first.
    pub neurons: Range<NeuronId>,
    /// The shortest delay that the projection can have.
    pub least_delay: Step,
    /// By the number of a synapse.
    pub records: SynapseRecords,
    /// Each place that has synapses, with the number of those onto it and the earlier ones.
    onto_through: Box<[(u16, u32)]>,
    /// The first source that has a row. The `rows` count from it.
    first_source: NeuronId,
    rows: RowIndex,
    /// The values of the last column that was saved under each name. Fresh memory takes far longer to get than to
    /// fill, so the next copy goes into the same memory if nobody reads that any more.
    last_saved: HashMap<String, Bytes>,
}

impl SynapseTable {
    /// The synapses of a `listing`, with so many `values` each. The first is its weight, kept within some `bounds`.
    pub fn new(listing: &Listing, values: usize, bounds: (f64, f64)) -> Result<Self, ModelError> {
        let (network, neurons) = (listing.network, listing.targets.clone());
        let projection = &network.projections[listing.index];
        let has_tiles = matches!(Wiring::of(network, projection), Wiring::Drawn(_));
        assert!(neurons.len() <= if has_tiles { 1 << u16::BITS } else { MOST_NEURONS as usize });
        let delays = network.delay_steps(projection);
        let (has_one_delay, least_delay) = (delays.start() == delays.end(), *delays.start());
        // Room that stays unused takes no memory, and room that has to grow gets no huge pages.
        let is_listed = projection.rule.list().is_some();
        let expected = if is_listed { 0.0 } else { network.expected_onto(projection, &neurons) };
        let room = (expected + 6.0 * expected.sqrt()) as usize;
        let mut records = SynapseRecords::new(values, has_one_delay, room);
        let mut rows = SortedRows { indegrees: vec![0; neurons.len()], ..SortedRows::default() };
        let bounded = |weight: &f64| weight.clamp(bounds.0, bounds.1);
        listing.emit_chunks(usize::MAX, &mut |chunk| {
            if has_one_delay {
                rows.sort::<1>(chunk, neurons.start, least_delay);
                records.extend::<1>(rows.words.as_chunks().0, rows.weights.iter().map(bounded));
            } else {
                rows.sort::<2>(chunk, neurons.start, least_delay);
                records.extend::<2>(rows.words.as_chunks().0, rows.weights.iter().map(bounded));
            }
        })?;
        let SortedRows { lengths, indegrees, .. } = rows;
        if records.len() > u32::MAX as usize {
            let (number, count, targets) = (projection.number, records.len(), neurons.len());
            return Err(ModelError::invalid(
                format!(
                    "projection {number} has {count} synapses with a state onto {targets} neurons, too many for one thread"
                ),
                "give the run more threads or ranks",
            ));
        }
        let onto_through =
            (0..=u16::MAX).zip(indegrees).filter(|it| it.1 > 0).scan(0, |count, (place, indegree)| {
                *count += indegree as u32;
                Some((place, *count))
            });
        let onto_through = Box::from_iter(onto_through);
        let first_source = lengths.first().map_or(0, |row| row.0);
        let mut rows =
            RowIndex::new(lengths.last().map_or(1, |row| row.0 - first_source + 1), lengths.len() as f64);
        lengths.into_iter().for_each(|(source, len)| rows.extend(source - first_source, &[len]));
        records.shrink_to(room);
        Ok(Self {
            neurons,
            least_delay,
            records,
            onto_through,
            first_source,
            rows,
            last_saved: HashMap::new(),
        })
    }

    /// Moves the values of its synapses into [columns by target](TargetColumns). They are read and set as before, but more slowly.
    /// Unless the slots have to `name` their synapses and sources, it saves the memory for that.
    pub fn order_by_target(&mut self, name: bool) {
        let mut columns = TargetColumns::new(self, self.records.bytes_each() / size_of::<f64>());
        if !name {
            (columns.order.synapses, columns.order.sources, columns.order.repeats) = Default::default();
        }
        self.records.move_values_to(columns);
    }

    /// The memory that a table takes with so many `synapses` among so many `sources` and `targets`, without their state.
    pub fn bytes(synapses: f64, [sources, targets]: [f64; 2], has_one_delay: bool) -> f64 {
        synapses * if has_one_delay { 2.0 } else { 4.0 }
            + targets.min(synapses) * size_of::<(u16, u32)>() as f64
            + RowIndex::expected_bytes(sources.max(1.0) as u32, synapses)
    }

    /// The numbers of a source's synapses.
    #[inline(always)]
    pub fn row(&self, source: NeuronId) -> Range<usize> {
        let synapses = self.rows.of(source.wrapping_sub(self.first_source));
        synapses.start as usize..synapses.end as usize
    }

    /// Asks for the memory that [`Self::row`] will read first for each of some `sources`.
    #[inline(always)]
    pub fn prefetch_index(&self, sources: impl Iterator<Item = NeuronId>) {
        for source in sources.map(|it| it.wrapping_sub(self.first_source)) {
            // A row's end may lie in the next cache line.
            self.rows.prefetch(source);
            self.rows.prefetch(source.wrapping_add(1));
        }
    }

    /// Each source that has synapses with their numbers, in order.
    pub fn rows(&self) -> impl Iterator<Item = (NeuronId, Range<usize>)> {
        self.rows.rows().map(|(source, it)| (self.first_source + source, it.start as usize..it.end as usize))
    }

    /// The place of a synapse's target.
    #[inline(always)]
    pub fn place(&self, synapse: usize) -> usize {
        self.records.place(synapse)
    }

    /// The delay of the synapse with this number.
    #[inline(always)]
    pub fn delay_steps(&self, synapse: usize) -> Step {
        self.least_delay + self.records.extra_delay(synapse)
    }

    /// The synapse with this `number`, which is in the row of this `source`.
    #[inline(always)]
    pub fn synapse(&self, source: NeuronId, number: usize, weight: f64) -> Synapse {
        let target = self.neurons.start + self.place(number) as NeuronId;
        Synapse { source, target, weight, delay_steps: self.delay_steps(number) }
    }

    /// The places of those of these `neurons` that it has.
    pub fn places_of(&self, neurons: &Range<NeuronId>) -> Range<usize> {
        let place =
            |id: NeuronId| (id.clamp(self.neurons.start, self.neurons.end) - self.neurons.start) as usize;
        place(neurons.start)..place(neurons.end)
    }

    /// The number of synapses onto some `places`.
    pub fn count_onto(&self, places: &Range<usize>) -> usize {
        let before = |place| self.onto_through[..self.targets_before(place)].last().map_or(0, |it| it.1);
        (before(places.end) - before(places.start)) as usize
    }

    /// Whether the target at a `place` has any synapses.
    pub fn has_any_onto(&self, place: usize) -> bool {
        self.count_onto(&(place..place + 1)) > 0
    }

    /// How many of the places before this one have synapses.
    fn targets_before(&self, place: usize) -> usize {
        if self.onto_through.len() == self.neurons.len() {
            return place;
        }
        self.onto_through.partition_point(|it| usize::from(it.0) < place)
    }

    /// Each source that has any synapses onto some `places`, with the numbers of those.
    pub fn rows_onto(&self, places: Range<usize>) -> impl Iterator<Item = (NeuronId, Range<usize>)> {
        let rows = self
            .rows()
            .take(if places.is_empty() { 0 } else { usize::MAX })
            .map(move |(source, row)| (source, self.records.onto(row, &places, self.neurons.len())));
        rows.filter(|(_, synapses)| !synapses.is_empty())
    }

    /// Calls `visit` for each synapse onto some `places`: with its source, its number, and its position in the saved
    /// lists of those targets when they are laid end to end.
    #[inline]
    pub fn visit_saved(&self, places: Range<usize>, mut visit: impl FnMut(NeuronId, usize, usize)) {
        let mut next = self.list_starts(&places);
        for (source, synapses) in self.rows_onto(places.clone()) {
            for synapse in synapses {
                let next = &mut next[self.place(synapse) - places.start];
                visit(source, synapse, *next as usize);
                *next += 1;
            }
        }
    }

    /// A column with a `value` of each synapse onto some `places`.
    pub fn save(
        &mut self,
        name: &str,
        places: Range<usize>,
        value: impl Fn(&SynapseRecords, usize) -> f64,
    ) -> StateColumn {
        self.save_with(name, places.clone(), |table, saved| table.copy_saved(places, saved, value))
    }

    /// The same, where the caller has to `fill` the column's values, perhaps in [parts](Self::copy_saved).
    pub fn save_with(
        &mut self,
        name: &str,
        places: Range<usize>,
        fill: impl FnOnce(&Self, &mut [[u8; 8]]),
    ) -> StateColumn {
        let len = self.count_onto(&places) * size_of::<f64>();
        let reused = self.last_saved.remove(name).and_then(|last| last.try_into_mut().ok());
        let mut bytes: Vec<u8> = reused.filter(|it| it.len() == len).map_or_else(|| zeros(len), Vec::from);
        fill(self, bytes.as_chunks_mut().0);
        let column = StateColumn::of_lists(name, ElementType::F64, self.indegrees(places), bytes);
        self.last_saved.insert(name.to_owned(), column.values.clone());
        column
    }

    /// Fills the `saved` lists of some `places`, laid end to end, with a `value` of each synapse onto those.
    pub fn copy_saved(
        &self,
        places: Range<usize>,
        saved: &mut [[u8; 8]],
        value: impl Fn(&SynapseRecords, usize) -> f64,
    ) {
        self.visit_saved(places, |_, synapse, position| {
            hints::prefetch(saved, position + VALUES_A_LINE);
            self.records.prefetch_ahead(synapse);
            saved[position] = value(&self.records, synapse).to_le_bytes()
        });
    }

    /// Gives up the memory that [`save`](Self::save) keeps for the next time.
    pub fn free_saved(&mut self) {
        self.last_saved.clear();
    }

    /// Has `set` take the value of each synapse onto the neurons of `states`, all of which must be its own.
    /// `None` if they have no column of this `name` that fits.
    pub fn load(
        &mut self,
        name: &str,
        states: &NeuronStates,
        mut set: impl FnMut(&mut SynapseRecords, usize, f64),
    ) -> Option<()> {
        let places = self.places_of(&states.neurons);
        let column = states.column(name).filter(|column| column.element == ElementType::F64)?;
        column.list_lengths()?.eq(self.indegrees(places.clone())).then_some(())?;
        let saved = column.values.as_chunks().0;
        let mut next = self.list_starts(&places);
        for (_, row) in self.rows.rows() {
            for synapse in
                self.records.onto(row.start as usize..row.end as usize, &places, self.neurons.len())
            {
                let next = &mut next[self.records.place(synapse) - places.start];
                hints::prefetch(saved, *next as usize + VALUES_A_LINE);
                set(&mut self.records, synapse, f64::from_le_bytes(saved[*next as usize]));
                *next += 1;
            }
        }
        Some(())
    }

    /// Where the saved list of each of some `places` begins, when they are laid end to end.
    fn list_starts(&self, places: &Range<usize>) -> Vec<u32> {
        let starts = self.indegrees(places.clone());
        starts.scan(0, |end, indegree| Some(std::mem::replace(end, *end + indegree))).collect()
    }

    fn indegrees(&self, places: Range<usize>) -> impl Iterator<Item = u32> {
        let mut later = self.onto_through[self.targets_before(places.start)..].iter().peekable();
        let mut count = self.count_onto(&(0..places.start)) as u32;
        places.map(move |place| {
            let own = later.next_if(|it| usize::from(it.0) == place);
            own.map_or(0, |&(_, through)| through - std::mem::replace(&mut count, through))
        })
    }
}

/// In large pages if they are many, since they are written all over at once. Fresh pages are first touched by the threads that fill them.
fn zeros(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    hints::advise_huge_pages(&mut bytes);
    bytes
}
