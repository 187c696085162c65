//! Checks that the dimensions in a definition fit together, and finds those of its parameters and weights.
//!
//! Only what is known can be wrong. A plain number has whichever unit fits: in `v > -50` it is in mV, and in `-v/10`
//! it is in ms. A definition that gives a unit to one of its own parameters is held to stricter rules, under which a
//! factor without a unit is a pure number.

mod bare_units;
mod solver;

use std::collections::BTreeMap;

use self::solver::{DimensionTerm, Solver};
use crate::definition::Definition;
use crate::error::{DefinitionPart, Result, TextLocation};
use crate::syntax::{self, EquationKind, Expression, ExpressionKind};
use crate::units::{self, Dimension, Quantity};

/// What is known of the units of a definition's parameters.
#[derive(Clone, Copy, Debug)]
pub struct KnownUnits<'a> {
    /// The name of each, without an index, and its dimension if its value has a unit.
    pub parameters: &'a [(&'a str, Option<Dimension>)],
    /// Whether factors without a unit, and variables with the unit 1, are pure numbers.
    pub is_strict: bool,
}

/// The dimensions that a definition implies. `None` is one that it leaves open.
#[derive(Clone, Debug, PartialEq)]
pub struct Dimensions {
    /// In the order of [`KnownUnits::parameters`].
    pub parameters: Vec<Option<Dimension>>,
    /// That of `weight` in each of [`Definition::receptors`].
    pub weights: Vec<Option<Dimension>>,
}

impl Definition {
    /// Reports the first line whose dimensions cannot be right, whatever those are that are not `known`.
    pub fn check_dimensions(&self, known: KnownUnits) -> Result<()> {
        let names = known
            .parameters
            .iter()
            .map(|&(name, dimension)| (name, dimension.map(DimensionTerm::from)))
            .collect();
        let mut checker = Checker {
            solver: Solver::default(),
            names,
            is_strict: known.is_strict,
            refuses_bare_units: true,
        };
        checker.definition(self).map(drop)
    }

    /// Finds the dimensions that make all lines right. `None` if there are none.
    pub fn dimensions(&self, known: KnownUnits) -> Option<Dimensions> {
        let mut solver = Solver::default();
        let term = |&(name, dimension): &(_, Option<_>)| {
            (name, Some(dimension.map_or_else(|| solver.unknown(), DimensionTerm::from)))
        };
        let names = known.parameters.iter().map(term).collect();
        let mut checker = Checker { solver, names, is_strict: known.is_strict, refuses_bare_units: false };
        let weights = checker.definition(self).ok()?;
        let value = |term: &DimensionTerm| checker.solver.value(term);
        let parameters =
            known.parameters.iter().map(|(name, _)| checker.names[name].as_ref().and_then(value));
        Some(Dimensions { parameters: parameters.collect(), weights: weights.iter().map(value).collect() })
    }
}

struct Checker<'a> {
    solver: Solver,
    /// `None` for a name that may have another dimension wherever it stands.
    names: BTreeMap<&'a str, Option<DimensionTerm>>,
    is_strict: bool,
    refuses_bare_units: bool,
}

impl<'a> Checker<'a> {
    /// Gives the dimension of each receptor's weights.
    fn definition(&mut self, definition: &'a Definition) -> Result<Vec<DimensionTerm>> {
        self.equations(TextLocation::field("equations", &definition.equations))?;
        for (part, text) in
            [("update", &definition.update), ("reset", &definition.reset), ("initial", &definition.initial)]
        {
            self.statements(TextLocation::field(part, text))?;
        }
        let origin = TextLocation::field("threshold", &definition.threshold);
        syntax::expression(origin)?.map(|threshold| self.term(origin, &threshold)).transpose()?;
        let origin = TextLocation::field("requires", &definition.requires);
        syntax::expressions(origin)?.iter().try_for_each(|it| self.term(origin, it).map(drop))?;

        let origin = TextLocation::field("refractory", &definition.refractory);
        if let Some(period) = syntax::expression(origin)? {
            let found = self.term(origin, &period)?;
            // A pure number may be a condition.
            if self.solver.value(&found) != Some(Dimension::PURE) {
                self.expect(
                    origin.at(period.line),
                    "the refractory period",
                    &Dimension::TIME.into(),
                    &found,
                )?;
            }
        }

        let receptor = |(at, (_, text)): (usize, &'a (String, String))| {
            let weight = self.solver.unknown();
            self.names.insert("weight", Some(weight.clone()));
            self.statements(TextLocation::new(DefinitionPart::Receptor(at), text)).map(|()| weight)
        };
        definition.receptors.iter().enumerate().map(receptor).collect()
    }

