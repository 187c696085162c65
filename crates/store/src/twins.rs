//! The objects of a store that hold the same record, so that one can mend the other.

use crate::layout::COPY_MARK;

/// Objects that are meant to hold the same record.
pub(crate) struct Twins {
    /// The first that is sound counts.
    pub keys: Vec<String>,
    /// So many of the first must be there if any is. The others may never have been written.
    pub needed: usize,
}

impl Twins {
    /// An object that no record names, and the copy beside it. Only that copy shows its loss.
    pub fn beside(key: String) -> Self {
        let copy = format!("{key}{COPY_MARK}");
        Self { keys: vec![key, copy], needed: 1 }
    }
}
