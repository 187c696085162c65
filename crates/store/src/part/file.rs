//! Writing a part in one call, and reading only the sections that are wanted.
//!
//! The checksums form a chain: the log holds that of the index, and the index holds that of each section.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use ranvier_model::{NeuronId, Step};

use super::section::{Section, SectionHeader, SectionKind};
use crate::error::unless_damaged;
use crate::layout::{STATE, parse_part_name, part_key, part_name};
use crate::{Author, Part, Parts, Result, RunId, Store, StoreError};

pub(super) const MAGIC: &[u8] = b"RNV1";

/// Reading this many unwanted bytes costs less than another call on the store.
const CHEAP_BYTES: u64 = 64 << 10;

/// Which sections to fetch.
#[derive(Clone)]
pub struct SectionFilter {
    /// `None` is all.
    kinds: Option<Vec<SectionKind>>,
    /// Ascending, apart and not empty.
    neurons: Vec<Range<NeuronId>>,
}

impl SectionFilter {
    pub fn new(kinds: &[SectionKind], neurons: &[Range<NeuronId>]) -> Self {
        let mut neurons: Vec<_> = neurons.iter().filter(|range| !range.is_empty()).cloned().collect();
        neurons.sort_by_key(|range| range.start);
        neurons.dedup_by(|next, kept| {
            let touching = next.start <= kept.end;
            if touching {
                kept.end = kept.end.max(next.end);
            }
            touching
        });
        Self { kinds: Some(kinds.to_vec()), neurons }
    }

    pub fn everything() -> Self {
        Self { kinds: None, ..Self::all(&[]) }
    }

    pub fn all(kinds: &[SectionKind]) -> Self {
        Self::new(kinds, &[Range { start: 0, end: NeuronId::MAX }])
    }

    pub fn neurons(&self) -> &[Range<NeuronId>] {
        &self.neurons
    }

    /// The selected ranges that share a neuron with `neurons`.
    pub fn overlapping(&self, neurons: &Range<NeuronId>) -> &[Range<NeuronId>] {
        let rest = &self.neurons[self.neurons.partition_point(|range| range.end <= neurons.start)..];
        &rest[..rest.partition_point(|range| range.start < neurons.end)]
    }

    pub fn contains(&self, neuron: NeuronId) -> bool {
        let after = self.neurons.partition_point(|range| range.end <= neuron);
        self.neurons.get(after).is_some_and(|range| range.start <= neuron)
    }

    pub fn wants(&self, header: &SectionHeader) -> bool {
        self.kinds.as_ref().is_none_or(|kinds| kinds.contains(&header.kind))
            && !self.overlapping(&header.neurons()).is_empty()
    }
}

impl Part {
    /// The last step that it covers. Format 1 does not tell.
    pub(crate) fn last_step(&self) -> Option<Step> {
        self.name.as_deref().and_then(parse_part_name)
    }
}

impl Parts {
    /// The total size of the parts.
    pub fn bytes(&self) -> u64 {
        self.shares.iter().flatten().map(|part| part.bytes).sum()
    }

    /// Each part, with its key in `folder`.
    pub(crate) fn files(&self, folder: &str) -> impl Iterator<Item = (String, &Part)> {
        let parts =
            (0..).zip(&self.shares).flat_map(|(share, parts)| parts.iter().map(move |it| (share, it)));
        parts.map(move |(share, part): (usize, _)| {
            let name = part.name.clone().unwrap_or_else(|| part_name(RunId::default(), self.end, share, 0));
            (part_key(folder, part.epoch.map_or(self.author, Author::Epoch), &name), part)
        })
    }
}

/// A part that is ready to be [written](Store::write). Cloning it copies no data.
#[derive(Clone, Debug)]
pub struct EncodedPart {
    pub(crate) key: String,
    pub(crate) description: Part,
    index: Bytes,
    pub(crate) sections: Vec<Section>,
}

impl EncodedPart {
    /// `None` if there are no sections.
    pub(crate) fn new(
        folder: &str,
        author: Author,
        name: String,
        mut sections: Vec<Section>,
    ) -> Option<Self> {
        sections.sort_by_key(|section| (section.header.kind, section.header.first_neuron));
        let headers: Vec<_> = sections.iter().map(|section| &section.header).collect();
        let hull = |a: Range<_>, b: Range<NeuronId>| b.start.min(a.start)..b.end.max(a.end);
        let index = postcard::to_extend(&headers, MAGIC.to_vec()).expect("headers are plain numbers");
        let key = part_key(folder, author, &name);
        let description = Part {
            name: Some(name),
            epoch: None,
            first_step: headers.iter().map(|header| header.first_step).min()?,
            neurons: headers.iter().map(|header| header.neurons()).reduce(hull)?,
            bytes: index.len() as u64 + headers.iter().map(|header| header.bytes).sum::<u64>(),
            index_bytes: index.len() as u32,
            crc32: crc32fast::hash(&index),
        };
        Some(Self { key, description, index: index.into(), sections })
    }

