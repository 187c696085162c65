//! Sets of neurons, as ascending ranges that do not overlap. No result joins two ranges, so each stays in its population.

use std::ops::Range;

use ranvier_model::NeuronId;

/// Whether the `set` has this `neuron`.
#[inline]
pub fn has_neuron(set: &[Range<NeuronId>], neuron: NeuronId) -> bool {
    set.get(set.partition_point(|range| range.end <= neuron)).is_some_and(|range| range.start <= neuron)
}

/// Those of a `set` that the `others` have too.
pub fn neurons_among(set: &[Range<NeuronId>], others: &[Range<NeuronId>]) -> Vec<Range<NeuronId>> {
    let shared = set.iter().flat_map(|range| {
        let later = others[others.partition_point(|other| other.end <= range.start)..].iter();
        let overlapping = later.take_while(|other| other.start < range.end);
        overlapping.map(|other| other.start.max(range.start)..other.end.min(range.end))
    });
    shared.filter(|range| !range.is_empty()).collect()
}

/// Those of a `set` that the `others` lack.
pub fn neurons_without(set: &[Range<NeuronId>], others: &[Range<NeuronId>]) -> Vec<Range<NeuronId>> {
    let starts = [0].into_iter().chain(others.iter().map(|other| other.end));
    let ends = others.iter().map(|other| other.start).chain([NeuronId::MAX]);
    neurons_among(set, &Vec::from_iter(starts.zip(ends).map(|(start, end)| start..end)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_falls_into_what_another_has_and_what_that_lacks() {
        let (set, others) = ([0..4, 4..9, 12..20], [0..1, 3..5, 5..6, 9..13, 30..31]);
        assert_eq!(neurons_among(&set, &others), [0..1, 3..4, 4..5, 5..6, 12..13]);
        assert_eq!(neurons_without(&set, &others), [1..3, 6..9, 13..20]);
        assert!((0..40).filter(|&neuron| has_neuron(&set, neuron)).eq(set.iter().cloned().flatten()));
    }
}
