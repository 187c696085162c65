//! Typed reading of a model's tree, with errors that know their place.

use std::ops::RangeInclusive;

use ranvier_equations::Unit;
use serde_json::Value as Json;

use crate::error::{ErrorPlace, ModelError, PathKey, Result};
use crate::nest;
use crate::schema::{self, Keys};

/// A part of a model. It carries no path: one is searched for only when there is an error to report.
#[derive(Clone, Copy)]
pub(crate) struct Node<'a> {
    pub root: &'a Json,
    pub json: &'a Json,
    /// `None` where a number cannot have a unit.
    pub unit: Option<ExpectedUnit>,
    /// Whether the model has been run already, perhaps by a version that let more pass.
    pub was_run: bool,
}

/// The unit of the numbers at one place in a model, and below it.
#[derive(Clone, Copy)]
pub(crate) struct ExpectedUnit {
    pub unit: Unit,
    /// `false` where a reader could take a plain number to be in another unit.
    pub takes_plain_numbers: bool,
}

impl<'a> Node<'a> {
    pub fn root(root: &'a Json) -> Self {
        Self { root, json: root, unit: None, was_run: false }
    }

    /// The whole model that this is a part of.
    pub fn top(self) -> Self {
        Self { json: self.root, unit: None, ..self }
    }

    /// Puts this place on an error.
    pub fn blame(self, error: ModelError) -> ModelError {
        let path = path_to(self.json, self.root).unwrap_or_default();
        let owner = match path.as_slice() {
            [PathKey::Name(list), PathKey::Index(index), ..] => name_of(&self.root[list][index]),
            _ => None,
        };
        error.at(ErrorPlace { path, owner, ..ErrorPlace::default() })
    }

    pub fn refuse<T>(self, problem: impl Into<String>, fix: impl Into<String>) -> Result<T> {
        Err(self.blame(ModelError::invalid(problem, fix)))
    }

    /// Refuses what stands here, and says what was `wanted` instead.
    pub fn expected<T>(self, wanted: &str) -> Result<T> {
        let found = match self.json {
            Json::Array(_) => "a list".to_owned(),
            Json::Object(_) => "a table".to_owned(),
            scalar => scalar.to_string(),
        };
        self.refuse(format!("{found} is not allowed here"), format!("give {wanted}"))
    }

    /// Checks that this is a table with no keys but these.
    pub fn table(self, keys: Keys) -> Result<Self> {
        let Json::Object(table) = self.json else {
            return self.expected(&format!("a table with keys from {}", keys.join(", ")));
        };
        match table.iter().find(|(key, _)| !keys.contains(&key.as_str())) {
            Some((key, json)) => Err(Self { json, ..self }.blame(self.unknown_key(key, keys))),
            None => Ok(self),
        }
    }

    fn unknown_key(self, key: &str, valid: Keys) -> ModelError {
        let path = path_to(self.json, self.root).unwrap_or_default();
        let model = match path.as_slice() {
            [PathKey::Name(list), PathKey::Index(index), ..] => self.root[list][index]["model"].as_str(),
            _ => None,
        };
        let names = path.iter().filter_map(|key| match key {
            PathKey::Name(name) => Some(name.as_str()),
            PathKey::Index(_) => None,
        });
        schema::unknown_key(&names.collect::<Vec<_>>(), model.unwrap_or(""), key, valid)
    }

    /// Reads a table of one key, which chooses a kind of `what`.
    pub fn choice(self, what: &str, kinds: Keys) -> Result<(&'a str, Self)> {
        let table = self.json.as_object().filter(|table| table.len() == 1);
        let Some((kind, json)) = table.and_then(|table| table.iter().next()) else {
            let fix = format!("give a table with exactly one of the keys {}", kinds.join(", "));
            return self.refuse(format!("this is not a {what}"), fix);
        };
        Ok((self.one_of(what, kind, kinds)?, Self { json, ..self }))
    }

