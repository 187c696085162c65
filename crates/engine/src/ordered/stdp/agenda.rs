//! The projections onto a block that have spikes to take, as a pipeline.
//!
//! A spike misses the cache twice, in the index of the rows and in its row. So while one projection is computed, the first rows of
//! the next are fetched, and the index of the one after that.

use super::batch::RowScratch;
use super::presynaptic::PresynapticSpike;
use super::projection::PlasticProjection;
use super::rows::Rows;

#[derive(Default)]
pub struct Agenda {
    /// The first `len` are in use. The others keep their memory.
    items: Vec<Item>,
    len: usize,
    /// How many have been handed out.
    taken: usize,
    /// Those of the next item.
    rows: Rows,
}

#[derive(Default)]
struct Item {
    /// Its number among those of the block's input.
    projection: usize,
    spikes: Vec<PresynapticSpike>,
    notes: Vec<f64>,
}

impl Agenda {
    /// Adds a `projection` with the spikes and the notes that `find` gives, if there are any.
    pub fn add(&mut self, projection: usize, find: impl FnOnce(&mut Vec<PresynapticSpike>, &mut Vec<f64>)) {
        if self.items.len() == self.len {
            self.items.push(Item::default());
        }
        let item = &mut self.items[self.len];
        item.projection = projection;
        find(&mut item.spikes, &mut item.notes);
        self.len += usize::from(!item.spikes.is_empty());
    }

    /// Gives the number of the next of the `projections`, and puts its spikes and its rows into the `scratch`. After the last it is empty again.
    pub fn next(&mut self, projections: &[PlasticProjection], scratch: &mut RowScratch) -> Option<usize> {
        let Self { items, len, taken, rows } = self;
        let table = |item: &Item| &projections[item.projection].synapses.table;
        let queue_index = |item: &Item, rows: &mut Rows| {
            table(item).queue_index(item.spikes.iter().map(|spike| spike.source), &mut rows.memory);
        };
        let Some((item, later)) = items[*taken..*len].split_first_mut() else {
            (*len, *taken) = (0, 0);
            return None;
        };
        if *taken == 0 {
            scratch.rows.memory.clear();
            [&*item].into_iter().chain(later.first()).for_each(|it| queue_index(it, &mut scratch.rows));
            scratch.rows.memory.fetch_all();
            rows.find(table(item), &item.spikes);
        }
        scratch.rows.memory.fetch_all();
        std::mem::swap(&mut scratch.rows, rows);
        std::mem::swap(&mut scratch.spikes, &mut item.spikes);
        std::mem::swap(&mut scratch.notes, &mut item.notes);
        if let Some(next) = later.first() {
            rows.find(table(next), &next.spikes);
            later.get(1).into_iter().for_each(|it| queue_index(it, &mut scratch.rows));
            scratch.rows.fetch_start_of(rows);
        }
        *taken += 1;
        Some(item.projection)
    }
}
