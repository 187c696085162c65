//! The variables of a block's neurons, as the kernels want them in memory.

use std::ops::Range;

use ranvier_model::Step;
use ranvier_simd::Aligned;
use ranvier_simd::hints::Prefetcher;

/// Neurons pass through their kernels this many at a time, so that they stay in the first-level cache.
pub const STRIP: usize = 256;

/// One number for each neuron of a strip.
pub type StripColumn<T> = Aligned<[T; STRIP]>;

/// The variables of up to [`STRIP`] consecutive neurons.
pub struct Strip<'a> {
    pub variables: &'a mut [StripColumn<f64>],
    /// The last step of each neuron's refractory period.
    pub refractory_through: &'a mut StripColumn<Step>,
}

pub struct StateArrays {
    neurons: usize,
    variables: usize,
    /// All variables of the first strip, then all of the second, and so on.
    columns: Vec<StripColumn<f64>>,
    refractory_through: Vec<StripColumn<Step>>,
}

impl StateArrays {
    pub fn new(neurons: usize, variables: usize) -> Self {
        let strips = neurons.div_ceil(STRIP);
        Self {
            neurons,
            variables,
            columns: vec![Aligned([0.0; STRIP]); strips * variables],
            refractory_through: vec![Aligned([0; STRIP]); strips],
        }
    }

    /// The memory for one neuron.
    pub fn bytes_each(variables: usize) -> usize {
        size_of::<Step>() + variables * size_of::<f64>()
    }

    /// The strip that begins with the neuron `first`.
    pub fn strip(&mut self, first: usize) -> Strip<'_> {
        Strip {
            variables: &mut self.columns[first / STRIP * self.variables..][..self.variables],
            refractory_through: &mut self.refractory_through[first / STRIP],
        }
    }

    /// The variables of that strip.
    pub fn columns(&self, first: usize) -> &[StripColumn<f64>] {
        &self.columns[first / STRIP * self.variables..][..self.variables]
    }

    /// For the memory of all full strips.
    pub fn prefetcher(&self) -> Prefetcher {
        let strips = self.neurons / STRIP;
        Prefetcher::new(&self.refractory_through[..strips], &self.columns[..strips * self.variables])
    }

    pub fn variable(&self, neuron: usize, variable: usize) -> f64 {
        self.columns[neuron / STRIP * self.variables + variable][neuron % STRIP]
    }

    #[inline]
    pub fn variable_mut(&mut self, neuron: usize, variable: usize) -> &mut f64 {
        &mut self.columns[neuron / STRIP * self.variables + variable][neuron % STRIP]
    }

    /// Silence would let a variable decay into subnormal numbers, which are a hundred times slower.
    pub fn flush_tiny_values(&mut self) {
        for value in self.columns.iter_mut().flat_map(|column| column.iter_mut()) {
            *value = if value.abs() < 1e-50 { 0.0 } else { *value };
        }
    }

    /// The values of a `variable` at these `places`, as little-endian bytes.
    pub fn read_variable(&self, variable: usize, places: Range<usize>) -> Vec<u8> {
        read(|strip| &self.columns[strip * self.variables + variable], places, f64::to_le_bytes)
    }

    pub fn read_refractory_through(&self, places: Range<usize>) -> Vec<u8> {
        read(|strip| &self.refractory_through[strip], places, Step::to_le_bytes)
    }

    pub fn write_variable(&mut self, variable: usize, places: Range<usize>, bytes: &[u8]) {
        write(&mut self.columns[variable..], self.variables, places, bytes, f64::from_le_bytes);
    }

    pub fn write_refractory_through(&mut self, places: Range<usize>, bytes: &[u8]) {
        write(&mut self.refractory_through, 1, places, bytes, Step::from_le_bytes);
    }
}

fn read<'a, T: Copy + 'a, const N: usize>(
    column_of: impl Fn(usize) -> &'a StripColumn<T>,
    places: Range<usize>,
    to_bytes: impl Fn(T) -> [u8; N],
) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(places.len());
    for (strip, within) in by_strip(places) {
        bytes.extend(column_of(strip)[within].iter().map(|&value| to_bytes(value)));
    }
    bytes.into_flattened()
}

/// The column of each strip lies `stride` after that of the strip before.
fn write<T, const N: usize>(
    columns: &mut [StripColumn<T>],
    stride: usize,
    places: Range<usize>,
    bytes: &[u8],
    from_bytes: impl Fn([u8; N]) -> T,
) {
    let mut values = bytes.as_chunks().0.iter();
    for (strip, within) in by_strip(places) {
        for (value, &bytes) in columns[strip * stride][within].iter_mut().zip(&mut values) {
            *value = from_bytes(bytes);
        }
    }
}

/// Cuts `places` at the borders of strips. Gives each strip's number, and the places within it.
fn by_strip(places: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    (places.start / STRIP..places.end.div_ceil(STRIP)).map(move |strip| {
        let first = strip * STRIP;
        (strip, places.start.max(first) - first..places.end.min(first + STRIP) - first)
    })
}