    pub fn one_of(self, what: &str, name: &'a str, valid: &[&str]) -> Result<&'a str> {
        if valid.contains(&name) {
            return Ok(name);
        }
        let error =
            nest::explain_choice(what, name).unwrap_or_else(|| ModelError::unknown(what, name, valid));
        Err(self.blame(error))
    }

    pub fn get(self, key: &str) -> Option<Self> {
        self.json.get(key).map(|json| Self { json, ..self }.with_unit_of(key))
    }

    /// Follows a JSON pointer.
    pub fn find(self, pointer: &str) -> Option<Self> {
        let last_key = pointer.rsplit('/').next().unwrap_or(pointer);
        self.json.pointer(pointer).map(|json| Self { json, ..self }.with_unit_of(last_key))
    }

    pub fn require(self, key: &str) -> Result<Self> {
        self.get(key).map_or_else(|| self.refuse(format!("{key:?} is missing"), "add it"), Ok)
    }

    /// Reads `key` if it is there.
    pub fn optional<T>(self, key: &str, read: impl FnOnce(Self) -> Result<T>) -> Result<Option<T>> {
        self.get(key).map(read).transpose()
    }

    /// Reads every item of a list.
    pub fn each<T>(self, mut read: impl FnMut(Self) -> Result<T>) -> Result<Vec<T>> {
        let Json::Array(items) = self.json else { return self.expected("a list") };
        items.iter().map(|json| read(Self { json, ..self })).collect()
    }

    /// Reads every item of the list at `key`. A list that is left out is empty.
    pub fn each_of<T>(self, key: &str, read: impl FnMut(Self) -> Result<T>) -> Result<Vec<T>> {
        Ok(self.optional(key, |list| list.each(read))?.unwrap_or_default())
    }

    /// The keys and the values of the table at `key`, whatever they are. A table that is left out is empty.
    pub fn entries_of(self, key: &str) -> Result<Vec<(&'a str, Self)>> {
        let Some(node) = self.get(key) else { return Ok(Vec::new()) };
        let Json::Object(table) = node.json else { return node.expected("a table") };
        Ok(table.iter().map(|(key, json)| (key.as_str(), Self { json, ..self })).collect())
    }

    pub fn text(self) -> Result<&'a str> {
        self.json.as_str().map_or_else(|| self.expected("a string"), Ok)
    }

    pub fn flag(self) -> Result<bool> {
        self.json.as_bool().map_or_else(|| self.expected("true or false"), Ok)
    }

    pub fn number(self) -> Result<f64> {
        self.number_that(|_| true, "a number")
    }

    pub fn number_that(self, holds: impl FnOnce(f64) -> bool, wanted: &str) -> Result<f64> {
        self.in_expected_unit()?.filter(|&x| holds(x)).map_or_else(|| self.expected(wanted), Ok)
    }

    /// A whole number, however it is written: `8000`, `8000.0` or `8e3`.
    pub fn whole(self, range: RangeInclusive<u64>) -> Result<u64> {
        let whole = self.json.as_f64().filter(|x| *x >= 0.0 && x.fract() == 0.0).map(|x| x as u64);
        match whole.filter(|whole| range.contains(whole)) {
            Some(whole) => Ok(whole),
            None => self.expected(&format!("a whole number from {} to {}", range.start(), range.end())),
        }
    }
}

/// What people call a population or a projection.
pub(crate) fn name_of(item: &Json) -> Option<String> {
    match (item["name"].as_str(), name_of_end(&item["source"]), name_of_end(&item["target"])) {
        (_, Some(source), Some(target)) => Some(format!("{source}->{target}")),
        (name, ..) => name.map(str::to_owned),
    }
}

/// A part goes by the name of its population, and a union by those of its members, as in `E+I`.
fn name_of_end(end: &Json) -> Option<String> {
    match end {
        Json::Array(members) => Some(members.iter().map(name_of_end).collect::<Option<Vec<_>>>()?.join("+")),
        _ => end.as_str().or(end["population"].as_str()).map(str::to_owned),
    }
}

fn path_to(wanted: &Json, from: &Json) -> Option<Vec<PathKey>> {
    if std::ptr::eq(wanted, from) {
        return Some(Vec::new());
    }
    let (mut path, key) = match from {
        Json::Array(items) => items
            .iter()
            .enumerate()
            .find_map(|(i, item)| Some((path_to(wanted, item)?, PathKey::Index(i))))?,
        Json::Object(table) => {
            table.iter().find_map(|(key, item)| Some((path_to(wanted, item)?, PathKey::Name(key.clone()))))?
        }
        _ => return None,
    };
    path.insert(0, key);
    Some(path)
}
