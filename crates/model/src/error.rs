//! What is wrong with a model, where, and what to do about it.

use std::fmt;
use std::path::PathBuf;

use ranvier_equations::misspelt_name;
use serde::Serialize;

pub(crate) type Result<T, E = ModelError> = std::result::Result<T, E>;

/// Displayed as one line: the place, the problem and the fix.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ModelError {
    /// For fronts that have a type for each.
    pub kind: ErrorKind,
    /// Where to look.
    pub place: Box<ErrorPlace>,
    /// What is wrong there.
    pub problem: String,
    /// What would put it right.
    pub fix: String,
}

/// The broad class of a [`ModelError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum ErrorKind {
    /// A file cannot be read or written.
    File,
    /// The text is not JSON, TOML or an override.
    Syntax,
    /// No key, population, rule or model has this name.
    UnknownName,
    /// A value is missing or impossible.
    Invalid,
}

/// A place in a model. Any part may be unknown.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ErrorPlace {
    /// The model's file.
    pub file: Option<PathBuf>,
    /// Both count from 1. Only for errors of syntax.
    pub line_and_column: Option<(usize, usize)>,
    /// The way down from the top of the model, such as `populations`, `3`, `params`, `tau_m`.
    pub path: Vec<PathKey>,
    /// The population that `path` leads into, or the projection as `SOURCE->TARGET`.
    pub owner: Option<String>,
}

/// One step down into a model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum PathKey {
    /// Into a table.
    Name(String),
    /// Into a list.
    Index(usize),
}

impl ModelError {
    pub(crate) fn new(kind: ErrorKind, problem: impl Into<String>, fix: impl Into<String>) -> Self {
        Self { kind, place: Box::default(), problem: problem.into(), fix: fix.into() }
    }

    /// A model that cannot be simulated, and what to do about it.
    pub fn invalid(problem: impl Into<String>, fix: impl Into<String>) -> Self {
        Self::new(ErrorKind::Invalid, problem, fix)
    }

    /// There is no `what` (a key, a population...) called `name`. Suggests one of the `valid` names if it is
    /// close enough to be a typo, and otherwise lists them.
    pub fn unknown(what: &str, name: &str, valid: &[&str]) -> Self {
        const MOST_LISTED: usize = 24;
        let fix = match (misspelt_name(name, valid), valid.len()) {
            (Some(meant), _) => format!("did you mean {meant:?}?"),
            (None, 0) => "remove it".to_owned(),
            (None, 1..=MOST_LISTED) => format!("choose from {}", valid.join(", ")),
            (None, all) => {
                format!("choose from {} and {} more", valid[..MOST_LISTED].join(", "), all - MOST_LISTED)
            }
        };
        Self::new(ErrorKind::UnknownName, format!("unknown {what} {name:?}"), fix)
    }

    pub(crate) fn at(mut self, place: ErrorPlace) -> Self {
        *self.place = place;
        self
    }

    pub(crate) fn in_file(mut self, file: Option<PathBuf>) -> Self {
        self.place.file = file;
        self
    }
}

impl fmt::Display for PathKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name(name) => name.escape_debug().fmt(f),
            Self::Index(index) => index.fmt(f),
        }
    }
}

/// The path is spelt as an override would spell it.
impl fmt::Display for ErrorPlace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let path = self.path.iter().map(PathKey::to_string).collect::<Vec<_>>().join(".");
        let parts = [
            self.file.as_ref().map(|file| file.display().to_string()),
            self.line_and_column.map(|(line, column)| format!("line {line}, column {column}")),
            (!path.is_empty()).then(|| match &self.owner {
                Some(owner) => format!("{path} ({})", owner.escape_debug()),
                None => path,
            }),
        ];
        f.write_str(&parts.into_iter().flatten().collect::<Vec<_>>().join(": "))
    }
}

impl fmt::Display for ModelError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self.place != ErrorPlace::default() {
            write!(f, "{}: ", self.place)?;
        }
        write!(f, "{}; {}", self.problem, self.fix)
    }
}

impl std::error::Error for ModelError {}
