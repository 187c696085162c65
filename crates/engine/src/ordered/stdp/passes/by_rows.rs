//! A sweep over synapses whose values lie in records, row after row. It copies a batch of them into columns, and back.

use std::iter::once;
use std::ops::Range;

use ranvier_simd::hints::Prefetcher;
use ranvier_simd::{dispatch, unrolled};

use super::sweep::{BoundSweep, Input, Moment, Output, SweepScratch};
use crate::ordered::stdp::draws::SynapseNames;
use crate::ordered::stdp::row_groups::Row;
use crate::ordered::stdp::synapses::PlasticSynapses;

/// The columns of so many synapses stay in the first cache, beside their records.
const BATCH: usize = 512;
const CACHE_LINE: usize = 64;

impl BoundSweep {
    pub(super) fn run_by_rows(
        &self,
        synapses: &mut PlasticSynapses,
        moment: &Moment,
        sums: &mut [Vec<f64>],
        SweepScratch { columns, program, of_targets, words, names, keys, invalid, .. }: &mut SweepScratch,
    ) {
        let (level, len, table) = (synapses.level, synapses.len(), &mut synapses.table);
        let rows = Vec::from_iter(table.rows().take_while(|_| !keys.is_empty()));
        let (mut rows, mut last_pair, records) = (&rows[..], None, &mut table.records);
        let (has_one_value, lines) =
            (records.has_one_value(), (8 * records.bytes_each()).div_ceil(CACHE_LINE));
        for batch in (0..len).step_by(BATCH).map(|first| first..len.min(first + BATCH)) {
            let words = &mut words[..batch.len()];
            // The loops that look up targets leave the way to memory idle, so they fetch the next batch.
            let next = &mut records.prefetcher(batch.end..len.min(batch.end + BATCH));
            match self.values[..] {
                [(column, _)] if has_one_value => {
                    dispatch!(level, simd => records.read_runs(simd, once(batch.clone()), words, &mut columns[column][..]));
                }
                _ => records.read_words(batch.start, words),
            }
            if !keys.is_empty() {
                names.of_rows((&mut rows, &mut last_pair), &batch, (words, table.neurons.start));
            }
            let mut keys = keys.iter();
            for &(column, input) in &self.inputs {
                let column = &mut columns[column][..];
                match input {
                    Input::Value(_) if has_one_value => {}
                    Input::Value(nth) => records.read_span(nth, batch.start, &mut column[..batch.len()]),
                    Input::OfTarget(result) => look_up(&of_targets[result], words, column, (next, lines)),
                    Input::OfSource(nth) => moment.read_sources(nth, batch.clone(), column),
                    Input::Uniform(_) => {
                        names.draw(
                            level,
                            (moment.keys, *keys.next().expect("each has a key")),
                            batch.len(),
                            column,
                        );
                    }
                    Input::Common(_) => {}
                }
            }
            let own = (&mut columns[..self.columns], batch.len());
            self.run_on_batch(own, program, (moment.step, invalid), |slot| Some(batch.start + slot));
            for &(column, output) in &self.outputs {
                let column = &mut columns[column][..batch.len()];
                match output {
                    Output::Value(_) if has_one_value => records.write_runs(once(batch.clone()), column),
                    Output::Value(nth) => records.write_span(nth, batch.start, column),
                    Output::Terms(nth) => add_terms(&mut sums[nth], words, column, (next, lines)),
                }
            }
        }
    }
}

impl SynapseNames {
    /// Names the synapses of a `batch`, which have these `words` and whose places count from a `first_target`. It drops the `rows`
    /// that end in the batch. The `last_pair` is the source and the target of the synapse before, and how many more join those two.
    fn of_rows(
        &mut self,
        (rows, last_pair): (&mut &[Row], &mut Option<([u32; 2], u32)>),
        batch: &Range<usize>,
        (words, first_target): (&[u32], u32),
    ) {
        for (source, row) in rows.iter().take_while(|it| it.1.start < batch.end) {
            self.sources[row.start.max(batch.start) - batch.start..row.end.min(batch.end) - batch.start]
                .fill(*source);
        }
        *rows = &rows[rows.iter().take_while(|it| it.1.end <= batch.end).count()..];
        self.targets.iter_mut().zip(words).for_each(|(target, word)| *target = first_target + (word >> 16));
        self.repeats.clear();
        for slot in 0..batch.len() {
            let pair = [self.sources[slot], self.targets[slot]];
            let earlier = last_pair.filter(|it| it.0 == pair).map_or(0, |it| it.1 + 1);
            *last_pair = Some((pair, earlier));
            if earlier > 0 {
                self.repeats.push((slot, earlier));
            }
        }
    }
}

// The next two are kept out of line: inside a kernel the compiler would move the items into vectors, lane by lane.

/// Gives the `values` the items of a column `by_place` at the places of some `words`.
#[inline(never)]
fn look_up(by_place: &[f64], words: &[u32], values: &mut [f64], next: (&mut Prefetcher, usize)) {
    for_each_place(words, values, next, |place, value| *value = by_place[place]);
}

/// Adds each of some `terms` to the sum at the place of its word, in order.
#[inline(never)]
fn add_terms(sums: &mut [f64], words: &[u32], terms: &mut [f64], next: (&mut Prefetcher, usize)) {
    for_each_place(words, terms, next, |place, term| sums[place] += *term);
}

/// For each eight `words` it also fetches so many `lines` of what is wanted `next`.
#[inline(always)]
fn for_each_place(
    words: &[u32],
    values: &mut [f64],
    (next, lines): (&mut Prefetcher, usize),
    mut visit: impl FnMut(usize, &mut f64),
) {
    let (values, last_values) = values[..words.len()].as_chunks_mut::<8>();
    let (halves, last_halves) = bytemuck::cast_slice::<_, [u16; 2]>(words).as_chunks::<8>();
    for (halves, values) in halves.iter().zip(values) {
        (0..lines).for_each(|_| next.fetch_one());
        unrolled!(for lane in [0, 1, 2, 3, 4, 5, 6, 7] visit(halves[lane][1].into(), &mut values[lane]));
    }
    last_halves.iter().zip(last_values).for_each(|(halves, value)| visit(halves[1].into(), value));
}
