//! A block's share of the signals of its population.

use std::collections::BTreeMap;
use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, f64x8, i64x8};
use ranvier_equations::Register;
use ranvier_model::{ExactSum, NeuronId, Population, PopulationSignal, Sample, SampledExpression, Step};
use ranvier_random::Purpose;
use ranvier_simd::{Aligned, dispatch};

use super::keys::PopulationKeys;
use super::state::{STRIP, StripColumn};
use super::values::{Members, Values};
use super::{Arrivals, Neurons, strips};

pub struct SignalProbe {
    signal: PopulationSignal,
    /// One for each name in its expression.
    operands: Vec<SignalOperand>,
    /// The sums of some bins, in order, until the engine takes them. Each is stamped with its last step so far.
    sums: Vec<(Step, ExactSum)>,
}

enum SignalOperand {
    Recordable(usize),
    Parameter(Values),
}

/// A thread's working space.
#[derive(Default)]
pub struct SignalScratch {
    columns: Vec<StripColumn<f64>>,
    registers: Vec<Register>,
}

/// The sums of several blocks, by the number of the signal's kind and the first neuron of its population.
#[derive(Default)]
pub struct SignalSums(BTreeMap<(usize, NeuronId), Vec<(Step, ExactSum)>>);

impl SignalSums {
    /// Takes those of some `neurons`. The `kinds` are those of their network.
    pub fn take(&mut self, neurons: &mut Neurons, kinds: &[(&str, Step)]) {
        for SignalProbe { signal, sums, .. } in neurons.signals.iter_mut().filter(|it| !it.sums.is_empty()) {
            let kind = kinds.binary_search(&(&signal.name, signal.bin_steps)).expect("each kind is listed");
            self.0.entry((kind, neurons.ids.start - neurons.indices.start)).or_default().append(sums);
        }
    }

    /// Adds one sum for each bin to the list of its kind. Those are the last of the `lists`.
    pub fn into_samples(self, kinds: &[(&str, Step)], lists: &mut [Vec<Sample>]) {
        for ((kind, neuron), mut sums) in self.0 {
            sums.sort_by_key(|&(step, _)| step);
            for bin in sums.chunk_by(|a, b| a.0.div_ceil(kinds[kind].1) == b.0.div_ceil(kinds[kind].1)) {
                let (step, mut total) = (bin[bin.len() - 1].0, ExactSum::default());
                bin.iter().for_each(|&(_, sum)| total += sum);
                lists[lists.len() - kinds.len() + kind].extend(total.parts().map(|value| Sample {
                    step,
                    neuron,
                    value,
                }));
            }
        }
    }
}

impl SignalProbe {
    /// One for each of a population's signals that has any neurons in `block`, which is counted from its start.
    pub fn all(population: &Population, keys: PopulationKeys, block: &Range<u32>) -> Vec<Self> {
        let own = population.signals.iter().filter(|signal| !signal.neurons.positions(block).is_empty());
        let probe = |signal: &PopulationSignal| {
            let mut probe = Self { signal: signal.clone(), operands: Vec::new(), sums: Vec::new() };
            probe.update(population, keys, block);
            probe
        };
        own.map(probe).collect()
    }

    /// Takes up the parameters that the population has now.
    pub fn update(
        &mut self,
        Population { dynamics, .. }: &Population,
        keys: PopulationKeys,
        block: &Range<u32>,
    ) {
        let operand = |name: &String| match dynamics.recordables().iter().position(|(known, _)| known == name)
        {
            Some(recordable) => SignalOperand::Recordable(recordable),
            None => {
                let (place, value) = dynamics.parameter(name).expect("the model was checked");
                SignalOperand::Parameter(
                    Members::all(block).draw(value, keys.child(Purpose::Parameter, place).fixed),
                )
            }
        };
        self.operands = self.signal.sampled.iter().flat_map(|sampled| &sampled.names).map(operand).collect();
    }

    /// The recordables of which it takes a sample after `step`.
    pub fn due_recordables(&self, step: Step) -> impl Iterator<Item = usize> {
        let operands = self.due(step).into_iter().flat_map(|_| &self.operands);
        operands.filter_map(|it| {
            if let SignalOperand::Recordable(recordable) = *it { Some(recordable) } else { None }
        })
    }

