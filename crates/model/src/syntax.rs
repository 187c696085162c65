//! JSON and TOML, read into one kind of tree. Unlike the usual reader, this one refuses a repeated key,
//! and knows how far down it was when it failed.

use std::fmt;

use ranvier_equations::pasted_character;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Number, Value as Json};

use crate::error::{ErrorKind, ErrorPlace, ModelError, PathKey, Result};

pub(crate) fn parse_json(text: &str) -> Result<Json> {
    let text = text.trim_start_matches('\u{feff}');
    let mut path = Vec::new();
    let mut reader = serde_json::Deserializer::from_str(text);
    TreeBuilder(&mut path).deserialize(&mut reader).and_then(|tree| reader.end().map(|()| tree)).map_err(
        |error| {
            let (line, column) = (error.line(), error.column().max(1));
            let rest = text.lines().nth(line.saturating_sub(1)).and_then(|line| line.get(column - 1..));
            let message = match rest {
                Some(rest) if rest.starts_with("NaN") || rest.starts_with("Infinity") => {
                    NOT_FINITE.to_owned()
                }
                _ => error.to_string().replace(&format!(" at line {line} column {}", error.column()), ""),
            };
            let near = text.lines().nth(line.saturating_sub(1)).unwrap_or_default();
            syntax_error("JSON", &message, near, path, Some((line, column)))
        },
    )
}

pub(crate) fn parse_toml(text: &str) -> Result<Json> {
    let mut path = Vec::new();
    toml::Deserializer::parse(text).and_then(|reader| TreeBuilder(&mut path).deserialize(reader)).map_err(
        |error| {
            let before = error.span().and_then(|span| text.get(..span.start));
            let position = before.map(|before| {
                (before.split('\n').count(), before.chars().rev().take_while(|&c| c != '\n').count() + 1)
            });
            let near = position.and_then(|(line, _)| text.lines().nth(line - 1)).unwrap_or_default();
            syntax_error("TOML", error.message(), near, path, position)
        },
    )
}

const NOT_FINITE: &str = "NaN and infinity are not allowed";
const REPEATED: &str = "duplicate key";

fn syntax_error(
    format: &str,
    message: &str,
    line: &str,
    path: Vec<PathKey>,
    position: Option<(usize, usize)>,
) -> ModelError {
    // Any other key that is left out gets its default, which for a threshold is far from infinite.
    let is_bound =
        matches!(path.last(), Some(PathKey::Name(key)) if ["min", "max", "stop"].contains(&&**key));
    let (problem, fix) = match (message, foreign_character(line)) {
        (NOT_FINITE, _) if is_bound => {
            (message.into(), "give a finite number, or leave it out for no bound".into())
        }
        (NOT_FINITE, _) => (
            message.into(),
            "give a finite number, which for a threshold that is never reached can be 1e9".into(),
        ),
        (REPEATED, _) => (message.into(), "keep only one".into()),
        (_, Some(character)) => pasted_character(character),
        (_, None) => (message.into(), format!("make this valid {format}")),
    };
    let place = ErrorPlace { path, line_and_column: position, ..ErrorPlace::default() };
    ModelError::new(ErrorKind::Syntax, problem, fix).at(place)
}

/// The first character of a line that is outside ASCII, and in no string or comment.
fn foreign_character(line: &str) -> Option<char> {
    let (mut characters, mut quote) = (line.chars(), None);
    while let Some(character) = characters.next() {
        match (quote, character) {
            (None, '#') => break,
            (None, '"' | '\'') => quote = Some(character),
            (None, _) if !character.is_ascii() => return Some(character),
            (Some('"'), '\\') => drop(characters.next()),
            (Some(opening), _) if opening == character => quote = None,
            _ => {}
        }
    }
    None
}

/// Builds a tree, and keeps the path to what is being read.
struct TreeBuilder<'a>(&'a mut Vec<PathKey>);

impl<'de> DeserializeSeed<'de> for TreeBuilder<'_> {
    type Value = Json;

    fn deserialize<D: Deserializer<'de>>(self, reader: D) -> Result<Json, D::Error> {
        reader.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for TreeBuilder<'_> {
    type Value = Json;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a number, a string, a list or a table")
    }

    fn visit_unit<E>(self) -> Result<Json, E> {
        Ok(Json::Null)
    }

    fn visit_bool<E>(self, flag: bool) -> Result<Json, E> {
        Ok(flag.into())
    }

    fn visit_i64<E>(self, number: i64) -> Result<Json, E> {
        Ok(number.into())
    }

    fn visit_u64<E>(self, number: u64) -> Result<Json, E> {
        Ok(number.into())
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<Json, E> {
        Number::from_f64(number).map(Json::Number).ok_or_else(|| E::custom(NOT_FINITE))
    }

    fn visit_str<E>(self, text: &str) -> Result<Json, E> {
        Ok(text.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut reader: A) -> Result<Json, A::Error> {
        let mut items = Vec::new();
        loop {
            self.0.push(PathKey::Index(items.len()));
            let item = reader.next_element_seed(TreeBuilder(self.0))?;
            self.0.pop();
            match item {
                Some(item) => items.push(item),
                None => return Ok(Json::Array(items)),
            }
        }
    }

    fn visit_map<A: MapAccess<'de>>(self, mut reader: A) -> Result<Json, A::Error> {
        let mut table = Map::new();
        while let Some(key) = reader.next_key::<String>()? {
            self.0.push(PathKey::Name(key.clone()));
            if table.contains_key(&key) {
                return Err(de::Error::custom(REPEATED));
            }
            table.insert(key, reader.next_value_seed(TreeBuilder(self.0))?);
            self.0.pop();
        }
        // A table grows in leaps, and a large model is a hundred thousand small ones.
        let mut fitted = Map::with_capacity(table.len());
        table.into_iter().for_each(|(key, value)| drop(fitted.insert(key, value)));
        Ok(Json::Object(fitted))
    }
}
