//! JSON that carries its own checksum, and is still JSON: `{"crc32":"89abcdef","body":BODY}`.

use std::iter;

use bytes::Bytes;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::{BackendError, Store};

/// The first bytes of a sealed object, which hold its checksum.
pub const HEAD: std::ops::Range<u64> = 0..18;

const TAIL: &[u8] = b"}\n";

/// The polynomial of CRC-32, with its lowest power first.
const POLYNOMIAL: u32 = 0xedb8_8320;

fn head(crc32: u32) -> String {
    format!(r#"{{"crc32":"{crc32:08x}","body":"#)
}

pub fn seal(body: &impl Serialize) -> Bytes {
    frame(&to_json(body)).into()
}

/// The end of a body that need not be read to check its beginning.
#[derive(Serialize, Deserialize)]
pub struct Rest {
    bytes: u64,
    crc32: u32,
}

impl Rest {
    /// The checksum of the whole body, if that begins with these bytes.
    pub fn checksum_after(&self, beginning: &[u8]) -> u32 {
        let mut whole = crc32fast::Hasher::new();
        whole.update(beginning);
        whole.combine(&crc32fast::Hasher::new_with_initial_len(self.crc32, self.bytes));
        whole.finalize()
    }
}

/// Seals the fields of two objects as one. Between them comes the field `rest`, a [`Rest`] for all that follows it.
pub fn seal_with_rest(first: &impl Serialize, second: &impl Serialize) -> Bytes {
    let (mut body, mut rest) = (to_json(first), to_json(second));
    rest[0] = b',';
    body.pop();
    body.extend(br#","rest":"#);
    body.extend(to_json(&Rest { bytes: rest.len() as u64, crc32: crc32fast::hash(&rest) }));
    body.extend(rest);
    frame(&body).into()
}

/// As much of the body as the first bytes of a sealed object have.
pub fn unchecked_body(beginning: &[u8]) -> Option<&[u8]> {
    beginning.strip_prefix(head(checksum_of(beginning)?).as_bytes())
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("records and heartbeats have only strings as keys")
}

fn frame(body: &[u8]) -> Vec<u8> {
    [head(crc32fast::hash(body)).as_bytes(), body, TAIL].concat()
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

/// Whether an object passes its checksum.
pub fn is_sound(sealed: &[u8]) -> bool {
    body_of(sealed).is_some()
}

/// The sound object that differs from this one in one bit at most. There is never more than one.
pub fn corrected(sealed: &[u8]) -> Option<Bytes> {
    let mut body = sealed.get(head(0).len()..sealed.len().checked_sub(TAIL.len())?)?.to_vec();
    let if_near = |body: &[u8]| {
        let sound = frame(body);
        let distance: u32 = sound.iter().zip(sealed).map(|(a, b)| (a ^ b).count_ones()).sum();
        (distance <= 1 && serde_json::from_slice::<IgnoredAny>(body).is_ok()).then(|| sound.into())
    };
    if let Some(sound) = if_near(&body) {
        return Some(sound);
    }
    // What a flipped bit does to the checksum depends only on how far it is from the end.
    let syndrome = checksum_of(sealed)? ^ crc32fast::hash(&body);
    let syndromes = iter::successors(Some(POLYNOMIAL), |it| Some((it >> 1) ^ ((it & 1) * POLYNOMIAL)));
    let (bit, _) = (0..8 * body.len()).rev().zip(syndromes).find(|&(_, it)| it == syndrome)?;
    body[bit / 8] ^= 1 << (bit % 8);
    if_near(&body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_bit_is_corrected_and_no_two_are() {
        let sound = seal(&["a run", "7"]);
        let flipped = |bits: &[usize]| {
            let mut bytes = sound.to_vec();
            bits.iter().for_each(|bit| bytes[bit / 8] ^= 1 << (bit % 8));
            bytes
        };
        for first in 0..8 * sound.len() {
            assert_eq!(corrected(&flipped(&[first])).as_ref(), Some(&sound), "bit {first}");
            assert!((0..first).all(|second| corrected(&flipped(&[first, second])).is_none()));
        }
    }
}
