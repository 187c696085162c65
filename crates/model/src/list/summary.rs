//! All that checks and comparisons need to know of a list, found in one pass and kept in the model.

use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use super::batch::{RowBatch, bits, extremes};
use super::reader::{ListFile, unreadable};
use super::scan::Scan;
use crate::error::{ErrorKind, ModelError, Result};
use crate::node::Node;
use crate::{ConnectionList, Digest, ListId, ValueColumn};

/// Takes the place of the file's name in `{"list": FILE}`. Other keys beside these are passed over,
/// since the Python package adds its own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListSummary {
    /// Where the list was read from, as an absolute path.
    pub file: PathBuf,
    /// One for each synapse.
    pub rows: u64,
    /// Of the rows, whatever their order and encoding.
    pub digest: Digest,
    /// The summaries of store format 5 and earlier lack these.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub column_digests: Option<ColumnDigests>,
    /// See [`ListId::layout`].
    pub layout: Digest,
    /// The smallest source population that the list fits.
    pub sources: u64,
    /// The same for the target.
    pub targets: u64,
    /// The least and the greatest, if there is such a column.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub weight: Option<[f64; 2]>,
    /// Likewise.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub delay: Option<[f64; 2]>,
    /// Its further columns, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<String, ValueColumn>,
    /// If it has any, the `digest` that it would have without them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub digest_without_columns: Option<Digest>,
    /// Whether a script counted the neurons in another order than the model does. It decides no result.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub renumbered: bool,
}

/// Digests of some columns of a list, which stay the same if the others are spelt otherwise.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ColumnDigests {
    /// Of the sources and the targets.
    pub pairs: Digest,
    /// Of those and any weights.
    pub weights: Digest,
}

impl ListSummary {
    pub(crate) fn of(list: Node) -> Result<Self> {
        Self::deserialize(list.json).or_else(|_| list.expected("the name of a Parquet file"))
    }

    /// Refuses a file that holds other synapses than when this summary was made of it.
    pub fn check_file(&self) -> Result<()> {
        self.check_same_rows(&Self::scan(&self.file)?)
    }

    fn check_same_rows(&self, now: &Self) -> Result<()> {
        if self.digest == now.digest {
            return Ok(());
        }
        let problem = format!("the list {} has changed since it entered the model", now.file.display());
        let fix = "give each list a file of its own, or name the file again as the rule";
        Err(ModelError::new(ErrorKind::File, problem, fix))
    }

    /// Reads a whole file, unless this process has done so and the file has not changed since.
    pub fn scan(path: &Path) -> Result<Self> {
        let file = std::path::absolute(path).map_err(|error| unreadable(path, error))?;
        Ok(Self { file, ..Scan::recall_or_read(path)?.summary })
    }

    pub(super) fn id(&self) -> ListId {
        ListId { digest: self.digest, layout: self.layout }
    }

    /// The summary of none of the rows of a `file`.
    pub(super) fn empty(file: &ListFile) -> Self {
        let columns = file.further_names().map(|name| (name.to_owned(), ValueColumn::default()));
        Self { columns: columns.collect(), ..Self::default() }
    }

    /// Takes in all but the digest of some `rows`.
    pub(super) fn include_rows(&mut self, rows: &RowBatch) {
        self.rows += rows.len() as u64;
        let pairs = rows.digests(&[], &[]).sum();
        let weights = if rows.weights.is_empty() { pairs } else { rows.digests(&rows.weights, &[]).sum() };
        self.add_digests(ColumnDigests { pairs, weights });
        let needed = |neurons: &[u32]| neurons.iter().copied().max().map_or(0, |last| u64::from(last) + 1);
        self.sources = self.sources.max(needed(&rows.sources));
        self.targets = self.targets.max(needed(&rows.targets));
        self.weight = widened(self.weight, extremes(&rows.weights));
        self.delay = widened(self.delay, extremes(&rows.delays_ms));
        if !rows.values.is_empty() {
            self.include_values(rows);
        }
    }

    fn include_values(&mut self, rows: &RowBatch) {
        let (synapses, zeros) = (rows.digests(&rows.weights, &rows.delays_ms), vec![0.0; rows.len()]);
        self.digest_without_columns = Some(self.digest_without_columns.unwrap_or_default() + synapses.sum());
        let repeats = self.columns.keys().position(|name| name == ValueColumn::REPEAT);
        let repeats = repeats.map_or(&zeros, |at| &rows.values[at]);
        for (column, values) in self.columns.values_mut().zip(&rows.values) {
            column.range = widened(column.range, extremes(values));
            column.digest = column.digest + synapses.nested().take(bits(repeats)).take(bits(values)).sum();
        }
    }

