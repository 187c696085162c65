//! A single expression in a few variables, such as a probability that falls with distance.

mod interval;

use std::f64::consts::PI;
use std::fmt;
use std::mem::{Discriminant, discriminant};
use std::sync::{Arc, OnceLock};

use fearless_simd::Level;
use serde::{Deserialize, Serialize};

pub use self::interval::Interval;
use crate::codegen;
use crate::error::{Result, TextLocation};
use crate::graph::Graph;
use crate::machine::{Executable, LANES, Operand, Register, Routine, Slot};
use crate::syntax::{self, Expression, ExpressionKind, Name};
use crate::system::{TypedNode, functions};

/// NEST's spatial profiles, with its names and its order of arguments: each as it is written, and what it means.
const PROFILES: [(&str, &str); 5] = [
    ("exponential(x, beta)", "exp(-x / beta)"),
    ("gaussian(x, mean, std)", "exp((x - mean)**2 / (-2 * std**2))"),
    (
        "gaussian2D(x, y, mean_x, mean_y, std_x, std_y, rho)",
        "exp(((x - mean_x) / std_x)**2 / -2 - ((y - mean_y) / std_y - rho * (x - mean_x) / std_x)**2 / (2 - 2 * rho**2))",
    ),
    (
        "gabor(x, y, theta, gamma, std, lam, psi)",
        "max(0, cos(2 * pi * (y * cos(theta * pi / 180) - x * sin(theta * pi / 180)) / lam + psi * pi / 180))
         * gaussian(gamma * (x * cos(theta * pi / 180) + y * sin(theta * pi / 180)), 0, std)
         * gaussian(y * cos(theta * pi / 180) - x * sin(theta * pi / 180), 0, std)",
    ),
    ("gamma(x, kappa, theta)", "(x / theta)**(kappa - 1) * exp(-x / theta - lgamma(kappa)) / theta"),
];

/// A compiled expression. Like every program it gives the same bits on every CPU, whatever else is in a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Formula {
    /// As it was written, but for its layout.
    text: String,
    /// The `n`th variable is [`Slot::State`] `n`.
    routine: Routine,
    #[serde(skip)]
    executable: LazyExecutable,
}

/// One for each level that is used, made at its first use. They follow from the routine, so they make no difference between formulas.
#[derive(Clone, Default)]
struct LazyExecutable(Arc<[OnceLock<ForLevel>; 8]>);

type ForLevel = (Discriminant<Level>, Executable);

impl LazyExecutable {
    fn get(&self, routine: &Routine, level: Level) -> &Executable {
        let make = || (discriminant(&level), Executable::new(routine, &routine.programs[0], level));
        let mut known = self.0.iter().map(|place| place.get_or_init(make));
        &known.find(|(of, _)| *of == discriminant(&level)).expect("there are fewer levels than places").1
    }
}

impl PartialEq for LazyExecutable {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl fmt::Debug for LazyExecutable {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("..")
    }
}

impl Formula {
    /// Compiles an expression that may use these `variables`.
    pub fn compile(text: &str, variables: &[&str]) -> Result<Self> {
        let mut graph = Graph::default();
        let names =
            variables.iter().enumerate().map(|(nth, name)| (*name, graph.slot(Slot::State(nth)).into()));
        let names: Vec<_> = names.collect();
        let value = lower_text(&mut graph, TextLocation::field("formula", text), &names)?;
        let result = graph.with_rough_divisions(&[value.id])[0];
        let routine = codegen::routine(&graph, &[vec![(Slot::Result, result)]]);
        Ok(Self {
            text: text.split_whitespace().collect::<Vec<_>>().join(" "),
            routine,
            executable: LazyExecutable::default(),
        })
    }

    /// As it was written.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// Whether it depends on the variable at this place in the list that it was compiled with.
    pub fn uses(&self, variable: usize) -> bool {
        self.routine.register_of(Slot::State(variable)).is_some()
    }

