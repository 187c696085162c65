//! A part is one file: an index, then checksummed sections, each about a range of neurons.

mod file;
mod narrowing;
mod packing;
mod rice;
mod section;
mod states;

pub use self::narrowing::MOST_WIDENING;
pub use file::{EncodedPart, MISSING, SectionFilter, damaged, malformed};
pub use section::{Events, RecordedEvent, Section, SectionHeader, SectionKind};

#[cfg(test)]
mod tests;
