//! The variables of a block's neurons, as the kernels want them in memory.

use std::ops::Range;

use ranvier_equations::LANES;
use ranvier_model::Step;
use ranvier_simd::Aligned;

/// Neurons pass through their kernels this many at a time, so that they stay in the first-level cache.
pub const STRIP: usize = 256;
/// A kernel asks for the numbers so far ahead of those that it reads. Columns are too short for the CPU to do that itself.
pub const PREFETCHED_AHEAD: usize = 5 * STRIP;

/// One number for each neuron of a strip.
pub type StripColumn<T> = Aligned<[T; STRIP]>;

/// The variables of up to [`STRIP`] consecutive neurons.
pub type Strip<'a> = &'a mut [StripColumn<f64>];

/// An `iaf_psc` neuron that was refractory in its last step, or has fired in it.
pub struct RefractoryNeuron {
    /// Its place in the block.
    pub neuron: u32,
    /// The last step of its refractory period.
    pub through: Step,
    /// Its first two variables, which a step overwrites and then takes from here again.
    pub kept: [f64; 2],
}

pub struct StateArrays {
    neurons: usize,
    variables: usize,
    /// All variables of the first strip, then all of the second, and so on.
    columns: Vec<StripColumn<f64>>,
    /// In no order.
    pub refractory: Vec<RefractoryNeuron>,
}

impl StateArrays {
    pub fn new(neurons: usize, variables: usize) -> Self {
        let columns = vec![Aligned([0.0; STRIP]); neurons.div_ceil(STRIP) * variables];
        Self { neurons, variables, columns, refractory: Vec::new() }
    }

    /// The memory for one neuron, if a sixth of them are refractory.
    pub fn bytes_each(variables: usize) -> usize {
        size_of::<RefractoryNeuron>() / 6 + variables * size_of::<f64>()
    }

    /// The strip that has this `neuron`.
    pub fn strip(&mut self, neuron: usize) -> Strip<'_> {
        &mut self.columns[neuron / STRIP * self.variables..][..self.variables]
    }

    /// The variables of that strip.
    pub fn columns(&self, first: usize) -> &[StripColumn<f64>] {
        &self.columns[first / STRIP * self.variables..][..self.variables]
    }

    #[inline]
    pub fn variable(&self, neuron: usize, variable: usize) -> f64 {
        self.columns[neuron / STRIP * self.variables + variable][neuron % STRIP]
    }

    #[inline]
    pub fn variable_mut(&mut self, neuron: usize, variable: usize) -> &mut f64 {
        &mut self.columns[neuron / STRIP * self.variables + variable][neuron % STRIP]
    }

    /// Silence would let a variable decay into subnormal numbers, which are a hundred times slower.
    pub fn flush_tiny_values(&mut self) {
        for column in &mut self.columns {
            for value in &mut column[..self.neurons.next_multiple_of(LANES).min(STRIP)] {
                *value = if value.abs() < 1e-50 { 0.0 } else { *value };
            }
        }
        self.renew_refractory();
    }

    /// The values of a `variable` at these `places`, as little-endian bytes.
    pub fn read_variable(&self, variable: usize, places: Range<usize>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(places.len());
        for (strip, within) in by_strip(places) {
            bytes.extend(
                self.columns[strip * self.variables + variable][within].iter().map(|it| it.to_le_bytes()),
            );
        }
        bytes.into_flattened()
    }

    /// The same for the last steps of their refractory periods, with 0 where that is over.
    pub fn read_refractory_through(&self, places: Range<usize>) -> Vec<u8> {
        let mut bytes = vec![[0; _]; places.len()];
        for it in self.refractory.iter().filter(|it| places.contains(&(it.neuron as usize))) {
            bytes[it.neuron as usize - places.start] = it.through.to_le_bytes();
        }
        bytes.into_flattened()
    }

    pub fn write_variable(&mut self, variable: usize, places: Range<usize>, bytes: &[u8]) {
        let mut values = bytes.as_chunks().0.iter();
        for (strip, within) in by_strip(places) {
            let column = &mut self.columns[strip * self.variables + variable][within];
            column.iter_mut().zip(&mut values).for_each(|(value, &bytes)| *value = f64::from_le_bytes(bytes));
        }
    }

    /// Call it once for these `places`, after their variables have been written.
    pub fn write_refractory_through(&mut self, places: Range<usize>, bytes: &[u8]) {
        let ends = bytes.as_chunks().0.iter().map(|&bytes| Step::from_le_bytes(bytes));
        for (place, through) in places.zip(ends).filter(|&(_, through)| through > 0) {
            self.refractory.push(self.as_refractory(place, through));
        }
    }

    #[inline]
    pub fn as_refractory(&self, neuron: usize, through: Step) -> RefractoryNeuron {
        let kept = [0, 1].map(|variable| self.variable(neuron, variable.min(self.variables - 1)));
        RefractoryNeuron { neuron: neuron as u32, through, kept }
    }

    /// Call it when variables have been changed between two steps.
    pub fn renew_refractory(&mut self) {
        self.refractory =
            self.refractory.iter().map(|it| self.as_refractory(it.neuron as usize, it.through)).collect();
    }
}

/// Cuts `places` at the borders of strips. Gives each strip's number, and the places within it.
fn by_strip(places: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    (places.start / STRIP..places.end.div_ceil(STRIP)).map(move |strip| {
        let first = strip * STRIP;
        (strip, places.start.max(first) - first..places.end.min(first + STRIP) - first)
    })
}
