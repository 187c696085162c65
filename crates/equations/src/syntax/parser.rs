//! The grammar of each kind of text.

use super::lexer::{self, Token, TokenKind};
use super::{Equation, EquationFlags, EquationKind, Expression, ExpressionKind, Name, NumberKind, Statement};
use crate::error::{Result, TextLocation};
use crate::units::Quantity;

/// Equations, each of which goes on until its unit, over any number of lines.
pub fn equations(origin: TextLocation<'_>) -> Result<Vec<Equation<'_>>> {
    Parser::new(origin)?.each(Parser::equation)
}

/// Assignments, on lines of their own or separated by `;`.
pub fn statements(origin: TextLocation<'_>) -> Result<Vec<Statement<'_>>> {
    Parser::new(origin)?.each(Parser::statement)
}

/// Expressions, separated in the same way.
pub fn expressions(origin: TextLocation<'_>) -> Result<Vec<Expression<'_>>> {
    Parser::new(origin)?.each(Parser::expression)
}

/// One expression over any number of lines, unless the text is blank.
pub fn expression(origin: TextLocation<'_>) -> Result<Option<Expression<'_>>> {
    let mut parser = Parser::new(origin)?;
    parser.tokens.retain(|token| token.kind != TokenKind::LineEnd);
    let mut all = parser.each(Parser::expression)?;
    match all.get(1) {
        Some(second) => origin.at(second.line).refuse("there are several expressions", "keep one"),
        None => Ok(all.pop()),
    }
}

/// A number with its unit.
pub fn quantity(origin: TextLocation<'_>) -> Result<Quantity> {
    let without_sum = |parser: &mut Parser| {
        let quantity = parser.quantity()?;
        if parser.take(&["+", "-"]).is_some() {
            return parser
                .here()
                .refuse("this is a sum, not one number", "work it out, and write it as in \"10*ms\"");
        }
        Ok(quantity)
    };
    match Parser::new(origin)?.each(without_sum)?[..] {
        [quantity] => Ok(quantity),
        _ => origin.refuse("this is not one number", "write it as in \"10*ms\""),
    }
}

/// The name of a parameter or of a receptor.
pub fn declared_name(origin: TextLocation<'_>) -> Result<Name<'_>> {
    match Parser::new(origin).and_then(|mut parser| parser.each(Parser::name)).as_deref() {
        Ok(&[name]) if !origin.text.contains([' ', '\t', '\r', '\n', ';', '#']) => Ok(name),
        _ => origin.refuse(
            format!("{:?} is not a name", origin.text),
            "write it as in \"tau_m\", or for a list as in \"tau_syn[k]\"",
        ),
    }
}

pub(super) struct Parser<'a> {
    origin: TextLocation<'a>,
    tokens: Vec<Token<'a>>,
    next: usize,
    /// Whether a line break is passed over like a space.
    joins_lines: bool,
    /// How many operators and brackets the present entry has so far. That bounds the depth of its tree.
    pub operators: usize,
}

impl<'a> Parser<'a> {
    fn new(origin: TextLocation<'a>) -> Result<Self> {
        Ok(Self { origin, tokens: lexer::tokens(origin)?, next: 0, joins_lines: false, operators: 0 })
    }

    pub fn peek(&self) -> Option<Token<'a>> {
        let mut rest = self.tokens[self.next..].iter().copied();
        rest.find(|token| !self.joins_lines || token.kind != TokenKind::LineEnd)
    }

    pub fn take_if(&mut self, is_wanted: impl FnOnce(&Token) -> bool) -> Option<Token<'a>> {
        let token = self.peek().filter(is_wanted)?;
        while self.joins_lines && self.tokens[self.next].kind == TokenKind::LineEnd {
            self.next += 1;
        }
        self.next += 1;
        Some(token)
    }

    /// Takes the next token if it is one of these.
    pub fn take(&mut self, texts: &[&str]) -> Option<Token<'a>> {
        self.take_if(|token| texts.contains(&token.text))
    }

    /// How many tokens have been taken.
    pub fn position(&self) -> usize {
        self.next
    }

    pub fn texts_since(&self, position: usize) -> Vec<&'a str> {
        self.tokens[position..self.next].iter().map(|token| token.text).collect()
    }

    /// The line of the last token that was taken, or else of the first that is to come.
    pub fn here(&self) -> TextLocation<'a> {
        let last = self.tokens[..self.next].last().filter(|token| token.kind != TokenKind::LineEnd);
        self.origin.at(last.copied().or(self.peek()).map_or(0, |token| token.line))
    }

    /// Refuses the next token, where something else was `wanted`.
    pub fn expected<T>(&self, wanted: &str, fix: &str) -> Result<T> {
        let problem =
            match self.peek().filter(|token| token.line == self.here().line && !token.text.is_empty()) {
                Some(token) => format!("{wanted} is missing before {:?}", token.text),
                None => format!("{wanted} is missing at the end"),
            };
        self.here().refuse(problem, fix)
    }

    /// Reads all entries of the text.
    fn each<T>(&mut self, entry: fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let is_separator = |token: &Token| token.kind == TokenKind::LineEnd || token.text == ";";
        let mut entries = Vec::new();
        loop {
            while self.take_if(is_separator).is_some() {}
            if self.peek().is_none() {
                return Ok(entries);
            }
            self.operators = 0;
            entries.push(entry(self)?);
            match self.peek() {
                Some(Token { text: "=", .. }) => {
                    return self.here().refuse("\"=\" cannot stand here", "compare with \"==\"");
                }
                Some(token) if !is_separator(&token) => {
                    return self.expected("an operator", "add one, such as \"*\", or begin a new line");
                }
                _ => {}
            }
        }
    }

    pub fn word(&mut self) -> Option<&'a str> {
        const KEYWORDS: [&str; 5] = ["and", "or", "not", "if", "else"];
        self.take_if(|token| token.kind == TokenKind::Word && !KEYWORDS.contains(&token.text))
            .map(|token| token.text)
    }

    pub fn name(&mut self) -> Result<Name<'a>> {
        let Some(name) = self.word() else { return self.expected("a name", "begin with a variable's name") };
        Ok(Name { name, index: self.index()? })
    }

    /// The `[k]` that may follow a name.
    pub fn index(&mut self) -> Result<Option<&'a str>> {
        if self.take(&["["]).is_none() {
            return Ok(None);
        }
        match (self.word(), self.take(&["]"])) {
            (Some(index), Some(_)) => Ok(Some(index)),
            _ => self
                .here()
                .refuse("this is no index", "write the index that a list was declared with, as in g[k]"),
        }
    }

    fn statement(&mut self) -> Result<Statement<'a>> {
        let target = self.name()?;
        let Some(Token { text, line, .. }) = self.take(&["=", "+=", "-=", "*=", "/=", "//=", "%=", "**="])
        else {
            return self.expected("\"=\"", "write statements as in \"v = V_reset\" or \"w += b\"");
        };
        let mut value = self.expression()?;
        if let Some(operator) = text.strip_suffix('=').filter(|operator| !operator.is_empty()) {
            let old = Expression { line, form: ExpressionKind::Name(target) };
            value = Expression { line, form: ExpressionKind::Call(operator, vec![old, value]) };
        }
        Ok(Statement { line, target, value })
    }

    fn equation(&mut self) -> Result<Equation<'a>> {
        const FORMS: &str = "write \"dx/dt = ... : unit\", \"x = ... : unit\" or \"x : unit\"";
        let mut name = self.name()?;
        let line = self.here().line;
        let is_differential = self.take(&["/"]).is_some();
        if is_differential {
            let is_name = |name: &&str| name.starts_with(|first: char| !first.is_ascii_digit());
            match (name.name.strip_prefix('d').filter(is_name), self.take(&["dt"])) {
                (Some(variable), Some(_)) => name.name = variable,
                _ => return self.here().refuse("this is no derivative", FORMS),
            }
        }
        let kind = if self.take(&["="]).is_some() {
            self.joins_lines = true;
            let value = self.expression()?;
            if is_differential {
                EquationKind::Differential(value)
            } else {
                EquationKind::Subexpression(value)
            }
        } else if is_differential || self.peek().is_none_or(|token| token.text != ":") {
            return self.expected("\"=\"", FORMS);
        } else {
            EquationKind::Variable
        };
        if self.take(&[":"]).is_none() {
            return match self.peek() {
                Some(token) if token.line == self.here().line => {
                    self.expected("an operator", "add one, such as \"*\"")
                }
                _ => self.expected("the unit", "add it as in \": mV\", or \": 1\" for a pure number"),
            };
        }
        self.joins_lines = false;
        let (unit, flags) = (self.declared_unit()?, self.flags(&kind)?);
        if is_differential && unit.kind != NumberKind::Real {
            return self.here().refuse("a whole number has no derivative", "give it the unit 1");
        }
        Ok(Equation { line, name, kind, unit, flags })
    }

    /// Such as `(unless refractory)` or `(constant, shared)`, after an equation of this `kind`.
    fn flags(&mut self, kind: &EquationKind) -> Result<EquationFlags> {
        const ALL: [&str; 4] = ["unless refractory", "constant", "shared", "constant over dt"];
        let mut flags = EquationFlags::default();
        if self.take(&["("]).is_none() {
            return Ok(flags);
        }
        loop {
            let words = std::iter::from_fn(|| self.take_if(|token| ![",", ")"].contains(&token.text)));
            let flag = Vec::from_iter(words.map(|token| token.text)).join(" ").replace(" - ", "-");
            let refuse = |problem: &str, fix: &str| self.here().refuse(problem, fix);
            match (flag.as_str(), kind) {
                ("unless refractory", EquationKind::Subexpression(_)) => {
                    return refuse("only a variable can be held", "move the flag to the variable's equation");
                }
                ("unless refractory", _) => flags.unless_refractory = true,
                ("shared", _) => flags.shared = true,
                ("event-driven", EquationKind::Differential(_)) => flags.of_synapse = true,
                ("clock-driven", EquationKind::Differential(_)) => {
                    (flags.of_synapse, flags.clock_driven) = (true, true);
                }
                ("summed", EquationKind::Subexpression(_)) => (flags.of_synapse, flags.summed) = (true, true),
                ("summed", _) => {
                    return refuse("only \"x_post = ... : unit\" can be (summed)", "remove the flag");
                }
                ("constant", EquationKind::Variable) => flags.constant = true,
                ("constant over dt", EquationKind::Subexpression(_)) => flags.constant_over_dt = true,
                ("constant", _) => return refuse("only \"x : unit\" can be (constant)", "remove the flag"),
                ("constant over dt", _) => {
                    return refuse("only \"x = ... : unit\" can be (constant over dt)", "remove the flag");
                }
                ("linked", _) => {
                    let fix = "copy the variable's equation into this model, with (shared) if all neurons get the same";
                    return refuse("neurons exchange only spikes, so nothing can be (linked)", fix);
                }
                _ => {
                    return self.here().unknown(
                        "flag",
                        &flag,
                        &ALL,
                        &format!("choose from {}", ALL.join(", ")),
                    );
                }
            }
            if self.take(&[","]).is_none() {
                break;
            }
        }
        if flags.shared && flags.unless_refractory {
            return self
                .here()
                .refuse("what is shared cannot be held by one neuron", "remove one of the flags");
        }
        self.close().map(|()| flags)
    }
}
