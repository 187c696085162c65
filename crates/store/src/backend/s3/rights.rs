//! Finding out whether a bucket's policy allows a removal, before that has deleted anything.
//!
//! S3 has no call that asks. But it judges a deletion by its key before it looks for the object, so deleting one that has
//! never existed gives the answer for all keys that are like its own.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};

use super::S3;
use crate::BackendError;
use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{TEMP_MARK, bare, name_in};

impl S3 {
    /// Fails if a policy protects a folder of these `keys`, or a kind of name in it.
    pub(super) async fn check_right_to_delete(&self, keys: &[String]) -> Result<(), BackendError> {
        let mut one_of_each_kind = BTreeMap::new();
        for key in keys.iter().filter(|key| !key.contains(TEMP_MARK)) {
            one_of_each_kind.insert((key.strip_suffix(name_in(key)), kind_of(key)), key);
        }
        let pairs = one_of_each_kind.into_values().flat_map(|key| keys_like(key).map(|like| (key, like)));
        let tries: Vec<_> = pairs.map(|(key, like)| self.try_deleting(key, like)).collect();
        stream::iter(tries).buffered(CALLS_IN_FLIGHT).try_collect().await
    }

    async fn try_deleting(&self, key: &str, like: String) -> Result<(), BackendError> {
        match self.delete_object(&like).await {
            Err(BackendError::Permanent(why)) => Err(BackendError::Permanent(format!(
                "cannot remove the run, which is left as it was, since {key} may not be deleted: {why}"
            ))),
            outcome => outcome,
        }
    }
}

/// Keys that have never existed. One keeps the beginning and the end of `key`, by which policies choose. The other keeps
/// its shape, with another run's identity, since Ceph's `*` stops at the first hyphen if the pattern goes on with one.
fn keys_like(key: &str) -> [String; 2] {
    let (name, random) = (name_in(key), fastrand::u64(..));
    [bare(name), name].map(|rest| format!("{}{random:016x}-{}", &key[..key.len() - rest.len()], bare(name)))
}

/// What a name has in common with others of its kind: its ending, or else its first word. Some names are only a random id.
fn kind_of(key: &str) -> &str {
    let name = bare(name_in(key));
    match name.rsplit_once('.') {
        Some((_, ending)) => ending,
        None => {
            name.split('-').next().filter(|word| !word.bytes().all(|it| it.is_ascii_hexdigit())).unwrap_or("")
        }
    }
}