    /// Takes note of the neurons that have `fired` in a `step`, counted from the one with the index `first`.
    pub fn count(&mut self, step: Step, first: u32, fired: &[u32]) {
        if self.signal.sampled.is_none() && !fired.is_empty() {
            let count = fired.iter().filter(|&at| self.signal.neurons.position(first + at).is_some()).count();
            self.add(step, ExactSum { quanta: (count as i128) << ExactSum::FRACTION_BITS, is_nan: false });
        }
    }

    fn due(&self, step: Step) -> Option<&SampledExpression> {
        self.signal.sampled.as_ref().filter(|sampled| step.is_multiple_of(sampled.interval_steps))
    }

    fn add(&mut self, step: Step, mut sum: ExactSum) {
        let bin = |step: Step| step.div_ceil(self.signal.bin_steps);
        sum += self.sums.pop_if(|(last, _)| bin(*last) == bin(step)).unwrap_or_default().1;
        self.sums.push((step, sum));
    }
}

impl Neurons {
    /// Adds the samples that are due after `step` to their signals.
    pub fn sample_signals(&mut self, step: Step, arrivals: Arrivals, scratch: &mut SignalScratch) {
        for nth in 0..self.signals.len() {
            if let Some(sum) = self.sum(&self.signals[nth], step, arrivals, scratch) {
                self.signals[nth].add(step, sum);
            }
        }
    }

    fn sum(
        &self,
        probe @ SignalProbe { signal, operands, .. }: &SignalProbe,
        step: Step,
        arrivals: Arrivals,
        SignalScratch { columns, registers }: &mut SignalScratch,
    ) -> Option<ExactSum> {
        let (SampledExpression { formula, names, .. }, mut sum) = (probe.due(step)?, ExactSum::default());
        columns.resize(columns.len().max(1 + operands.len()), Aligned([0.0; STRIP]));
        let within_abs = formula.text().strip_prefix("abs(").and_then(|rest| rest.strip_suffix(')'));
        let is_one_name = *names == [within_abs.unwrap_or(formula.text())];
        let adder = Adder {
            level: self.level,
            limit: signal.largest_term(),
            takes_sizes: is_one_name && within_abs.is_some(),
        };
        let (results, columns) = columns.split_first_mut()?;
        for strip in strips(self.ids.len()) {
            let first = self.indices.start + strip.start as u32;
            let positions = signal.neurons.positions(&(first..first + strip.len() as u32));
            if positions.is_empty() {
                continue;
            }
            // The usual signals are summed where their variable lies, since copies would take longer than the sum.
            if let [SignalOperand::Recordable(variable)] = operands[..]
                && is_one_name
                && positions.len() == strip.len()
                && self.model.is_plain_variable(variable)
                && let Some(late) = self.late_counts(variable, strip.start, arrivals)
            {
                sum += adder.add_up(&self.state.column(variable)[strip.start..], strip.len(), late);
                continue;
            }
            for (operand, column) in operands.iter().zip(&mut *columns) {
                let column = &mut column[..strip.len()];
                match operand {
                    &SignalOperand::Recordable(recordable) => {
                        self.read_strip(recordable, strip.start, step, arrivals, registers, column);
                    }
                    SignalOperand::Parameter(values) => {
                        values.zip(strip.start, column.iter_mut(), |to, value| *to = value);
                    }
                }
            }
            let terms = if is_one_name {
                &mut columns[0]
            } else {
                let columns = Vec::from_iter(columns.iter().map(|column| &column[..]));
                formula.evaluate(self.level, &columns, &mut results[..strip.len()], registers);
                &mut *results
            };
            if positions.len() < strip.len() {
                for (at, position) in positions.clone().enumerate() {
                    terms[at] = terms[(signal.neurons.index(position) - first) as usize];
                }
            }
            sum += adder.add_up(&terms[..], positions.len(), LateCounts::NONE);
        }
        Some(sum)
    }

    /// What the `arrivals` add to a `variable` of the neurons from `first` on. `None` if they are in several parts.
    fn late_counts<'a>(
        &self,
        variable: usize,
        first: usize,
        arrivals: Arrivals<'a>,
    ) -> Option<LateCounts<'a>> {
        match (self.model.late_input(variable, first), arrivals.sums) {
            (None, _) | (_, []) => Some(LateCounts::NONE),
            (Some((receptor, _)), [sums]) => Some(LateCounts {
                vectors: sums.get(receptor)[first..].as_chunks().0,
                quantum: arrivals.quantum,
            }),
            _ => None,
        }
    }
}

