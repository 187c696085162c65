//! A parameter that was forgotten must not be taken for the unit of the same name.
//!
//! The check of dimensions cannot tell, since plain numbers fit any unit. So the few units that are
//! [named like parameters](LIKE_PARAMETERS) count only where their place shows that they are units.

use super::solver::DimensionTerm;
use super::{Checker, literal};
use crate::error::{Result, TextLocation};
use crate::syntax::{Expression, ExpressionKind};
use crate::units::{self, Dimension, LIKE_PARAMETERS};

impl Checker<'_> {
    /// The name that an expression consists of, if that is a unit's and the model gives it no other meaning.
    pub(super) fn unit_name<'e>(&self, expression: &Expression<'e>) -> Option<&'e str> {
        let ExpressionKind::Name(it) = expression.form else { return None };
        (!self.names.contains_key(it.name) && units::is_unit_in_expressions(it.name)).then_some(it.name)
    }

    /// Refuses such a `name` in a place that does not show it to be a unit.
    pub(super) fn check_bare(&self, origin: TextLocation, name: &str) -> Result<()> {
        if !self.refuses_bare_units || self.names.contains_key(name) || !LIKE_PARAMETERS.contains(&name) {
            return Ok(());
        }
        origin.refuse(
            format!("{name:?} is not among the params, and here it would be the unit of that name"),
            format!("add it to the params, or write (1*{name}) if you mean the unit"),
        )
    }

    /// The dimension of a `second` factor, which follows a `first` one after this `operator`.
    pub(super) fn after(
        &mut self,
        origin: TextLocation,
        (dimension, first): &(DimensionTerm, &Expression),
        operator: &str,
        second: &Expression,
    ) -> Result<DimensionTerm> {
        let Some(name) = self.unit_name(second) else { return self.factor(origin, second) };
        let (own, known) = (self.name(name), self.solver.value(dimension));
        let last = last_factor(first);
        // As in `3*cm`, `ohm*cm` and `x/um`. Where factors are pure, a length in a wrong place shows in the dimensions.
        let is_clear = operator == "*" && literal(last).is_some()
            || self.unit_name(last).is_some()
            || operator == "/" && known.is_some() && known == self.solver.value(&own)
            || self.is_strict && known == Some(Dimension::PURE) && name.ends_with('m');
        if is_clear { Ok(own) } else { self.check_bare(origin, name).map(|()| own) }
    }
}

/// What a product ends with.
fn last_factor<'a, 'e>(expression: &'a Expression<'e>) -> &'a Expression<'e> {
    match &expression.form {
        ExpressionKind::Call("*", factors) if literal(expression).is_none() => last_factor(&factors[1]),
        _ => expression,
    }
}