    fn add_digests(&mut self, more: ColumnDigests) {
        let ColumnDigests { pairs, weights } = self.column_digests.unwrap_or_default();
        self.column_digests =
            Some(ColumnDigests { pairs: pairs + more.pairs, weights: weights + more.weights });
    }

    /// Takes in another part of the same file.
    pub(super) fn include(&mut self, part: &Self) {
        self.rows += part.rows;
        self.add_digests(part.column_digests.unwrap_or_default());
        self.digest = self.digest + part.digest;
        self.sources = self.sources.max(part.sources);
        self.targets = self.targets.max(part.targets);
        self.weight = widened(self.weight, part.weight);
        self.delay = widened(self.delay, part.delay);
        if let Some(more) = part.digest_without_columns {
            self.digest_without_columns = Some(self.digest_without_columns.unwrap_or_default() + more);
        }
        for (column, more) in self.columns.values_mut().zip(part.columns.values()) {
            column.range = widened(column.range, more.range);
            column.digest = column.digest + more.digest;
        }
    }
}

/// The least range that includes both.
fn widened(range: Option<[f64; 2]>, more: Option<[f64; 2]>) -> Option<[f64; 2]> {
    range.into_iter().chain(more).reduce(|[min, max], [least, greatest]| [min.min(least), max.max(greatest)])
}

impl From<&ListSummary> for ConnectionList {
    fn from(summary: &ListSummary) -> Self {
        Self {
            path: summary.file.clone(),
            copy: None,
            synapses: summary.rows,
            has_weights: summary.weight.is_some(),
            has_delays: summary.delay.is_some(),
            columns: summary.columns.clone(),
            id: summary.id(),
            index: Default::default(),
        }
    }
}

/// Which lists to read.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Summarise<'a> {
    New,
    All,
    /// All whose files exist. The others take their summaries from this earlier model, if it named them too.
    Existing(&'a Json),
}

/// Replaces the names of lists in a model by their summaries. What is malformed is left for the checks.
pub(crate) fn summarise(model: &mut Json, folder: &Path, which: Summarise) -> Result<()> {
    for index in 0..model["projections"].as_array().map_or(0, Vec::len) {
        let pointer = format!("/projections/{index}/rule/list");
        let Some(list) = Node::root(model).find(&pointer) else { continue };
        let old_file =
            list.json["file"].as_str().filter(|_| which != Summarise::New || list.get("digest").is_none());
        let Some(file) = list.json.as_str().or(old_file) else { continue };
        if let Summarise::Existing(earlier) = which
            && !folder.join(file).exists()
            && let Some(summary) = earlier.pointer(&pointer).filter(|summary| was_read_from(summary, file))
        {
            model["projections"][index]["rule"]["list"] = summary.clone();
            continue;
        }
        let summary = ListSummary::scan(&folder.join(file)).and_then(|summary| {
            let file = ListFile::open(&summary.file)?;
            file.check_names()?;
            file.check_units()?;
            ListSummary::of(list).map_or(Ok(()), |known| known.check_same_rows(&summary))?;
            let summary = ListSummary { renumbered: list.json["renumbered"] == true, ..summary };
            serde_json::to_value(&summary).map_err(|error| unreadable(&summary.file, error))
        });
        model["projections"][index]["rule"]["list"] = summary.map_err(|error| list.blame(error))?;
    }
    Ok(())
}

/// Points each list of a `model` to the file of the same projection of `other`, if that has the same rows.
pub(crate) fn take_files(model: &mut Json, other: &Json) {
    let id = |list: &Json| ListSummary::deserialize(list).ok().map(|summary| summary.id());
    for index in 0..model["projections"].as_array().map_or(0, Vec::len) {
        let pointer = format!("/projections/{index}/rule/list");
        if let (Some(ours), Some(theirs)) = (model.pointer_mut(&pointer), other.pointer(&pointer))
            && id(ours).is_some_and(|ours| Some(ours) == id(theirs))
        {
            ours.clone_from(theirs);
        }
    }
}

/// Whether [`summarise`] would find no list in a model that is new to it.
pub(crate) fn are_summarised(model: &Json) -> bool {
    let projections = model["projections"].as_array().into_iter().flatten();
    projections.filter_map(|it| it.pointer("/rule/list")).all(|list| ListSummary::deserialize(list).is_ok())
}

/// Only the path as the model file spells it is compared, since the model file may have moved.
fn was_read_from(summary: &Json, file: &str) -> bool {
    let spelt: PathBuf = Path::new(file).components().filter(|part| *part != Component::CurDir).collect();
    summary["file"].as_str().is_some_and(|absolute| Path::new(absolute).ends_with(spelt))
}
