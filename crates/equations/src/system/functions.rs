//! The operators and the functions of the language, in terms of the machine's few operations.

use super::rounding;
use crate::error::{Result, TextLocation};
use crate::graph::{Graph, Id};
use crate::machine::HIGHEST_WHOLE_POWER;
use crate::syntax::NumberKind;

/// A node of the graph, and whether it is a condition and not a number.
#[derive(Clone, Copy)]
pub struct TypedNode {
    pub id: Id,
    pub is_condition: bool,
    /// If it is worked out from the time, how far [rounding] may have moved it.
    pub margin: Option<Id>,
}

impl TypedNode {
    pub fn condition(id: Id) -> Self {
        Self { is_condition: true, ..id.into() }
    }
}

impl From<Id> for TypedNode {
    fn from(id: Id) -> Self {
        Self { id, is_condition: false, margin: None }
    }
}

/// How each function is written.
const FUNCTIONS: [&str; 29] = [
    "exp(x)",
    "expm1(x)",
    "exprel(x)",
    "log(x)",
    "log1p(x)",
    "log10(x)",
    "sqrt(x)",
    "sin(x)",
    "cos(x)",
    "tan(x)",
    "arcsin(x)",
    "arccos(x)",
    "arctan(x)",
    "sinh(x)",
    "tanh(x)",
    "cosh(x)",
    "abs(x)",
    "sign(x)",
    "floor(x)",
    "ceil(x)",
    "int(x)",
    "min(a, b)",
    "max(a, b)",
    "clip(x, low, high)",
    "timestep(t, dt)",
    "rand()",
    "randn()",
    "previous(variable)",
    "sum(list[k])",
];

pub fn call(
    graph: &mut Graph,
    origin: TextLocation,
    function: &str,
    arguments: &[TypedNode],
) -> Result<TypedNode> {
    if let Some(id) = condition(graph, function, arguments) {
        return Ok(TypedNode::condition(id));
    }
    if let ("if", &[test, a, b]) = (function, arguments) {
        let margin = rounding::margin_of_either(graph, test.id, [a, b]);
        return Ok(TypedNode {
            id: graph.if_else(test.id, a.id, b.id),
            is_condition: a.is_condition && b.is_condition,
            margin,
        });
    }
    if let ("int", [TypedNode { id, is_condition: true, .. }]) = (function, arguments) {
        return Ok((*id).into());
    }
    if let Some(id) = stepwise(graph, function, arguments) {
        return Ok(with_margin(graph, function, arguments, id));
    }
    if let Some(id) = number(graph, function, &Vec::from_iter(arguments.iter().map(|argument| argument.id))) {
        return Ok(with_margin(graph, function, arguments, id));
    }
    let names = FUNCTIONS.map(|usage| usage.split('(').next().unwrap_or(usage));
    match names.iter().position(|name| *name == function) {
        Some(at) => origin.refuse(format!("{function} cannot take this"), format!("write {}", FUNCTIONS[at])),
        None if function == "poisson" => origin.refuse(
            "poisson() is not supported",
            "give the population a \"poisson\" drive, whose spikes arrive at a receptor",
        ),
        None => {
            let fix = format!("give its samples in the params, or choose from {}", names.join(", "));
            origin.unknown("function", function, &names, &fix)
        }
    }
}

/// The sum of the items of a list.
pub fn sum(graph: &mut Graph, terms: &[TypedNode]) -> TypedNode {
    let id = graph.sum(terms.iter().map(|term| term.id));
    with_margin(graph, "+", terms, id)
}

fn with_margin(graph: &mut Graph, function: &str, arguments: &[TypedNode], result: Id) -> TypedNode {
    TypedNode { margin: rounding::margin_of(graph, function, arguments, result), ..result.into() }
}

/// A `value` as a variable of this `kind` holds it.
pub fn converted(graph: &mut Graph, value: TypedNode, kind: NumberKind) -> TypedNode {
    match kind {
        NumberKind::Real => value,
        NumberKind::Integer => rounding::truncate(graph, value).into(),
        NumberKind::Boolean => TypedNode::condition(truth(graph, value)),
    }
}

/// As in Python, a number counts as true unless it is 0.
fn truth(graph: &mut Graph, value: TypedNode) -> Id {
    if value.is_condition { value.id } else { graph.if_else(value.id, 1.0, 0.0) }
}

fn condition(graph: &mut Graph, operator: &str, arguments: &[TypedNode]) -> Option<Id> {
    Some(match (operator, arguments) {
        ("<", &[a, b]) | (">", &[b, a]) => rounding::less(graph, a, b),
        ("<=", &[a, b]) | (">=", &[b, a]) => rounding::less_or_equal(graph, a, b),
        ("==", &[a, b]) => rounding::equal(graph, a, b),
        ("!=", &[a, b]) => {
            let equal = rounding::equal(graph, a, b);
            graph.equal(equal, 0.0)
        }
        ("not", &[a]) => graph.equal(a.id, 0.0),
        ("and", &[a, b]) => {
            let second = truth(graph, b);
            graph.if_else(a.id, second, 0.0)
        }
        ("or", &[a, b]) => {
            let second = truth(graph, b);
            graph.if_else(a.id, 1.0, second)
        }
        _ => return None,
    })
}