    /// Its name in the store.
    pub fn key(&self) -> &str {
        &self.key
    }

    /// The length of its file.
    pub fn bytes(&self) -> u64 {
        self.description.bytes
    }

    /// The last step that it covers.
    pub fn step(&self) -> Step {
        self.description.name.as_deref().and_then(parse_part_name).unwrap_or_default()
    }

    /// Whether it holds state, and not spikes and samples.
    pub fn is_state(&self) -> bool {
        self.key.starts_with(STATE)
    }
}

impl Store {
    /// Makes a part durable. Nobody sees it before a record of the log names it.
    pub async fn write(&self, part: &EncodedPart) -> Result<()> {
        let bodies = part.sections.iter().map(|section| section.body.clone());
        Ok(self.backend.put(&part.key, [part.index.clone()].into_iter().chain(bodies).collect()).await?)
    }

    /// The selected sections of a part, checked.
    pub(crate) async fn read_part(
        &self,
        key: &str,
        part: &Part,
        filter: &SectionFilter,
    ) -> Result<Vec<Section>> {
        self.read_sections(key, part, |header| filter.wants(header)).await
    }

    /// The same for the sections that `is_wanted`, which is asked about each in their order.
    pub(crate) async fn read_sections(
        &self,
        key: &str,
        part: &Part,
        mut is_wanted: impl FnMut(&SectionHeader) -> bool,
    ) -> Result<Vec<Section>> {
        let index_bytes = u64::from(part.index_bytes);
        let head_bytes = if part.bytes <= CHEAP_BYTES { part.bytes.max(index_bytes) } else { index_bytes };
        let read_head = || async {
            let head = self.read_exactly(key, 0..head_bytes).await?;
            let headers = parse_index(&head[..index_bytes as usize], part);
            Ok((headers.ok_or_else(|| damaged(key, "has a damaged index"))?, head))
        };
        let (headers, head) = unless_damaged(read_head().await, read_head).await?;

        let mut wanted = Vec::new();
        let mut offset = index_bytes;
        for header in headers {
            let span = offset..offset + header.bytes;
            offset = span.end;
            if is_wanted(&header) {
                wanted.push((span, header));
            }
        }
        let head = &head;
        let runs = wanted.chunk_by(|(a, _), (b, _)| b.start - a.end <= CHEAP_BYTES).map(|run| async move {
            let whole = run[0].0.start..run[run.len() - 1].0.end;
            let read = || async { cut_sections(key, run, self.read_exactly(key, whole.clone()).await?) };
            let first = match whole.end <= head_bytes {
                true => cut_sections(key, run, head.slice(whole.start as usize..)),
                false => read().await,
            };
            unless_damaged(first, read).await
        });
        Ok(try_join_all(runs.collect::<Vec<_>>()).await?.into_iter().flatten().collect())
    }

    async fn read_exactly(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        match self.backend.get_range(key, range.clone()).await? {
            Some(bytes) if bytes.len() as u64 == range.end - range.start => Ok(bytes),
            Some(_) => Err(damaged(key, "is cut short")),
            None => Err(damaged(key, MISSING)),
        }
    }
}

/// Checks the sections with these spans of a part. The `bytes` begin with the first.
fn cut_sections(key: &str, spans: &[(Range<u64>, SectionHeader)], bytes: Bytes) -> Result<Vec<Section>> {
    let start = spans[0].0.start;
    let cut = |(span, header): &(Range<u64>, SectionHeader)| {
        let body = bytes.slice((span.start - start) as usize..(span.end - start) as usize);
        if crc32fast::hash(&body) != header.crc32 {
            return Err(damaged(key, format!("fails its checksum in bytes {span:?}")));
        }
        Ok(Section { header: header.clone(), body })
    };
    spans.iter().map(cut).collect()
}

pub(super) fn parse_index(index: &[u8], part: &Part) -> Option<Vec<SectionHeader>> {
    let entries = index.strip_prefix(MAGIC).filter(|_| crc32fast::hash(index) == part.crc32)?;
    let headers: Vec<SectionHeader> = postcard::from_bytes(entries).ok()?;
    let bytes = headers.iter().try_fold(index.len() as u64, |sum, header| sum.checked_add(header.bytes))?;
    (bytes == part.bytes).then_some(headers)
}

/// What is said of a part that is not there.
pub const MISSING: &str = "is missing";

pub fn damaged(key: &str, why: impl Into<String>) -> StoreError {
    StoreError::DamagedPart { key: key.into(), why: why.into() }
}

pub fn malformed(key: &str) -> StoreError {
    damaged(key, "has a malformed section")
}
