//! JSON that carries its own checksum, and is still JSON: `{"crc32":"89abcdef","body":BODY}`.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::{BackendError, Store};

/// The first bytes of a sealed object, which hold its checksum.
pub const HEAD: std::ops::Range<u64> = 0..18;

const TAIL: &[u8] = b"}\n";

fn head(crc32: u32) -> String {
    format!(r#"{{"crc32":"{crc32:08x}","body":"#)
}

pub fn seal(body: &impl Serialize) -> Bytes {
    let body = serde_json::to_vec(body).expect("records and heartbeats have only strings as keys");
    [head(crc32fast::hash(&body)).as_bytes(), &body, TAIL].concat().into()
}

impl Store {
    /// Reads a sealed object, and once more if it fails its checksum, since it may only have been damaged on its way.
    pub(crate) async fn get_sealed(&self, key: &str) -> Result<Option<Bytes>, BackendError> {
        match self.backend.get_text(key).await? {
            Some(bytes) if body_of(&bytes).is_none() => self.backend.get_text(key).await,
            bytes => Ok(bytes),
        }
    }
}

/// The error completes a sentence about the object.
pub fn unseal<T: DeserializeOwned>(sealed: &[u8]) -> Result<T, String> {
    let body = body_of(sealed).ok_or("fails its checksum")?;
    serde_json::from_slice(body).map_err(|error| format!("is not in this version's format ({error})"))
}

/// The checksum that a sealed object claims to have. Its [`HEAD`] is enough.
pub fn checksum_of(sealed: &[u8]) -> Option<u32> {
    let digits = sealed.strip_prefix(br#"{"crc32":""#)?.get(..8)?;
    u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
}

fn body_of(sealed: &[u8]) -> Option<&[u8]> {
    let (found, body) = sealed.strip_suffix(TAIL)?.split_at_checked(head(0).len())?;
    (found == head(crc32fast::hash(body)).as_bytes()).then_some(body)
}