    /// Fills `results` from a column for each variable. Those that it does not use may be empty. `registers` is
    /// working space.
    pub fn evaluate(
        &self,
        level: Level,
        columns: &[&[f64]],
        results: &mut [f64],
        registers: &mut Vec<Register>,
    ) {
        let executable = self.executable.get(&self.routine, level);
        registers.resize(registers.len().max(self.routine.registers), Register::default());
        for (first, results) in (0..).step_by(LANES).zip(results.chunks_mut(LANES)) {
            for (register, slot) in registers.iter_mut().zip(&self.routine.slots) {
                if let Slot::State(variable) = *slot {
                    register.0[..results.len()].copy_from_slice(&columns[variable][first..][..results.len()]);
                }
            }
            executable.run(registers, results.len());
            results.copy_from_slice(&registers[self.result_register()].0[..results.len()]);
        }
    }

    /// Bounds on its results for all variables within these. They close in on the truth as the variables' do.
    pub fn bounds(&self, variables: &[Interval]) -> Interval {
        let mut registers = vec![Interval::ALL; self.routine.registers];
        for (register, slot) in registers.iter_mut().zip(&self.routine.slots) {
            if let Slot::State(variable) = *slot {
                *register = variables[variable];
            }
        }
        for instruction in self.routine.programs.iter().flat_map(|program| &program.instructions) {
            let operands = instruction.operands.map(|operand| match operand {
                Operand::Register(register) => registers[register as usize],
                Operand::Constant(constant) => Interval::point(constant),
            });
            registers[instruction.result as usize] = interval::apply(instruction, operands);
        }
        registers[self.result_register()]
    }

    fn result_register(&self) -> usize {
        self.routine.register_of(Slot::Result).expect("a formula assigns its result")
    }
}

fn lower_text(graph: &mut Graph, origin: TextLocation, names: &[(&str, TypedNode)]) -> Result<TypedNode> {
    match syntax::expression(origin)? {
        Some(expression) => lower(graph, origin, &expression, names),
        None => origin.refuse("the formula is empty", "write one, or give a number"),
    }
}

fn lower(
    graph: &mut Graph,
    origin: TextLocation,
    expression: &Expression,
    names: &[(&str, TypedNode)],
) -> Result<TypedNode> {
    let (function, arguments) = match &expression.form {
        ExpressionKind::Number(number) => return Ok(graph.constant(*number).into()),
        ExpressionKind::Name(Name { name: "pi", index: None }) => return Ok(graph.constant(PI).into()),
        ExpressionKind::Name(Name { name, index }) => {
            let known = names.iter().find(|(known, _)| known == name && index.is_none());
            let valid: Vec<_> = names.iter().map(|(name, _)| *name).collect();
            let fix = format!("use only numbers without units, and {}", valid.join(", "));
            return known.map_or_else(|| origin.unknown("name", name, &valid, &fix), |(_, value)| Ok(*value));
        }
        ExpressionKind::Call(function, arguments) => (*function, arguments),
    };
    let arguments = arguments.iter().map(|argument| lower(graph, origin, argument, names));
    let arguments = arguments.collect::<Result<Vec<_>>>()?;

    if let Some((usage, meaning)) =
        PROFILES.iter().find(|(usage, _)| usage.split('(').next() == Some(function))
    {
        let parameters: Vec<_> = usage[function.len() + 1..usage.len() - 1].split(", ").collect();
        if parameters.len() != arguments.len() {
            return origin.refuse(format!("{function} cannot take this"), format!("write {usage}"));
        }
        let names: Vec<_> = parameters.into_iter().zip(arguments).collect();
        return lower_text(graph, TextLocation::field("formula", meaning), &names);
    }
    match (function, &arguments[..]) {
        ("lgamma", [argument]) => match graph.value(argument.id) {
            Some(constant) => Ok(graph.constant(libm::lgamma(constant)).into()),
            None => origin.refuse("the shape of a gamma function varies", "give it a plain number"),
        },
        ("rand" | "randn", _) => origin.refuse(
            format!("a formula cannot call {function}"),
            "give a weight or a delay a distribution as its \"draw\", and use that name",
        ),
        _ => functions::call(graph, origin, function, &arguments),
    }
}
