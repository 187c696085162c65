//! Output that is too small for a file of its own.
//!
//! If each of a thousand machines wrote a file for each window, a run would leave a million files an hour, however little it
//! recorded. So a machine *encloses* a few spikes and samples in its [`Share`], and the leader gathers those of all machines into
//! one part, which it writes before the commit. Readers see an ordinary part.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::layout::{SPIKES, part_name};
use crate::part::Section;
use crate::{EncodedPart, PART_BYTES, RunId, Share};

/// Sections of spikes and samples that are in no part yet. In JSON they are one string.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EnclosedOutput(pub(crate) Vec<Section>);

impl EnclosedOutput {
    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// About how much it takes in a part.
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(bytes_in_a_part).sum()
    }
}

/// The body of a section, and about what its entry in the index takes.
fn bytes_in_a_part(section: &Section) -> u64 {
    const ENTRY_BYTES: u64 = 20;
    section.header.bytes + ENTRY_BYTES
}

impl Serialize for EnclosedOutput {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bytes = postcard::to_extend(&self.0, Vec::new()).expect("sections are plain numbers and bytes");
        serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
    }
}

impl<'de> Deserialize<'de> for EnclosedOutput {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
        postcard::from_bytes(&bytes).map(Self).map_err(D::Error::custom)
    }
}

/// Moves what all `shares` of a window enclose into parts, which the last share then names. They must be written before the commit,
/// or before the epoch that carries these shares [so far](crate::ShareBuilder::so_far).
///
/// The parts are named as if they were those of one more member, and for shares so far of yet another. The same shares give the same parts, so a write can be repeated.
pub fn gather_enclosed_output<'a>(
    run: RunId,
    shares: impl IntoIterator<Item = &'a mut Share>,
) -> Vec<EncodedPart> {
    let mut shares = Vec::from_iter(shares);
    let (mut batches, mut bytes) = (Vec::<Vec<Section>>::new(), PART_BYTES);
    for section in shares.iter_mut().flat_map(|share| std::mem::take(&mut share.enclosed.0)) {
        if bytes >= PART_BYTES {
            batches.push(Vec::new());
            bytes = 0;
        }
        bytes += bytes_in_a_part(&section);
        batches.last_mut().expect("one was begun above").push(section);
    }
    let member = shares.len() + usize::from(shares.iter().any(|share| share.lacks_state));
    let Some(last) = shares.last_mut() else { return Vec::new() };
    let pack = |(number, sections)| {
        EncodedPart::new(SPIKES, last.author, part_name(run, last.end, member, number), sections)
    };
    let parts = Vec::from_iter(batches.into_iter().enumerate().filter_map(pack));
    last.spikes.extend(parts.iter().map(|part| part.description.clone()));
    parts
}