    fn equations(&mut self, origin: TextLocation<'a>) -> Result<()> {
        let equations = syntax::equations(origin)?;
        for equation in &equations {
            // Without the strict rules, the unit 1 may stand for one that the author did not care to name.
            let dimension =
                Some(equation.unit.dimension).filter(|it| self.is_strict || *it != Dimension::PURE);
            self.names.insert(equation.name.name, dimension.map(DimensionTerm::from));
        }
        for equation in &equations {
            let (origin, name) = (origin.at(equation.line), equation.name.name);
            let own = self.name(name);
            let (what, wanted, value) = match &equation.kind {
                EquationKind::Differential(slope) => {
                    (format!("d{name}/dt"), own.times(&Dimension::TIME.into(), -1.0), slope)
                }
                EquationKind::Subexpression(value) => (name.to_owned(), own, value),
                EquationKind::Variable => continue,
            };
            let found = self.term(origin, value)?;
            self.expect(origin, &what, &wanted, &found)?;
        }
        Ok(())
    }

    fn statements(&mut self, origin: TextLocation<'a>) -> Result<()> {
        syntax::statements(origin)?.iter().try_for_each(|statement| {
            let (wanted, found) = (self.name(statement.target.name), self.term(origin, &statement.value)?);
            self.expect(origin.at(statement.line), statement.target.name, &wanted, &found)
        })
    }

    /// Refuses a value that was `found` to have another dimension than `what` it is for.
    fn expect(
        &mut self,
        origin: TextLocation,
        what: &str,
        wanted: &DimensionTerm,
        found: &DimensionTerm,
    ) -> Result<()> {
        if self.solver.equate(wanted, found) {
            return Ok(());
        }
        let excess = self.solver.value(&found.clone().times(wanted, -1.0)).unwrap_or(Dimension::PURE);
        let fix = match excess {
            _ if excess == Dimension::TIME => "divide it by a time, such as a time constant".to_owned(),
            _ if excess == Dimension::FREQUENCY => {
                "multiply it by a time, or remove a division by one".to_owned()
            }
            _ => format!("look for a missing factor in {}", excess.to_the(-1.0)),
        };
        origin.refuse(
            format!("{what} is {}, but this is {}", self.described(wanted), self.described(found)),
            fix,
        )
    }

    fn described(&self, term: &DimensionTerm) -> String {
        self.solver.value(term).map_or("in another unit".to_owned(), Dimension::described)
    }

    /// The dimension of an expression, in which a plain number that stands by itself has whichever unit fits.
    fn term(&mut self, origin: TextLocation, expression: &Expression) -> Result<DimensionTerm> {
        let origin = origin.at(expression.line);
        let (function, arguments) = match &expression.form {
            _ if literal(expression).is_some() => return Ok(self.solver.unknown()),
            ExpressionKind::Name(name) => {
                return self.check_bare(origin, name.name).map(|()| self.name(name.name));
            }
            ExpressionKind::Call(function, arguments) => (*function, &arguments[..]),
            ExpressionKind::Number(_) => unreachable!("a number is a literal"),
        };
        Ok(match (function, arguments) {
            ("*" | "/", [number, unit]) if literal(number).is_some() && self.is_unit(unit) => {
                let number = (self.factor(origin, number)?, number);
                self.after(origin, &number, function, unit)?.to_the(if function == "*" { 1.0 } else { -1.0 })
            }
            ("*" | "/", [a, b]) => {
                let first = (self.factor(origin, a)?, a);
                let second = self.after(origin, &first, function, b)?;
                first.0.times(&second, if function == "*" { 1.0 } else { -1.0 })
            }
            ("**", [unit, exponent])
                if let Some((name, exponent)) = self.unit_name(unit).zip(literal(exponent)) =>
            {
                self.name(name).to_the(exponent)
            }
            ("//" | "timestep", [a, b]) => self.factor(origin, a)?.times(&self.factor(origin, b)?, -1.0),
            ("sqrt", [x]) => self.factor(origin, x)?.to_the(0.5),
            ("**", [base, exponent]) => match (self.factor(origin, base)?, literal(exponent)) {
                (base, Some(exponent)) => base.to_the(exponent),
                _ => self.term(origin, exponent).map(|_| self.solver.unknown())?,
            },
            ("<" | "<=" | ">" | ">=" | "==" | "!=", _) => {
                self.common(origin, function, arguments).map(|_| self.pure_unless_lenient())?
            }
            ("if", [condition, branches @ ..]) => {
                self.term(origin, condition).and_then(|_| self.common(origin, function, branches))?
            }
            (
                "+" | "-" | "%" | "min" | "max" | "clip" | "abs" | "floor" | "ceil" | "int" | "previous"
                | "sum" | "first_sum",
                _,
            ) => self.common(origin, function, arguments)?,
            _ => self.function(origin, function, arguments)?,
        })
    }

