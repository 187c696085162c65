//! What is wrong with a definition, where, and what to do about it.

use std::fmt;

pub(crate) type Result<T> = std::result::Result<T, DefinitionError>;

/// A mistake in a [`Definition`](crate::Definition).
#[derive(Clone, Debug, PartialEq)]
pub struct DefinitionError {
    /// The text that holds it.
    pub part: DefinitionPart,
    /// The number of its line in that text, counted from 1, and the line itself.
    pub line: Option<(usize, String)>,
    /// What is wrong there.
    pub problem: String,
    /// What would put it right.
    pub fix: String,
}

/// One of the texts of a definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DefinitionPart {
    /// The field with this name.
    Field(&'static str),
    /// The receptor at this place in the list.
    Receptor(usize),
    /// The parameter at this place in the list.
    Parameter(usize),
}

/// A text, and a line of it that is to blame for what goes wrong.
#[derive(Clone, Copy)]
pub(crate) struct TextLocation<'a> {
    pub part: DefinitionPart,
    pub text: &'a str,
    /// Counted from 1, or 0 for the text as a whole.
    pub line: usize,
}

impl<'a> TextLocation<'a> {
    pub fn new(part: DefinitionPart, text: &'a str) -> Self {
        Self { part, text, line: 0 }
    }

    pub fn field(name: &'static str, text: &'a str) -> Self {
        Self::new(DefinitionPart::Field(name), text)
    }

    pub fn at(self, line: usize) -> Self {
        Self { line, ..self }
    }

    /// The line, without its comment.
    pub fn quote(self) -> Option<&'a str> {
        let line = self.text.lines().nth(self.line.checked_sub(1)?)?;
        line.split('#').next().map(str::trim)
    }

    pub fn refuse<T>(self, problem: impl Into<String>, fix: impl Into<String>) -> Result<T> {
        let line = self.quote().map(|quote| (self.line, quote.to_owned()));
        Err(DefinitionError { part: self.part, line, problem: problem.into(), fix: fix.into() })
    }

    /// There is no `what` called `name`. Suggests one of the `valid` names if it is close, and else the `fix`.
    pub fn unknown<T>(self, what: &str, name: &str, valid: &[&str], fix: &str) -> Result<T> {
        let fix =
            misspelt_name(name, valid).map_or(fix.to_owned(), |meant| format!("did you mean {meant:?}?"));
        self.refuse(format!("unknown {what} {name:?}"), fix)
    }
}

/// The candidate that `name` is most likely a misspelling of; the first, if there is a tie.
pub fn misspelt_name<'a>(name: &str, candidates: &[&'a str]) -> Option<&'a str> {
    /// At most two letters in five may be wrong.
    const LEAST_LIKENESS: f64 = 0.6;
    let likeness =
        |other: &str| strsim::normalized_damerau_levenshtein(&name.to_lowercase(), &other.to_lowercase());
    let scored = candidates.iter().map(|&candidate| (likeness(candidate), candidate));
    let close = scored.filter(|(likeness, _)| *likeness >= LEAST_LIKENESS);
    close.min_by(|a, b| b.0.total_cmp(&a.0)).map(|(_, candidate)| candidate)
}

impl DefinitionError {
    /// The problem, after the line that has it.
    pub fn problem_with_line(&self) -> String {
        match &self.line {
            Some((number, line)) => format!("line {number}, {line:?}: {}", self.problem),
            None => self.problem.clone(),
        }
    }
}

impl fmt::Display for DefinitionError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}; {}", self.problem_with_line(), self.fix)
    }
}

impl std::error::Error for DefinitionError {}

/// The problem and the fix for a character outside ASCII where only ASCII has a meaning. Such text was mostly pasted from a
/// paper and looks right, so the fix never is to drop the character: without its minus, a decay would grow.
pub fn pasted_character(character: char) -> (String, String) {
    let code = format!("U+{:04X}", u32::from(character));
    let plain = match character {
        _ if character.is_whitespace() => {
            return (
                format!("there is a special space ({code})"),
                "type a plain space in its place".to_owned(),
            );
        }
        '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}'..='\u{2064}' | '\u{feff}' => {
            return (format!("there is an invisible character ({code})"), "type this line anew".to_owned());
        }
        '\u{2010}'..='\u{2015}' | '\u{2212}' | '\u{fe63}' | '\u{ff0d}' => Some("-"),
        '×' | '·' | '⋅' | '∗' | '∙' => Some("*"),
        '÷' | '⁄' | '∕' => Some("/"),
        '≤' => Some("<="),
        '≥' => Some(">="),
        '≠' => Some("!="),
        '²' => Some("**2"),
        '³' => Some("**3"),
        '“' | '”' | '„' => Some("\""),
        _ => None,
    };
    let fix = match plain {
        Some(plain) => format!("type {plain} in its place"),
        None => "write what it stands for in ASCII, as in tau, uS or sqrt(x)".to_owned(),
    };
    (format!("{character} ({code}) is not a plain character"), fix)
}
