//! A sweep over synapses whose values lie in [columns by target](ranvier_wiring::TargetColumns). Its program changes them in place.

use std::cell::LazyCell;

use ranvier_plasticity::SLOTS;
use ranvier_simd::dispatch;
use ranvier_wiring::{SLICE_LANES, TargetOrder};

use super::slices::take_rows;
use super::sweep::{BoundSweep, Input, Moment, Output, SweepScratch};
use crate::neurons::flush_tiny;
use crate::ordered::stdp::synapses::PlasticSynapses;

impl BoundSweep {
    pub(super) fn run_by_target(
        &self,
        synapses: &mut PlasticSynapses,
        moment: &Moment,
        sums: &mut [Vec<f64>],
        SweepScratch { columns, program, of_targets, parts, names, keys, invalid, .. }: &mut SweepScratch,
    ) {
        let (level, first_target) = (synapses.level, synapses.table.neurons.start);
        let (order, values) = synapses.table.records.by_target_mut().expect("it has columns").parts_mut();
        let (mut values, mut copies) = (Vec::from_iter(values), Vec::new());
        if moment.time.is_none() {
            copies.extend(values.iter().map(|it| it.to_vec()));
            values = copies.iter_mut().map(|it| &mut it[..]).collect();
        }
        let mut columns = Vec::from_iter(columns[..self.columns].iter_mut().map(|it| &mut it[..]));
        self.values.iter().for_each(|&(column, nth)| columns[column] = std::mem::take(&mut values[nth]));

        let numbers = LazyCell::new(|| order.synapses_by_slot());
        let (mut slices, mut row, mut repeats) = (&order.slices[..], 0, &order.repeats[..]);
        for first in (0..order.len).step_by(SLOTS) {
            let len = SLOTS.min(order.len - first);
            take_rows(&mut slices, &mut row, len / SLICE_LANES, parts);
            if !keys.is_empty() {
                names.sources[..len].copy_from_slice(&order.sources[first..][..len]);
                for part in &*parts {
                    part.of(&mut names.targets[..])
                        .fill(part.slice.places.map(|it| first_target + u32::from(it)));
                }
                let own;
                (own, repeats) =
                    repeats.split_at(repeats.partition_point(|it| (it.0 as usize) < first + len));
                names.repeats.clear();
                names.repeats.extend(own.iter().map(|&(slot, earlier)| (slot as usize - first, earlier)));
            }
            let mut keys = keys.iter();
            for &(column, input) in &self.inputs {
                let column = &mut *columns[column];
                match input {
                    Input::OfTarget(result) => dispatch!(level, _ => {
                        parts.iter().for_each(#[inline(always)] |it| it.of(column).fill(it.of_targets(&of_targets[result])));
                    }),
                    Input::OfSource(nth) => moment.read_sources(nth, first..first + len, column),
                    Input::Uniform(_) => {
                        names.draw(level, (moment.keys, *keys.next().expect("each has a key")), len, column);
                    }
                    Input::Value(_) | Input::Common(_) => {}
                }
            }
            let number_of = |slot: usize| Some(numbers[first + slot]).filter(|&it| it != TargetOrder::EMPTY);
            self.run_on_batch((&mut columns, len), program, (moment.step, invalid), |it| {
                number_of(it).map(|it| it as usize)
            });
            for &(column, output) in &self.outputs {
                let column = &mut columns[column][..len];
                match output {
                    Output::Terms(nth) => {
                        dispatch!(level, simd => for part in &*parts { part.add(simd, column, &mut sums[nth]) })
                    }
                    Output::Value(_) if let Some(least) = moment.least_value => flush_tiny(column, least),
                    Output::Value(_) => {}
                }
            }
            for &(column, _) in &self.values {
                columns[column] = &mut std::mem::take(&mut columns[column])[len..];
            }
        }
    }
}