/// The functions that jump, so that the last bit of an argument can matter.
fn stepwise(graph: &mut Graph, function: &str, arguments: &[TypedNode]) -> Option<Id> {
    Some(match (function, arguments) {
        ("floor", &[x]) => rounding::floor(graph, x),
        ("ceil", &[x]) => rounding::ceil(graph, x),
        ("int", &[x]) => rounding::truncate(graph, x),
        ("%", &[a, b]) => rounding::remainder(graph, a, b),
        ("//", &[a, b]) => {
            let remainder = rounding::remainder(graph, a, b);
            let multiple = graph.subtract(a.id, remainder);
            let times = graph.divide(multiple, b.id);
            graph.round(times)
        }
        ("sign", &[x]) => {
            let zero = graph.constant(0.0).into();
            let (positive, negative) = (rounding::less(graph, zero, x), rounding::less(graph, x, zero));
            graph.subtract(positive, negative)
        }
        _ => return None,
    })
}

fn number(graph: &mut Graph, function: &str, arguments: &[Id]) -> Option<Id> {
    Some(match (function, arguments) {
        ("+", &[x]) => x,
        ("-", &[x]) => graph.negate(x),
        ("+", &[a, b]) => graph.add(a, b),
        ("-", &[a, b]) => graph.subtract(a, b),
        ("*", &[a, b]) => graph.multiply(a, b),
        ("/", &[a, b]) => graph.divide(a, b),
        ("timestep", &[time, step]) => {
            // Brian's margin, for times that are a hair short of a whole number of steps.
            let steps = graph.divide(time, step);
            let steps = graph.add(steps, 1e-3);
            graph.truncate(steps)
        }
        ("**", &[base, exponent]) => power(graph, base, exponent),
        ("exp", &[x]) => graph.exp(x),
        ("expm1", &[x]) => graph.expm1(x),
        ("exprel", &[x]) => graph.exprel(x),
        ("log", &[x]) => graph.log(x),
        ("sqrt", &[x]) => graph.sqrt(x),
        ("sin", &[x]) => graph.sin(x),
        ("cos", &[x]) => graph.cos(x),
        ("arctan", &[x]) => graph.arctan(x),
        ("abs", &[x]) => graph.abs(x),
        ("min", &[a, b]) => graph.min(a, b),
        ("max", &[a, b]) => graph.max(a, b),
        ("clip", &[x, low, high]) => graph.clip(x, low, high),
        ("log10", &[x]) => {
            let log = graph.log(x);
            let close = graph.multiply(log, std::f64::consts::LOG10_E);
            // For 1000 that is a hair below 3, which `floor` would make 2.
            let nearest = graph.round(close);
            let power = graph.power(10.0, nearest);
            let is_power_of_ten = graph.equal(power, x);
            graph.select(is_power_of_ten, nearest, close)
        }
        ("log1p", &[x]) => {
            // The factor makes up for the digits of x that the sum has lost.
            let sum = graph.add(x, 1.0);
            let (log, kept) = (graph.log(sum), graph.subtract(sum, 1.0));
            let factor = graph.divide(x, kept);
            let corrected = graph.multiply(log, factor);
            graph.if_else(kept, corrected, x)
        }
        ("tan", &[x]) => {
            let (sine, cosine) = (graph.sin(x), graph.cos(x));
            graph.divide(sine, cosine)
        }
        ("arcsin", &[x]) => {
            let (below, above) = (graph.subtract(1.0, x), graph.add(1.0, x));
            let square = graph.multiply(below, above);
            let cosine = graph.sqrt(square);
            let tangent = graph.divide(x, cosine);
            graph.arctan(tangent)
        }
        ("arccos", &[x]) => {
            let (below, above) = (graph.subtract(1.0, x), graph.add(1.0, x));
            let square = graph.divide(below, above);
            let tangent = graph.sqrt(square);
            let half = graph.arctan(tangent);
            graph.multiply(half, 2.0)
        }
        ("sinh", &[x]) => {
            let negative = graph.negate(x);
            let (rising, falling) = (graph.expm1(x), graph.expm1(negative));
            let twice = graph.subtract(rising, falling);
            graph.multiply(twice, 0.5)
        }
        ("cosh", &[x]) => {
            let size = graph.abs(x);
            let rising = graph.exp(size);
            let falling = graph.divide(0.5, rising);
            graph.multiply_add(rising, 0.5, falling)
        }
        ("tanh", &[x]) => {
            // Beyond 20 the result is 1 to the last bit, and much further out the exponential would overflow.
            let bounded = graph.min(x, 20.0);
            let doubled = graph.multiply(bounded, 2.0);
            let excess = graph.expm1(doubled);
            let divisor = graph.add(excess, 2.0);
            graph.divide(excess, divisor)
        }
        _ => return None,
    })
}

/// With a constant exponent, only the part of the general operation that it needs.
fn power(graph: &mut Graph, base: Id, exponent: Id) -> Id {
    match graph.value(exponent) {
        Some(whole) if whole.fract() == 0.0 && whole.abs() <= HIGHEST_WHOLE_POWER.into() => {
            let product = whole_power(graph, base, whole.abs() as u32);
            if whole < 0.0 { graph.divide(1.0, product) } else { product }
        }
        Some(0.5) => graph.sqrt(base),
        Some(exponent) if exponent.fract() != 0.0 => {
            let log = graph.log(base);
            let scaled = graph.multiply(log, exponent);
            graph.exp(scaled)
        }
        _ => graph.power(base, exponent),
    }
}

fn whole_power(graph: &mut Graph, base: Id, exponent: u32) -> Id {
    if exponent == 0 {
        return graph.constant(1.0);
    }
    let root = whole_power(graph, base, exponent / 2);
    let square = graph.multiply(root, root);
    if exponent.is_multiple_of(2) { square } else { graph.multiply(square, base) }
}
