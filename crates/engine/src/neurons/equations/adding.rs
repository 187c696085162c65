//! The [additions](Addition) of ordered receptors, which go straight into the state ahead of a step.

use ranvier_equations::{Addition, Executable, LANES, Register, Slot};
use ranvier_simd::dispatch;
use ranvier_wiring::PlacedWeight;

use super::{EquationNeurons, batches};
use crate::neurons::equation_scratch::EquationScratch;
use crate::neurons::model::StripInput;
use crate::neurons::state::StateArrays;
use crate::neurons::workspace::copy;
use crate::sums::Sums;

/// What each spike adds in one step, before its weight. The columns are by place, and have whole batches.
#[derive(Clone, Copy)]
struct Factors<'a> {
    shared: f64,
    /// These stand for that, if they differ.
    own: Option<&'a [f64]>,
    switches: Option<&'a [f64]>,
}

impl Factors<'_> {
    #[inline(always)]
    fn of(self, place: usize) -> f64 {
        let factor = self.own.map_or(self.shared, |own| own[place]);
        if self.switches.is_some_and(|switches| switches[place] == 0.0) { 0.0 } else { factor }
    }

    #[inline(always)]
    fn of_batch(self, nth: usize) -> [f64; LANES] {
        let mut factors = self.own.map_or([self.shared; LANES], |own| own.as_chunks().0[nth]);
        if let Some(switches) = self.switches.map(|all| &all.as_chunks::<LANES>().0[nth]) {
            for lane in 0..LANES {
                factors[lane] =
                    f64::from_bits(factors[lane].to_bits() & u64::from(switches[lane] != 0.0).wrapping_neg());
            }
        }
        factors
    }
}

impl EquationNeurons {
    /// Makes the additions of all neurons, and takes their spikes from the `input`.
    pub(super) fn add_ahead(
        &self,
        state: &mut StateArrays,
        input: &mut StripInput,
        scratch: &mut EquationScratch,
    ) {
        let (additions, mut nth) = (&self.programs.compiled.additions, 0);
        for own in additions.chunk_by(|a, b| a.receptor == b.receptor) {
            let (receptor, numbers) = (own[0].receptor, nth..nth + own.len());
            nth = numbers.end;
            if input.sums.is_untouched(receptor) && input.sums.ordered[receptor].is_empty() {
                continue;
            }
            for (number, addition) in numbers.zip(own) {
                let (shared, own) =
                    self.factors(number, state, f64::from(input.step - 1) * self.dt_ms, scratch);
                let (column, switches) = state.column_mut_beside(addition.variable, addition.switch);
                let factors = Factors { shared, own, switches };
                self.add_counted(column, factors, input, receptor, number + 1 == nth);
                input.sums.ordered[receptor].visit(|arrivals| {
                    match (own.or(switches), addition.is_weighted) {
                        (None, true) => add_each(column, arrivals, |it| it.weight() * shared),
                        (_, true) => add_each(column, arrivals, |it| it.weight() * factors.of(it.place())),
                        (_, false) => add_each(column, arrivals, |it| factors.of(it.place())),
                    }
                });
            }
            input.sums.note_taken(receptor);
        }
    }

    /// The factor of the addition with this `number` in the step that begins at `time_ms`: one for all neurons, or one for each.
    fn factors<'a>(
        &self,
        number: usize,
        state: &StateArrays,
        time_ms: f64,
        EquationScratch { workspace, factors, .. }: &'a mut EquationScratch,
    ) -> (f64, Option<&'a [f64]>) {
        let Addition { factor: routine, .. } = &self.programs.compiled.additions[number];
        let program = self.programs.factors[number]
            .get_or_init(|| Executable::new(routine, &routine.programs[0], self.level));
        let result = routine.register_of(Slot::Result).expect("a factor has a value");
        workspace.load(routine, |slot, lanes| {
            if matches!(slot, Slot::Time | Slot::StepStart) {
                lanes.fill(time_ms);
            }
        });
        let registers = &mut workspace.registers;
        if !routine.slots.iter().any(|slot| matches!(slot, Slot::State(_) | Slot::Derived(_))) {
            program.run(registers, 1);
            return (registers[result].0[0], None);
        }
        factors.resize(factors.len().max(self.len.next_multiple_of(LANES)), 0.0);
        dispatch!(self.level, simd => for (batch, factors) in batches(0..self.len).zip(factors.as_chunks_mut().0) {
            for (slot, Register(lanes)) in routine.slots.iter().zip(&mut *registers) {
                match *slot {
                    Slot::State(nth) => copy(simd, &state.column(nth)[batch.start..], lanes),
                    Slot::Derived(nth) => copy(simd, &self.derived.column(nth)[batch.start..], lanes),
                    _ => {}
                }
            }
            program.run(registers, batch.len());
            copy(simd, &registers[result].0, factors);
        });
        (0.0, Some(factors))
    }

    /// Adds the `factors` to a `column` once for each spike that the sums of a `receptor` have counted. If it `is_last`, it leaves
    /// zeros there.
    fn add_counted(
        &self,
        column: &mut [f64],
        factors: Factors,
        input: &mut StripInput,
        receptor: usize,
        is_last: bool,
    ) {
        // A quantum is a power of two.
        let (sums, shift): (&mut Sums, _) = (input.sums, (input.quantum.recip() as u64).trailing_zeros());
        let (sums, targets) = sums.with_sparse_targets(receptor);
        if let Some(targets) = targets.filter(|it| is_last || it.len() == 0) {
            for place in targets {
                let factor = factors.of(place);
                (0..std::mem::take(&mut sums[place]) >> shift).for_each(|_| column[place] += factor);
            }
            return;
        }
        let batches = column.as_chunks_mut::<LANES>().0.iter_mut().zip(sums.as_chunks_mut::<LANES>().0);
        dispatch!(self.level, _ => for (nth, (values, sums)) in batches.take(self.len.div_ceil(LANES)).enumerate() {
            let most = sums.iter().fold(0, |most, &sum| sum.max(most)) >> shift;
            if most > 0 {
                add_repeatedly(values, &factors.of_batch(nth), sums, most, shift);
                if is_last {
                    *sums = [0; LANES];
                }
            }
        });
    }
}

#[inline(always)]
fn add_each(column: &mut [f64], arrivals: &[PlacedWeight], amount: impl Fn(&PlacedWeight) -> f64) {
    arrivals.iter().for_each(|arrival| column[arrival.place()] += amount(arrival));
}

/// Takes a round for each spike of the neuron that has `most` in a batch. A neuron's number of spikes is its sum after a `shift`.
#[inline(always)]
fn add_repeatedly(
    values: &mut [f64; LANES],
    amounts: &[f64; LANES],
    sums: &[i64; LANES],
    most: i64,
    shift: u32,
) {
    let mut own = *values;
    for round in 0..most {
        for lane in 0..LANES {
            own[lane] = if sums[lane] > round << shift { own[lane] + amounts[lane] } else { own[lane] };
        }
    }
    *values = own;
}
