//! The names of units, which are those of Brian 2.

use std::fmt;

use super::{Dimension, Unit};
use crate::error::misspelt_name;

/// A unit without a prefix.
pub struct Base {
    names: &'static [&'static str],
    symbol: &'static str,
    pub dimension: Dimension,
    /// The unit in which such values are held. This one is ten to the `power` of those.
    pub held_as: &'static str,
    power: i8,
}

const fn base(
    names: &'static [&'static str],
    symbol: &'static str,
    exponents: [i8; 6],
    power: i8,
    held_as: &'static str,
) -> Base {
    Base { names, symbol, dimension: Dimension::of(exponents), held_as, power }
}

pub const BASES: &[Base] = &[
    base(&["radian"], "rad", [0, 0, 0, 0, 0, 0], 0, "1"),
    base(&["second"], "s", [1, 0, 0, 0, 0, 0], 3, "ms"),
    base(&["meter", "metre"], "m", [0, 0, 0, 1, 0, 0], 6, "um"),
    base(&["volt"], "V", [0, 1, 0, 0, 0, 0], 3, "mV"),
    base(&["amp", "ampere"], "A", [0, 0, 1, 0, 0, 0], 12, "pA"),
    base(&["siemens"], "S", [0, -1, 1, 0, 0, 0], 9, "nS"),
    base(&["farad"], "F", [1, -1, 1, 0, 0, 0], 12, "pF"),
    base(&["ohm"], "Ohm", [0, 1, -1, 0, 0, 0], -9, "Gohm"),
    base(&["hertz"], "Hz", [-1, 0, 0, 0, 0, 0], -3, "kHz"),
    base(&["molar"], "M", [0, 0, 0, -3, 1, 0], 3, "mM"),
    base(&["coulomb"], "C", [1, 0, 1, 0, 0, 0], 15, "fC"),
    base(&["mole", "mol"], "mol", [0, 0, 0, 0, 1, 0], 18, "amol"),
    base(&["liter", "litre"], "l", [0, 0, 0, 3, 0, 0], 15, "fl"),
    base(&["kelvin"], "K", [0, 0, 0, 0, 0, 1], 0, "K"),
    base(&["joule"], "J", [1, 1, 1, 0, 0, 0], 18, "aJ"),
    base(&["watt"], "W", [0, 1, 1, 0, 0, 0], 15, "fW"),
    base(&["newton"], "N", [1, 1, 1, -1, 0, 0], 12, "pN"),
    base(&["pascal"], "Pa", [1, 1, 1, -3, 0, 0], 0, "Pa"),
    base(&["gram", "gramme"], "g", [3, 1, 1, -2, 0, 0], 9, "ng"),
];

const PREFIXES: [(&str, i8); 12] = [
    ("", 0),
    ("a", -18),
    ("f", -15),
    ("p", -12),
    ("n", -9),
    ("u", -6),
    ("m", -3),
    ("c", -2),
    ("k", 3),
    ("kilo", 3),
    ("M", 6),
    ("G", 9),
];

/// The symbols that an expression may use. Others, such as `V` or `Cm`, are more likely a forgotten parameter.
const COMMON_SYMBOLS: [&str; 25] = [
    "ms", "us", "Hz", "kHz", "MHz", "mV", "uV", "mA", "uA", "nA", "pA", "mS", "uS", "nS", "pS", "uF", "nF",
    "pF", "mM", "uM", "nM", "cm", "mm", "um", "nm",
];

/// Units whose names are also usual for parameters, such as a capacitance `cm` or an amplitude `amp`.
pub const LIKE_PARAMETERS: [&str; 8] = ["cm", "mm", "um", "nm", "us", "amp", "camp", "mol"];

/// The unit with this name or symbol, which may have a prefix, and a 2 or a 3 at its end for a square or a cube.
pub fn unit(name: &str) -> Option<Unit> {
    find(name, |base, rest| base.names.contains(&rest) || base.symbol == rest)
}

/// The first name of each unit.
pub fn unit_names() -> Vec<&'static str> {
    BASES.iter().map(|base| base.names[0]).collect()
}

pub fn is_unit_in_expressions(name: &str) -> bool {
    let (simple, exponent) = without_exponent(name);
    let is_common = COMMON_SYMBOLS.contains(&simple) && (exponent == 1.0 || simple.ends_with('m'));
    is_common || find(name, |base, rest| base.names.contains(&rest)).is_some()
}

/// The full name that `name` is a misspelling of. Its prefix has to be there letter for letter, since one wrong letter
/// there makes a unit of another size. No symbol is ever suggested, for the same reason.
pub fn misspelt_unit(name: &str) -> Option<String> {
    let names = BASES.iter().flat_map(|base| base.names);
    PREFIXES.iter().find_map(|(prefix, _)| {
        let rest = name.strip_prefix(prefix)?;
        // A name that is still there at the end has a prefix that we do not know, as in "millivolt".
        let has_other_prefix = names.clone().any(|full| rest.len() > full.len() && rest[1..].contains(full));
        let alike = names.clone().copied().filter(|full| rest.to_lowercase().get(..2) == full.get(..2));
        misspelt_name(rest, &Vec::from_iter(alike))
            .filter(|_| !has_other_prefix)
            .map(|full| format!("{prefix}{full}"))
    })
}

fn without_exponent(name: &str) -> (&str, f64) {
    match (name.strip_suffix('2'), name.strip_suffix('3')) {
        (Some(simple), _) => (simple, 2.0),
        (_, Some(simple)) => (simple, 3.0),
        _ => (name, 1.0),
    }
}

fn find(name: &str, is_called: impl Fn(&Base, &str) -> bool) -> Option<Unit> {
    let (simple, exponent) = without_exponent(name);
    PREFIXES.iter().find_map(|&(prefix, power)| {
        let rest = simple.strip_prefix(prefix)?;
        let base = BASES.iter().find(|base| is_called(base, rest))?;
        Some(Unit {
            dimension: base.dimension.to_the(exponent),
            power: f32::from(base.power + power) * exponent as f32,
        })
    })
}

/// The unit in which it is held, with as few names as will do.
impl fmt::Display for Dimension {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let named = || BASES.iter().map(|base| (base.held_as, base.dimension));
        if let Some((name, _)) = named().find(|(_, dimension)| dimension == self) {
            return f.write_str(name);
        }
        let power = |name: &str, exponent: f64| match exponent {
            1.0 => name.to_owned(),
            _ => format!("{name}**{exponent}"),
        };
        for (second, factor) in named() {
            for exponent in [-1.0, 1.0, -2.0, 2.0, -3.0, -0.5, 0.5] {
                let rest = self.times(factor.to_the(-exponent));
                let first = named().find(|&(_, first)| first == rest && first != Self::FREQUENCY);
                match first {
                    Some((first, _)) if exponent < 0.0 => {
                        return write!(f, "{first}/{}", power(second, -exponent));
                    }
                    Some(("1", _)) => return f.write_str(&power(second, exponent)),
                    Some((first, _)) if first != second => {
                        return write!(f, "{first}*{}", power(second, exponent));
                    }
                    _ => {}
                }
            }
        }
        let powers = HELD_AS.iter().zip(self.exponents()).filter(|(_, exponent)| *exponent != 0.0);
        f.write_str(&Vec::from_iter(powers.map(|(name, exponent)| power(name, exponent.into()))).join("*"))
    }
}

/// The units in which the six base dimensions are held. A concentration is then in mM.
const HELD_AS: [&str; 6] = ["ms", "mV", "pA", "um", "amol", "K"];