/// Input that is still to be added to some terms, in counts of a `quantum`. There may be no `vectors`.
#[derive(Clone, Copy)]
struct LateCounts<'a> {
    vectors: &'a [[i64; 8]],
    quantum: f64,
}

impl LateCounts<'_> {
    const NONE: Self = Self { vectors: &[], quantum: 1.0 };
}

#[derive(Clone, Copy)]
struct Adder {
    level: Level,
    /// A term that is not smaller than this is left out, and makes the sum NaN.
    limit: f64,
    /// Whether it adds the absolute values.
    takes_sizes: bool,
}

impl Adder {
    /// Rounds each of the first `count` terms to a multiple of 2⁻⁶⁴, and adds them.
    ///
    /// Each is split into a multiple of 2⁻¹⁶ and a rest, both of which fit the 52 bits of a float's fraction.
    fn add_up(self, terms: &[f64], count: usize, late: LateCounts) -> ExactSum {
        const LOW_BITS: u32 = 48;
        // Adding one of these rounds a number to its multiples, and leaves their count in the low bits of the sum.
        const LOW_ROUNDER: f64 = (3u64 << 51) as f64 / (1u128 << ExactSum::FRACTION_BITS) as f64;
        const HIGH_ROUNDER: f64 = LOW_ROUNDER * (1u64 << LOW_BITS) as f64;
        let vectors = &terms.as_chunks::<8>().0[..count.div_ceil(8)];
        dispatch!(self.level, simd => {
            let Self { limit, takes_sizes, .. } = self;
            let LateCounts { vectors: counts, quantum } = late;
            // The sums begin so far below 0 that the rounders' own bits cancel.
            let start = |rounder: f64| (rounder.to_bits() as i64).wrapping_mul(-(vectors.len() as i64));
            let (mut high, mut low) = (i64x8::splat(simd, start(HIGH_ROUNDER)), i64x8::splat(simd, start(LOW_ROUNDER)));
            let zero = f64x8::splat(simd, 0.0);
            let mut all_fit = zero.simd_eq(zero);
            for (nth, &vector) in vectors.iter().enumerate() {
                let mut terms = f64x8::load_array(simd, vector);
                if let Some(&counts) = counts.get(nth) {
                    terms += i64x8::load_array(simd, counts).to_float::<f64x8<_>>() * quantum;
                }
                if nth == count / 8 {
                    let lanes = f64x8::load_array(simd, [0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0]);
                    terms = lanes.simd_lt((count % 8) as f64).select(terms, zero);
                }
                let sizes = terms.abs();
                let fits = sizes.simd_lt(limit);
                let terms = fits.select(if takes_sizes { sizes } else { terms }, zero);
                let rounded = terms + HIGH_ROUNDER;
                high += rounded.bitcast::<i64x8<_>>();
                low += (terms - (rounded - HIGH_ROUNDER) + LOW_ROUNDER).bitcast::<i64x8<_>>();
                all_fit &= fits;
            }
            let [high, low] = [high.to_array(), low.to_array()].map(|lanes| i128::from(lanes.iter().sum::<i64>()));
            ExactSum { quanta: (high << LOW_BITS) + low, is_nan: !all_fit.all_true() }
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use ranvier_simd::Instructions;

    use super::*;

    proptest! {
        #[test]
        fn numbers_of_any_size_add_up_as_in_whole_quanta(
            numbers in proptest::collection::vec((-1.0..1.0, -70..=36), 1..=STRIP),
        ) {
            let numbers = Vec::from_iter(numbers.into_iter().map(|(x, power): (f64, i32)| x * 2f64.powi(power)));
            let column = [&numbers[..], &[f64::NAN; 8]].concat();
            let (fitting, others): (Vec<f64>, Vec<_>) = numbers.iter().partition(|x| x.abs() < ExactSum::LARGEST_TERM);
            let quanta = fitting.iter().map(|x| (x * 2f64.powi(64)).round_ties_even() as i128).sum();
            let expected = ExactSum { quanta, is_nan: !others.is_empty() };
            for instructions in [Instructions::Best, Instructions::Avx2, Instructions::Portable] {
                let adder = Adder { level: instructions.level(), limit: ExactSum::LARGEST_TERM, takes_sizes: false };
                prop_assert_eq!(adder.add_up(&column[..], numbers.len(), LateCounts::NONE), expected);
            }
            let mut joined = ExactSum::default();
            expected.parts().for_each(|part| joined += ExactSum::of(part));
            prop_assert_eq!(joined, expected);
        }
    }
}
