//! The variables of a block's neurons, as the kernels want them in memory.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use ranvier_equations::LANES;
use ranvier_model::{Dynamics, Step};
use ranvier_simd::Aligned;
use ranvier_simd::hints::Prefetcher;

/// Neurons pass through their kernels this many at a time, so that their drive stays in the first-level cache.
pub const STRIP: usize = 1024;

/// One number for each neuron of a strip.
pub type StripColumn<T> = Aligned<[T; STRIP]>;

/// Kernels work on whole ones of these, so a column has spare places at its end.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Batch([f64; LANES]);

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
    variables: usize,
    /// The length of a variable's column.
    stride: usize,
    /// One column after the other. The CPU fetches such long runs of memory ahead by itself.
    batches: Vec<Batch>,
    /// In no order.
    pub refractory: Vec<RefractoryNeuron>,
}

/// What has decayed below this is set to 0, in neurons with these `dynamics` and in the synapses onto them.
pub fn least_value(dynamics: &Dynamics) -> f64 {
    match dynamics {
        Dynamics::Equations(model) if model.definition.keeps_tiny_values => f64::MIN_POSITIVE,
        _ => 1e-50,
    }
}

/// Silence would let `values` decay into subnormal numbers, which are a hundred times slower.
pub fn flush_tiny(values: &mut [f64], least: f64) {
    for value in values {
        *value = if value.abs() < least { 0.0 } else { *value };
    }
}

impl StateArrays {
    pub fn new(neurons: usize, variables: usize) -> Self {
        // Columns that lay a multiple of 4 KiB apart would get in each other's way in the cache.
        let batches = neurons.div_ceil(LANES) | 1;
        Self {
            variables,
            stride: batches * LANES,
            batches: vec![Batch([0.0; _]); batches * variables],
            refractory: Vec::new(),
        }
    }

    pub fn prefetcher(&self) -> Prefetcher {
        Prefetcher::new(&self.batches)
    }

    /// The memory for one neuron, if a sixth of them are refractory.
    pub fn bytes_each(variables: usize) -> usize {
        size_of::<RefractoryNeuron>() / 6 + variables * size_of::<f64>()
    }

    #[inline(always)]
    pub fn column(&self, variable: usize) -> &[f64] {
        &bytemuck::cast_slice(&self.batches)[variable * self.stride..][..self.stride]
    }

    #[inline(always)]
    pub fn column_mut(&mut self, variable: usize) -> &mut [f64] {
        &mut bytemuck::cast_slice_mut(&mut self.batches)[variable * self.stride..][..self.stride]
    }

    /// The same, with the column of an `other` variable to read.
    #[inline(always)]
    pub fn column_mut_beside(
        &mut self,
        variable: usize,
        other: Option<usize>,
    ) -> (&mut [f64], Option<&[f64]>) {
        let Some(other) = other else { return (self.column_mut(variable), None) };
        let ranges = [variable, other].map(|nth| nth * self.stride..(nth + 1) * self.stride);
        let [own, other] = bytemuck::cast_slice_mut(&mut self.batches)
            .get_disjoint_mut(ranges)
            .expect("they are two variables");
        (own, Some(other))
    }

    /// These `places` of each of the first variables.
    #[inline(always)]
    pub fn columns_mut<const N: usize>(&mut self, places: &Range<usize>) -> [&mut [f64]; N] {
        let mut columns = bytemuck::cast_slice_mut(&mut self.batches).chunks_mut(self.stride);
        std::array::from_fn(|_| {
            &mut columns.next().expect("a model has the variables that it asked for")[places.clone()]
        })
    }

    /// Each variable's column, from the neuron `first` on.
    #[inline(always)]
    pub fn columns_from(&mut self, first: usize) -> impl Iterator<Item = &mut [f64]> {
        let (mut rest, stride): (&mut [f64], _) = (bytemuck::cast_slice_mut(&mut self.batches), self.stride);
        std::iter::from_fn(move || Some(&mut rest.split_off_mut(..stride)?[first..]))
    }

    #[inline(always)]
    pub fn variable(&self, neuron: usize, variable: usize) -> f64 {
        bytemuck::cast_slice(&self.batches)[variable * self.stride + neuron]
    }

    #[inline(always)]
    pub fn variable_mut(&mut self, neuron: usize, variable: usize) -> &mut f64 {
        &mut bytemuck::cast_slice_mut(&mut self.batches)[variable * self.stride + neuron]
    }

    pub fn flush_tiny_values(&mut self, least: f64) {
        flush_tiny(bytemuck::cast_slice_mut(&mut self.batches), least);
        self.renew_refractory();
    }

    /// The values of a `variable` at these `places`, as little-endian bytes.
    pub fn read_variable(&self, variable: usize, places: Range<usize>) -> Vec<u8> {
        Vec::from_iter(self.column(variable)[places].iter().map(|value| value.to_le_bytes())).into_flattened()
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
        for (value, &bytes) in self.column_mut(variable)[places].iter_mut().zip(bytes.as_chunks().0) {
            *value = f64::from_le_bytes(bytes);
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