    /// The same for a part of a product.
    fn factor(&mut self, origin: TextLocation, expression: &Expression) -> Result<DimensionTerm> {
        match literal(expression) {
            Some(number) if self.is_strict && number != 0.0 => Ok(Dimension::PURE.into()),
            _ => self.term(origin, expression),
        }
    }

    /// The dimension that all `arguments` of a `function` have to share.
    fn common(
        &mut self,
        origin: TextLocation,
        function: &str,
        arguments: &[Expression],
    ) -> Result<DimensionTerm> {
        let common = self.solver.unknown();
        for argument in arguments {
            let found = self.term(origin, argument)?;
            if !self.solver.equate(&common, &found) {
                let (first, second) = (self.described(&common), self.described(&found));
                let problem =
                    format!("{function:?} joins something that is {first} and something that is {second}");
                return origin
                    .refuse(problem, "give both the same unit, and look for a missing factor or bracket");
            }
        }
        Ok(common)
    }

    /// A sampled function, or one that gives a pure number.
    fn function(
        &mut self,
        origin: TextLocation,
        function: &str,
        arguments: &[Expression],
    ) -> Result<DimensionTerm> {
        let is_sampled = self.names.contains_key(function);
        for (at, argument) in arguments.iter().enumerate() {
            let found = self.term(origin, argument)?;
            let wanted = if is_sampled && at == 0 { Dimension::TIME } else { Dimension::PURE };
            if self.is_strict && !matches!(function, "and" | "or" | "not" | "sign") {
                self.expect(origin, &format!("the argument of {function}"), &wanted.into(), &found)?;
            }
        }
        Ok(if is_sampled { self.name(function) } else { self.pure_unless_lenient() })
    }

    fn name(&mut self, name: &str) -> DimensionTerm {
        match (self.names.get(name), name) {
            (Some(Some(term)), _) => term.clone(),
            (Some(None), _) | (_, "inf") => self.solver.unknown(),
            (_, "t" | "dt") => Dimension::TIME.into(),
            (_, "I_stim") if self.is_strict => Dimension::CURRENT.into(),
            (_, "e" | "pi" | "not_refractory" | "undelayed" | "t_in_timesteps") => Dimension::PURE.into(),
            _ if name.ends_with(crate::OF_TARGET) => self.solver.unknown(),
            _ if name == "xi" || name.starts_with("xi_") => match self.is_strict {
                true => Dimension::TIME.to_the(-0.5).into(),
                false => self.solver.unknown(),
            },
            _ => match Quantity::named(name).filter(|_| units::is_unit_in_expressions(name)) {
                Some(quantity) => quantity.unit.dimension.into(),
                None => self.pure_unless_lenient(),
            },
        }
    }

    fn is_unit(&self, expression: &Expression) -> bool {
        self.unit_name(expression).is_some()
    }

    fn pure_unless_lenient(&mut self) -> DimensionTerm {
        if self.is_strict { Dimension::PURE.into() } else { self.solver.unknown() }
    }
}

/// Its value, if it is made of numbers alone.
fn literal(expression: &Expression) -> Option<f64> {
    let ExpressionKind::Call(operator, arguments) = &expression.form else {
        return if let ExpressionKind::Number(number) = expression.form { Some(number) } else { None };
    };
    match (*operator, &arguments.iter().map(literal).collect::<Option<Vec<_>>>()?[..]) {
        ("+", &[a]) => Some(a),
        ("-", &[a]) => Some(-a),
        ("+", &[a, b]) => Some(a + b),
        ("-", &[a, b]) => Some(a - b),
        ("*", &[a, b]) => Some(a * b),
        ("/", &[a, b]) => Some(a / b),
        _ => None,
    }
}
