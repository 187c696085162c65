//! The grammar of units, and of numbers that have one.

use super::lexer::TokenKind;
use super::parser::{Parser, quantity};
use super::{DeclaredUnit, NumberKind};
use crate::error::{Result, TextLocation};
use crate::units::{self, Dimension, Quantity};

/// Declaring a variable in one of these says what it measures, and does not suggest that its numbers are in that unit.
/// That is not so for a frequency: plain numbers are in kHz here, but in Hz everywhere else in a model.
const SI_NAMES: [&str; 7] = ["second", "volt", "amp", "ampere", "siemens", "farad", "ohm"];

impl Quantity {
    /// Reads a product of numbers and units, such as `10*ms`, `10 ms` or `0.3*mS/cm**2`.
    pub fn parse(text: &str) -> Result<Self> {
        quantity(TextLocation::field("", text))
    }
}

impl Parser<'_> {
    /// What follows the colon of an equation, such as `volt`, `1`, `boolean` or `nS/ms**2`.
    pub fn declared_unit(&mut self) -> Result<DeclaredUnit> {
        let kind = match self.take(&["integer", "boolean"]).map(|token| token.text) {
            Some("integer") => NumberKind::Integer,
            Some(_) => NumberKind::Boolean,
            None => NumberKind::Real,
        };
        let start = self.position();
        let quantity = if kind == NumberKind::Real { self.quantity()? } else { Quantity::pure(1.0) };
        if quantity.number != 1.0 {
            return self.here().refuse("this is no unit", "write it as in \": mV\", \": nS/ms\" or \": 1\"");
        }
        let (written, dimension) = (self.texts_since(start), quantity.unit.dimension);
        let is_held = |word: &&str| Quantity::named(word).is_none_or(|it| it.unit.is_held());
        let label = match written.iter().all(is_held) {
            _ if dimension == Dimension::PURE => String::new(),
            true => written.concat(),
            false => dimension.to_string(),
        };
        let fits_plain_numbers = written
            .iter()
            .all(|word| is_held(word) || (SI_NAMES.contains(word) && dimension != Dimension::FREQUENCY));
        Ok(DeclaredUnit { dimension, label, kind, fits_plain_numbers })
    }

    /// Numbers and units with `*` and `/` between them. Before a unit, a space does for `*`.
    pub fn quantity(&mut self) -> Result<Quantity> {
        let mut product = self.unit_power()?;
        loop {
            let is_word = self.peek().is_some_and(|token| token.kind == TokenKind::Word);
            product = match self.operator(&["*", "/"])? {
                Some("/") => product.over(self.unit_power()?),
                None if !is_word => return Ok(product),
                _ => product.times(self.unit_power()?),
            };
        }
    }

    fn unit_power(&mut self) -> Result<Quantity> {
        if self.operator(&["-"])?.is_some() {
            return Ok(self.unit_power()?.times(Quantity::pure(-1.0)));
        }
        let base = self.unit_atom()?;
        if self.operator(&["**", "^"])?.is_none() {
            return Ok(base);
        }
        match self.unit_power()? {
            exponent if exponent.unit.dimension == Dimension::PURE => Ok(base.to_the(exponent.held())),
            _ => self.here().refuse("an exponent has no unit", "write it as in \"cm**2\""),
        }
    }

    fn unit_atom(&mut self) -> Result<Quantity> {
        if self.operator(&["("])?.is_some() {
            let inner = self.quantity()?;
            return self.close().map(|()| inner);
        }
        match self
            .take_if(|token| matches!(token.kind, TokenKind::Word | TokenKind::Number(_)))
            .map(|it| (it.kind, it.text))
        {
            Some((TokenKind::Number(number), _)) => Ok(Quantity::pure(number)),
            Some((_, name)) => Quantity::named(name).map_or_else(|| self.unknown_unit(name), Ok),
            None => self.expected("a unit", "write it as in \"mV\" or \"nS/ms\", or \"1\" for a pure number"),
        }
    }

    fn unknown_unit<T>(&self, name: &str) -> Result<T> {
        let fix = match units::misspelt_unit(name) {
            Some(meant) => format!("did you mean {meant:?}?"),
            None => format!(
                "write one of these by its name or its symbol, with a prefix of one letter if any: {}",
                units::unit_names().join(", ")
            ),
        };
        self.here().refuse(format!("unknown unit {name:?}"), fix)
    }
}
