//! Units are plain factors. Values are held in NEST's units, which fit each other: nS times mV is pA, and pA over pF
//! is mV per ms. So an equation that is right in SI units is right in these.

use crate::error::{Origin, Result};

/// A kind of quantity.
struct Dimension {
    /// The unit in which its values are held.
    held_as: &'static str,
    /// Its units, each with its size in that one. The first is the SI unit, which Brian wants after an equation.
    units: &'static [(&'static str, f64)],
}

const DIMENSIONS: &[Dimension] = &[
    Dimension { held_as: "ms", units: &[("second", 1e3), ("ms", 1.0), ("us", 1e-3)] },
    Dimension { held_as: "kHz", units: &[("hertz", 1e-3), ("Hz", 1e-3), ("kHz", 1.0)] },
    Dimension { held_as: "mV", units: &[("volt", 1e3), ("mV", 1.0), ("uV", 1e-3)] },
    Dimension { held_as: "pA", units: &[("amp", 1e12), ("mA", 1e9), ("uA", 1e6), ("nA", 1e3), ("pA", 1.0)] },
    Dimension {
        held_as: "nS",
        units: &[("siemens", 1e9), ("mS", 1e6), ("uS", 1e3), ("nS", 1.0), ("pS", 1e-3)],
    },
    Dimension { held_as: "pF", units: &[("farad", 1e12), ("uF", 1e6), ("nF", 1e3), ("pF", 1.0)] },
    Dimension { held_as: "Gohm", units: &[("ohm", 1e-9), ("kohm", 1e-6), ("Mohm", 1e-3), ("Gohm", 1.0)] },
    Dimension { held_as: "mM", units: &[("mmolar", 1.0), ("mM", 1.0), ("uM", 1e-3), ("nM", 1e-6)] },
];

pub fn unit_names<'a>() -> impl Iterator<Item = &'a str> {
    DIMENSIONS.iter().flat_map(|dimension| dimension.units).map(|(name, _)| *name)
}

/// What a unit stands for in an expression.
pub fn unit_value(name: &str) -> Option<f64> {
    DIMENSIONS.iter().flat_map(|dimension| dimension.units).find(|unit| unit.0 == name).map(|unit| unit.1)
}

/// The unit in which a variable is held, if it is declared in `unit`.
pub fn held_as(origin: Origin, unit: &str) -> Result<&'static str> {
    let dimension = DIMENSIONS.iter().find(|dimension| dimension.units.iter().any(|(name, _)| *name == unit));
    match dimension {
        Some(&Dimension { held_as, units }) if unit == held_as || unit == units[0].0 => Ok(held_as),
        // It would look as if the variable's numbers were in that unit.
        Some(Dimension { held_as, .. }) => origin
            .refuse(format!("such values are held in {held_as}, not in {unit}"), format!("write {held_as}")),
        None if matches!(unit, "boolean" | "integer") => Ok("1"),
        None => {
            let fix = "write one of ms, mV, pA, nS, pF, kHz, Gohm and mM, or 1 for anything else";
            origin.unknown("unit", unit, &unit_names().collect::<Vec<_>>(), fix)
        }
    }
}
