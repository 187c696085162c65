//! From a text to its tokens.

use crate::error::{Result, TextLocation, pasted_character};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TokenKind {
    Number(f64),
    Word,
    Symbol,
    /// A line break that is not inside brackets.
    LineEnd,
}

#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    pub kind: TokenKind,
    pub text: &'a str,
    pub line: usize,
}

/// The longer ones come first.
const SYMBOLS: [&str; 29] = [
    "**=", "//=", "%=", "**", "//", "<=", ">=", "==", "!=", "+=", "-=", "*=", "/=", "+", "-", "*", "/", "%",
    "^", "<", ">", "=", "(", ")", "[", "]", ",", ":", ";",
];

pub fn tokens(origin: TextLocation<'_>) -> Result<Vec<Token<'_>>> {
    // The line of each bracket that is still open.
    let (mut tokens, mut open) = (Vec::new(), Vec::new());
    for (line, text) in (1..).zip(origin.text.lines()) {
        let code = text.split('#').next().unwrap_or_default();
        if let Some(foreign) = code.chars().find(|c| !c.is_ascii() && !c.is_whitespace()) {
            let (problem, fix) = pasted_character(foreign);
            return origin.at(line).refuse(problem, fix);
        }
        let mut rest = code.trim_start();
        while !rest.is_empty() {
            let (kind, len) = first_token(origin.at(line), rest)?;
            match &rest[..len] {
                "(" => open.push(line),
                ")" if open.pop().is_none() => {
                    return origin
                        .at(line)
                        .refuse("this \")\" closes nothing", "check the brackets of this line");
                }
                _ => {}
            }
            tokens.push(Token { kind, text: &rest[..len], line });
            rest = rest[len..].trim_start();
        }
        if open.is_empty() {
            tokens.push(Token { kind: TokenKind::LineEnd, text: "", line });
        }
    }
    match open.first() {
        Some(&line) => origin.at(line).refuse("a \"(\" is never closed", "add its \")\""),
        None => Ok(tokens),
    }
}

/// The kind and the length of the token that `text` begins with.
fn first_token(origin: TextLocation, text: &str) -> Result<(TokenKind, usize)> {
    let is_in_word = |c: char| c.is_ascii_alphanumeric() || c == '_';
    let end_of = |from: usize, holds: &dyn Fn(char) -> bool| {
        text[from..].find(|c| !holds(c)).map_or(text.len(), |len| from + len)
    };
    let first = text.chars().next().unwrap_or_default();
    if first.is_ascii_digit() || first == '.' {
        let mut len = end_of(0, &|c| is_in_word(c) || c == '.');
        if text[..len].ends_with(['e', 'E']) && text[len..].starts_with(['+', '-']) {
            len = end_of(len + 1, &is_in_word);
        }
        return match text[..len].parse::<f64>() {
            Ok(number) if number.is_finite() => Ok((TokenKind::Number(number), len)),
            _ => origin.refuse(
                format!("{:?} is not a number", &text[..len]),
                "write numbers as in 2.5 or 1e-3, and units with a \"*\", as in 10*ms",
            ),
        };
    }
    if is_in_word(first) {
        return Ok((TokenKind::Word, end_of(0, &is_in_word)));
    }
    if let Some(symbol) = SYMBOLS.iter().find(|symbol| text.starts_with(**symbol)) {
        return Ok((TokenKind::Symbol, symbol.len()));
    }
    let fix = match first {
        '&' => "write \"and\"",
        '|' => "write \"or\"",
        '!' | '~' => "write \"not\"",
        '?' => "write \"a if condition else b\"",
        '\'' => "write derivatives as in \"dv/dt = ...\"",
        '\\' => "to go on in the next line, put the expression in brackets",
        _ => "write operators as in Python, and names with the letters a to z, digits and \"_\"",
    };
    origin.refuse(format!("{first:?} has no meaning here"), fix)
}
