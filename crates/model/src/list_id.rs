//! How a checked model names a connection list.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use crate::Digest;

/// Where listed synapses are found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConnectionList {
    /// A Parquet file. Any file with the same `id` may take its place.
    pub path: PathBuf,
    /// A copy of that file, which is tried first.
    pub copy: Option<PathBuf>,
    /// Its number of rows.
    pub synapses: u64,
    /// Whether it has a column of weights. If not, they are drawn from the projection's.
    pub has_weights: bool,
    /// The same for delays.
    pub has_delays: bool,
    /// Its further columns, by name.
    pub columns: BTreeMap<String, ValueColumn>,
    /// What the file holds.
    pub id: ListId,
    pub(crate) index: ListIndex,
}

/// A column of a list that gives each synapse a value of its own: a parameter, or the value of a variable at time 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ValueColumn {
    /// The least and the greatest value, unless the list is empty.
    pub range: Option<[f64; 2]>,
    /// Of which synapse has which value.
    pub digest: Digest,
}

impl ValueColumn {
    /// The name of the one further column that is no such value. It orders the synapses that have the same source, target,
    /// delay and weight. Without it, they are ordered by their values.
    pub const REPEAT: &str = "repeat";
}

/// Says which values it has, for a comparison of two models.
impl std::fmt::Display for ValueColumn {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.range {
            None => write!(f, "an empty column"),
            Some([least, greatest]) if least == greatest => crate::Value::Constant(least).fmt(f),
            Some([least, greatest]) => {
                write!(f, "listed from {least} to {greatest} (digest {})", self.digest)
            }
        }
    }
}

/// Tells the file of a connection list by its contents, wherever it lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListId {
    /// Of the rows, whatever their order and encoding.
    pub digest: Digest,
    /// Of the file's footer, and so of how the rows are grouped.
    pub layout: Digest,
}

/// The contents of a list, once a pass over all its rows has given its [`ListId::digest`]. Clones share them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ListIndex(pub Arc<Mutex<Option<Arc<ListContents>>>>);

/// What only the rows of a list tell, and its summary does not.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListContents {
    /// No target has more rows.
    pub greatest_indegree: u64,
    /// The least magnitude above 0 among its weights, if it has one.
    pub lightest_weight: Option<f64>,
    /// That of all its weights, if it has any.
    pub(crate) weight_sum: f64,
    /// With these, a part of the file can be found and checked without the rest.
    pub(crate) groups: Vec<RowGroup>,
}

/// An index follows from its list, whether it has been made yet or not.
impl PartialEq for ListIndex {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RowGroup {
    /// From its least target to its greatest.
    pub targets: RangeInclusive<u32>,
    /// Of its rows, whatever their order.
    pub digest: Digest,
}
