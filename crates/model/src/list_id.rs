//! How a checked model names a connection list.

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
    /// What the file holds.
    pub id: ListId,
    pub(crate) index: ListIndex,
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
