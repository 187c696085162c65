//! Some or all synapses of a table, as rows that know their sources.

use std::ops::Range;

use ranvier_model::NeuronId;
use ranvier_wiring::SynapseTable;

/// A source, and the numbers of some of its synapses.
pub type Row = (NeuronId, Range<usize>);

/// A group of rows ends once it has so many synapses. What is worked out for it then stays in the cache.
const SYNAPSES_A_GROUP: usize = 4096;

/// Some `rows`, in such groups.
pub fn in_groups(mut rows: impl Iterator<Item = Row>) -> impl Iterator<Item = Vec<Row>> {
    std::iter::from_fn(move || {
        let (mut group, mut synapses) = (Vec::new(), 0);
        while let Some(row) = (synapses < SYNAPSES_A_GROUP).then(|| rows.next()).flatten() {
            synapses += row.1.len();
            group.push(row);
        }
        (!group.is_empty()).then_some(group)
    })
}

/// The rows of a `table`, which may be changed meanwhile.
pub fn all_rows(table: &SynapseTable) -> impl Iterator<Item = Row> + use<> {
    let rows = Vec::from_iter(table.rows().map(|(source, row)| (source, row.start as u32, row.end as u32)));
    rows.into_iter().map(|(source, start, end)| (source, start as usize..end as usize))
}

/// Joins some `synapses`, each a source and a number, into rows.
pub fn as_rows(synapses: impl Iterator<Item = (NeuronId, usize)>) -> Vec<Row> {
    let mut rows = Vec::<Row>::new();
    for (source, synapse) in synapses {
        match rows.last_mut() {
            Some(row) if (row.0, row.1.end) == (source, synapse) => row.1.end += 1,
            _ => rows.push((source, synapse..synapse + 1)),
        }
    }
    rows
}

/// The source of each of some `rows`, with the number of each of its synapses and that one's item of the `values`.
pub fn with_values<'a>(
    rows: &'a [Row],
    mut values: &'a mut [f64],
) -> impl Iterator<Item = (NeuronId, impl Iterator<Item = (usize, &'a mut f64)>)> {
    rows.iter().map(move |(source, synapses)| {
        let own = values.split_off_mut(..synapses.len()).expect("each synapse has a value");
        (*source, synapses.clone().zip(own))
    })
}
