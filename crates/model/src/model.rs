//! A model as its author wrote it.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::Value as Json;

use crate::error::{ErrorKind, ModelError, Result};
use crate::node::Node;
use crate::{Network, Population, StateAssignment, check, list, syntax};

/// The contents of a model file (see `docs/model-format.md`), right or wrong until [`Model::check`] is called.
///
/// A connection list is read once, when it enters the model, and its summary is kept in the model.
/// So a model that was saved with a run can be checked and compared when the list is gone or has changed.
#[derive(Clone, Debug)]
pub struct Model {
    pub(crate) tree: Json,
    pub(crate) file: Option<PathBuf>,
}

impl Model {
    /// Reads a JSON or TOML file, and the connection lists that it names.
    pub fn load(path: &Path) -> Result<Self> {
        Self::load_summarising(path, list::Summarise::All)
    }

    /// As [`Model::load`], but a list whose file is gone is taken to be the one that the same projection of
    /// `earlier` read from a file of that name. The caller needs a copy of it from elsewhere.
    pub fn load_again(path: &Path, earlier: &Self) -> Result<Self> {
        Self::load_summarising(path, list::Summarise::Existing(&earlier.tree))
    }

    fn load_summarising(path: &Path, which: list::Summarise) -> Result<Self> {
        let file = Some(path.to_owned());
        let read = || {
            let text = list::patiently(|| std::fs::read_to_string(path)).map_err(|error| {
                let fix = "give the path of a JSON or TOML model file";
                ModelError::new(ErrorKind::File, format!("cannot read the model: {error}"), fix)
            })?;
            let is_json = path.extension().is_some_and(|extension| extension == "json")
                || text.trim_start_matches('\u{feff}').trim_start().starts_with('{');
            if is_json { syntax::parse_json(&text) } else { syntax::parse_toml(&text) }
        };
        let mut model = Self { tree: read().map_err(|error| error.in_file(file.clone()))?, file };
        model.summarise_lists(which)?;
        model.check_ignored_keys()?;
        Ok(model)
    }

    /// Parses JSON. Only lists that have no summary yet are read, relative to the working directory.
    pub fn from_json(text: &str) -> Result<Self> {
        Self::from_tree(syntax::parse_json(text)?)
    }

    /// As [`Model::from_json`], for TOML.
    pub fn from_toml(text: &str) -> Result<Self> {
        Self::from_tree(syntax::parse_toml(text)?)
    }

    /// As [`Model::from_json`], for JSON that is parsed already.
    pub fn from_tree(tree: Json) -> Result<Self> {
        let mut model = Self { tree, file: None };
        model.summarise_lists(list::Summarise::New)?;
        Ok(model)
    }

    /// As [`Model::from_tree`], but it leaves the lists unread. Such a model can be written out, and not checked.
    pub fn with_unread_lists(tree: Json) -> Self {
        Self { tree, file: None }
    }

    /// The same model, with what `other` says that decides no result: its name, its rate limit and the files of its lists.
    pub fn with_settings_of(mut self, other: &Self) -> Self {
        for key in ["name", "rate_limit", "drawn_with_seed"] {
            match other.tree.get(key) {
                Some(setting) => self.tree[key] = setting.clone(),
                None => _ = self.tree.as_object_mut().map(|it| it.shift_remove(key)),
            }
        }
        list::take_files(&mut self.tree, &other.tree);
        self
    }

    /// Whether this is the very model that `tree` spells.
    pub fn has_tree(&self, tree: &Json) -> bool {
        // The order of keys, which `==` ignores, changes no valid model. But it can make one invalid.
        let definitions = |tree: &Json| tree["neuron_models"].to_string();
        self.tree == *tree && definitions(&self.tree) == definitions(tree)
    }

