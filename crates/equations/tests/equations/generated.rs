//! Generated expressions give what a plain evaluator gives, wherever they stand and whatever their names stand for.
//!
//! The evaluator uses Rust's arithmetic and `libm`. Where only IEEE operations are involved, the two have to agree in
//! every bit. The results of other functions are nudged a little at random, and the spread says how close is close enough.

use proptest::prelude::*;
use proptest::sample::select;
use ranvier_equations::{Definition, Parameter, SolverMethod, Usage};

use crate::{Neuron, equations};

const NAMES: [&str; 3] = ["a", "b", "c"];
/// Whole numbers and their multiples show a last bit that is wrong, by way of `floor` and `==`.
pub const NUMBERS: [f64; 14] =
    [0.0, 1.0, -1.0, 2.0, -2.0, 3.0, -3.0, 49.0, 98.0, 1000.0, 0.5, 0.1, -0.7, 1e-9];

type Unary = (&'static str, fn(f64) -> f64);
type Binary = (&'static str, fn(f64, f64) -> f64);

const EXACT: [Unary; 8] = [
    ("-", |x| -x),
    ("not ", |x| f64::from(x == 0.0)),
    ("abs", f64::abs),
    ("sign", |x| if x == 0.0 { 0.0 } else { x.signum() }),
    ("floor", f64::floor),
    ("ceil", f64::ceil),
    ("int", f64::trunc),
    ("sqrt", f64::sqrt),
];
const ELEMENTARY: [Unary; 15] = [
    ("exp", libm::exp),
    ("expm1", libm::expm1),
    ("exprel", |x| if x == 0.0 { 1.0 } else { libm::expm1(x) / x }),
    ("log", libm::log),
    ("log1p", libm::log1p),
    ("log10", libm::log10),
    ("sin", libm::sin),
    ("cos", libm::cos),
    ("tan", libm::tan),
    ("arcsin", libm::asin),
    ("arccos", libm::acos),
    ("arctan", libm::atan),
    ("sinh", libm::sinh),
    ("cosh", libm::cosh),
    ("tanh", libm::tanh),
];
const OPERATORS: [Binary; 17] = [
    ("+", |a, b| a + b),
    ("-", |a, b| a - b),
    ("*", |a, b| a * b),
    ("/", |a, b| a / b),
    ("**", libm::pow),
    ("min", f64::min),
    ("max", f64::max),
    ("//", |a, b| ((a - remainder(a, b)) / b).round()),
    ("%", remainder),
    ("<", |a, b| f64::from(a < b)),
    ("<=", |a, b| f64::from(a <= b)),
    (">", |a, b| f64::from(a > b)),
    (">=", |a, b| f64::from(a >= b)),
    ("==", |a, b| f64::from(a == b)),
    ("!=", |a, b| f64::from(a != b)),
    ("and", |a, b| f64::from(a != 0.0 && b != 0.0)),
    ("or", |a, b| f64::from(a != 0.0 || b != 0.0)),
];

fn remainder(a: f64, b: f64) -> f64 {
    if b < 0.0 { -(-a).rem_euclid(b) } else { a.rem_euclid(b) }
}

#[derive(Clone, Debug)]
pub enum Tree {
    Number(f64),
    Name(usize),
    Unary(Unary, Box<Tree>),
    Binary(Binary, Box<[Tree; 2]>),
    If(Box<[Tree; 3]>),
}

pub fn tree() -> impl Strategy<Value = Tree> {
    // A quotient that should be exactly 1 or 2 is where a wrong last bit shows best.
    let quotient = |nth| Tree::Binary(OPERATORS[3], Box::new([Tree::Name(nth), Tree::Number(49.0)]));
    let leaf = prop_oneof![1 => select(&NUMBERS).prop_map(Tree::Number), 3 => (0..NAMES.len()).prop_map(Tree::Name), 1 => (0..NAMES.len()).prop_map(quotient)];
    leaf.prop_recursive(4, 12, 2, |inner| {
        let unary = |(function, x)| Tree::Unary(function, Box::new(x));
        let binary = |(operator, a, b)| Tree::Binary(operator, Box::new([a, b]));
        prop_oneof![
            3 => (select(&EXACT), inner.clone()).prop_map(unary),
            2 => (select(&ELEMENTARY), inner.clone()).prop_map(unary),
            5 => (select(&OPERATORS[..5]), inner.clone(), inner.clone()).prop_map(binary),
            3 => (select(&OPERATORS), inner.clone(), inner.clone()).prop_map(binary),
            1 => [inner.clone(), inner.clone(), inner].prop_map(|parts| Tree::If(Box::new(parts))),
        ]
    })
}

impl Tree {
    pub fn text(&self) -> String {
        match self {
            Self::Number(number) => format!("({number})"),
            Self::Name(nth) => NAMES[*nth].to_owned(),
            Self::Unary((name, _), x) => format!("({name}({}))", x.text()),
            Self::Binary((name @ ("min" | "max"), _), x) => {
                format!("{name}({}, {})", x[0].text(), x[1].text())
            }
            Self::Binary((name, _), x) => format!("({} {name} {})", x[0].text(), x[1].text()),
            Self::If(x) => format!("({} if {} else {})", x[1].text(), x[0].text(), x[2].text()),
        }
    }

    /// `None` if any part of it is not a number of an ordinary size. `may_round` says whether a division may be wrong in
    /// its last bit, as in a derivative, unless it leads to something that would show that.
    fn value(&self, names: &[f64; 3], may_round: bool, nudge: &mut impl FnMut() -> f64) -> Option<f64> {
        let value = match self {
            Self::Number(number) => *number,
            Self::Name(nth) => names[*nth],
            Self::Unary((name, function), x) => {
                let is_elementary = ELEMENTARY.iter().any(|(other, _)| other == name);
                let x = x.value(names, may_round && (is_elementary || ["-", "abs"].contains(name)), nudge)?;
                let is_exact = !is_elementary || (*name == "log10" && libm::exp10(function(x).round()) == x);
                Some(function(x) * if is_exact { 1.0 } else { nudge() })
                    .filter(|_| !is_elementary || x.abs() < 500.0 || is_exact)?
            }
            Self::Binary((name, function), x) => {
                let is_smooth = may_round && OPERATORS[..7].iter().any(|(other, _)| other == name);
                let (a, b) = (x[0].value(names, is_smooth, nudge)?, x[1].value(names, is_smooth, nudge)?);
                // No nudge can show what rounding does to the remainder of a huge quotient.
                let result =
                    Some(function(a, b)).filter(|_| !["%", "//"].contains(name) || (a / b).abs() < 1e9)?;
                let is_exact = match *name {
                    "**" => {
                        a.fract() == 0.0
                            && b.fract() == 0.0
                            && (0.0..=64.0).contains(&b)
                            && result.abs() < 1e15
                    }
                    _ => *name != "/" || !may_round,
                };
                Some(result * if is_exact { 1.0 } else { nudge() })
                    .filter(|_| *name != "**" || a == 0.0 || result != 0.0)?
            }
            Self::If(x) => {
                let chosen = if x[0].value(names, false, nudge)? != 0.0 { &x[1] } else { &x[2] };
                chosen.value(names, may_round, nudge)?
            }
        };
        Some(value).filter(|value| *value == 0.0 || (1e-50..1e50).contains(&value.abs()))
    }

    /// The least and the greatest value that rounding could give it.
    fn range(&self, names: &[f64; 3], may_round: bool) -> Option<(f64, f64)> {
        let mut bits = 0x9e37_79b9_7f4a_7c15_u64;
        let mut nudge = || {
            bits = bits.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            1.0 + [-1e-13, 0.0, 0.0, 1e-13][(bits >> 62) as usize]
        };
        let values = (0..64).map(|_| self.value(names, may_round, &mut nudge)).collect::<Option<Vec<_>>>()?;
        Some(
            values
                .iter()
                .fold((f64::MAX, f64::MIN), |(least, most), &value| (least.min(value), most.max(value))),
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Meaning {
    CommonParameter,
    OwnParameter,
    Variable,
}

/// The values of an expression as a subexpression, in a statement, and as a derivative.
fn computed(text: &str, values: [f64; 3], meanings: [Meaning; 3]) -> [f64; 3] {
    let mut definition = Definition {
        method: SolverMethod::Euler,
        update: format!("assigned = {text}"),
        ..equations(&format!("named = {text} : 1\nassigned : 1\ndintegrated/dt = {text} : 1\n"))
    };
    let mut parameters = Vec::new();
    for ((name, value), meaning) in NAMES.iter().zip(values).zip(meanings) {
        let items = vec![Some(value).filter(|_| meaning == Meaning::CommonParameter)];
        parameters.push(Parameter {
            name: if meaning == Meaning::Variable { format!("{name}0") } else { name.to_string() },
            items,
        });
        if meaning == Meaning::Variable {
            definition.equations += &format!("{name} : 1\n");
            definition.initial += &format!("{name} = {name}0\n");
        }
    }
    let usage = Usage { dt_ms: 1.0, size: 1, parameters: &parameters, functions: &[], initialised: &[] };
    let mut neuron = Neuron::with_own(definition.compile(usage).unwrap(), &values);
    neuron.step(&[]);
    ["named", "assigned", "integrated"].map(|name| neuron.get(name))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 80, ..ProptestConfig::default() })]

    #[test]
    fn an_expression_has_the_value_that_a_plain_evaluator_gives_it(
        tree in tree(),
        values in [(); 3].map(|()| prop_oneof![4 => select(&NUMBERS), 1 => -5.0..5.0]),
        meanings in [(); 3].map(|()| select(&[Meaning::CommonParameter, Meaning::OwnParameter, Meaning::Variable])),
    ) {
        let text = tree.text();
        for (found, may_round) in computed(&text, values, meanings).into_iter().zip([false, false, true]) {
            if let Some((least, most)) = tree.range(&values, may_round) {
                let margin = 10.0 * (most - least);
                prop_assert!(least - margin <= found && found <= most + margin, "{text} is {found}, not {least} to {most}");
            }
        }
    }
}
