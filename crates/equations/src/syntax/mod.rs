//! From texts to trees. Nothing here knows what a name means.

mod expression;
mod lexer;
mod parser;
mod quantity;

pub use self::parser::{declared_name, equations, expression, expressions, statements};
use crate::units::Dimension;

/// A name, perhaps of an item of a list: `g` or `g[k]`.
#[derive(Clone, Copy, Debug)]
pub struct Name<'a> {
    pub name: &'a str,
    pub index: Option<&'a str>,
}

#[derive(Debug)]
pub struct Expression<'a> {
    pub line: usize,
    pub form: ExpressionKind<'a>,
}

#[derive(Debug)]
pub enum ExpressionKind<'a> {
    Number(f64),
    Name(Name<'a>),
    /// A function or an operator, with its arguments. `a if c else b` is the operator `if` with `c`, `a` and `b`.
    Call(&'a str, Vec<Expression<'a>>),
}

impl<'a> Expression<'a> {
    /// All names that it mentions, from left to right.
    pub fn names(&self) -> Vec<Name<'a>> {
        match &self.form {
            ExpressionKind::Number(_) => Vec::new(),
            ExpressionKind::Name(name) => vec![*name],
            ExpressionKind::Call(_, arguments) => arguments.iter().flat_map(Self::names).collect(),
        }
    }

    /// The index of the first list that it mentions.
    pub fn index(&self) -> Option<&'a str> {
        self.names().iter().find_map(|name| name.index)
    }
}

/// One entry of a model's equations.
#[derive(Debug)]
pub struct Equation<'a> {
    pub line: usize,
    pub name: Name<'a>,
    pub kind: EquationKind<'a>,
    pub unit: DeclaredUnit,
    pub flags: EquationFlags,
}

#[derive(Debug)]
pub struct DeclaredUnit {
    pub dimension: Dimension,
    /// The unit in which its values are held, such as `mV` for `volt`. Empty for a pure number.
    pub label: String,
    pub kind: NumberKind,
    /// Whether it is clear that a plain number is in that unit. It is not after `: Hz`, which is held in kHz.
    pub fits_plain_numbers: bool,
}

/// The numbers that a variable can hold.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NumberKind {
    /// Any.
    Real,
    /// Whole ones.
    Integer,
    /// 0 and 1.
    Boolean,
}

/// What may stand in brackets after the unit.
#[derive(Clone, Copy, Debug, Default)]
pub struct EquationFlags {
    pub unless_refractory: bool,
    pub constant: bool,
    pub shared: bool,
    pub constant_over_dt: bool,
    /// `(event-driven)`, or one of the next two.
    pub of_synapse: bool,
    pub clock_driven: bool,
    pub summed: bool,
}

#[derive(Debug)]
pub enum EquationKind<'a> {
    /// `dx/dt = ... : unit`
    Differential(Expression<'a>),
    /// `x = ... : unit`
    Subexpression(Expression<'a>),
    /// `x : unit`, a variable that only statements change.
    Variable,
}

/// `target = value`. The parser spells out `x += y` as `x = x + y`.
#[derive(Debug)]
pub struct Statement<'a> {
    pub line: usize,
    pub target: Name<'a>,
    pub value: Expression<'a>,
}