    /// Whether both spell their populations and projections alike, so that any edit does the same to them.
    pub fn is_spelt_like(&self, other: &Self) -> bool {
        let ours = self.clone().with_settings_of(other).tree;
        ["populations", "projections", "synapse_models"].iter().all(|key| ours[key] == other.tree[key])
            // Receptors are numbered in the order of their keys.
            && serde_json::to_vec(&ours["neuron_models"]).ok() == serde_json::to_vec(&other.tree["neuron_models"]).ok()
    }

    pub(crate) fn summarise_lists(&mut self, which: list::Summarise) -> Result<()> {
        let folder = self.file.as_deref().and_then(Path::parent).unwrap_or(Path::new(""));
        list::summarise(&mut self.tree, folder, which).map_err(|error| error.in_file(self.file.clone()))
    }

    /// The model as JSON, with a line for each population and each projection.
    pub fn to_json(&self) -> String {
        let Json::Object(table) = &self.tree else { return self.tree.to_string() };
        let entries = table.iter().map(|(key, value)| {
            let key = Json::from(key.as_str());
            match value {
                Json::Array(items) if !items.is_empty() => {
                    let lines: Vec<_> = items.iter().map(Json::to_string).collect();
                    format!("{key}: [\n{}\n]", lines.join(",\n"))
                }
                other => format!("{key}: {other}"),
            }
        });
        format!("{{\n{}\n}}\n", entries.collect::<Vec<_>>().join(",\n"))
    }

    /// Resolves the model, or reports the first thing that is wrong with it. Opens no file.
    pub fn check(&self) -> Result<Network> {
        check::network(Node::root(&self.tree)).map_err(|error| error.in_file(self.file.clone()))
    }

    /// Refuses a `seed` that would draw only a part of the network anew, since a script has drawn the rest from another.
    pub fn check_seed(&self, seed: u64) -> Result<()> {
        match Node::root(&self.tree).get("drawn_with_seed") {
            Some(own) if own.json.as_u64() != Some(seed) => own.refuse(
                format!("its script has drawn synapses or values from the seed {}, which the seed {seed} would repeat", own.json),
                "run the script with each seed, or vary the trial; to keep those numbers all the same, set this to null",
            ),
            _ => Ok(()),
        }
    }

    /// As [`Model::check`], for reading the results of a run. It lets pass what older versions ran and this one would not.
    pub fn check_for_reading(&self) -> Result<Network> {
        check::described(Node { was_run: true, ..Node::root(&self.tree) })
    }

    /// The same without the projections, which takes far less time to check. It tells what is recorded.
    pub fn check_populations(&self) -> Result<Network> {
        Ok(check::unconnected(Node { was_run: true, ..Node::root(&self.tree) })?.0)
    }

    /// What each of a population's `assignments` means, in the order in which they are written.
    pub fn checked_assignments(&self) -> Result<Vec<Vec<StateAssignment>>> {
        let network = self.check_populations()?;
        let tables = Node::root(&self.tree).each_of("populations", Ok)?;
        let as_written = |(table, population): (Node, &Population)| {
            let mut left = population.assignments.clone();
            let steps = table
                .each_of("assignments", |it| network.whole_steps("a time", it.require("time")?.number()?))?;
            Ok(steps.into_iter().map(|step| left.remove(left.partition_point(|it| it.step < step))).collect())
        };
        tables.into_iter().zip(&network.populations).map(as_written).collect()
    }
}

/// Equal as written, wherever they came from and in whichever order their keys are. [`Model::differences`] compares what they mean.
impl PartialEq for Model {
    fn eq(&self, other: &Self) -> bool {
        self.tree == other.tree
    }
}

impl Serialize for Model {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.tree.serialize(serializer)
    }
}

/// Takes only what was serialised. A bare name of a list would be read at the next change of the model, and so whoever
/// can write a store could have any list of ours copied into it.
impl<'de> Deserialize<'de> for Model {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let tree = Json::deserialize(deserializer)?;
        if !list::are_summarised(&tree) {
            return Err(de::Error::custom("the saved model is damaged: it names a list without its summary"));
        }
        Ok(Self { tree, file: None })
    }
}
