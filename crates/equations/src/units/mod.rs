//! Physical units. Values are held in NEST's, which fit each other: nS times mV is pA, and pA over pF is mV per ms.
//! So an equation that is right in SI units is right in these, and a unit in an expression is a plain factor.

mod dimension;
mod names;

pub use self::dimension::Dimension;
pub(crate) use self::names::{LIKE_PARAMETERS, is_unit_in_expressions, misspelt_unit, unit_names};

/// Such as `nA` or `siemens/cm**2`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Unit {
    /// What it measures.
    pub dimension: Dimension,
    /// It is ten to this power times the unit in which such values are held.
    power: f32,
}

impl Unit {
    /// Rates outside of equations are in this.
    pub const HZ: Self = Self { dimension: Dimension::FREQUENCY, power: -3.0 };

    /// The unit in which values of a `dimension` are held.
    pub const fn held(dimension: Dimension) -> Self {
        Self { dimension, power: 0.0 }
    }

    /// Whether values are held in it.
    pub fn is_held(self) -> bool {
        self.power == 0.0
    }
}

/// A number with a unit, such as `0.2*nF`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Quantity {
    /// How many of the unit.
    pub number: f64,
    /// As it was written.
    pub unit: Unit,
}

impl Quantity {
    /// One of the unit with this name.
    pub(crate) fn named(name: &str) -> Option<Self> {
        names::unit(name).map(|unit| Self { number: 1.0, unit })
    }

    pub(crate) fn pure(number: f64) -> Self {
        Self { number, unit: Unit::held(Dimension::PURE) }
    }

    /// Its number in another `unit`, unless that measures something else.
    pub fn in_unit(self, unit: Unit) -> Option<f64> {
        (self.unit.dimension == unit.dimension).then(|| shifted(self.number, self.unit.power - unit.power))
    }

    /// Its number in the unit in which such values are held.
    pub fn held(self) -> f64 {
        shifted(self.number, self.unit.power)
    }

    pub(crate) fn times(self, other: Self) -> Self {
        let dimension = self.unit.dimension.times(other.unit.dimension);
        Self {
            number: self.number * other.number,
            unit: Unit { dimension, power: self.unit.power + other.unit.power },
        }
    }

    pub(crate) fn over(self, other: Self) -> Self {
        Self { number: self.number / other.number, ..self.times(other.to_the(-1.0)) }
    }

    pub(crate) fn to_the(self, exponent: f64) -> Self {
        let unit = Unit {
            dimension: self.unit.dimension.to_the(exponent),
            power: self.unit.power * exponent as f32,
        };
        Self { number: libm::pow(self.number, exponent), unit }
    }
}

/// `number` times ten to a `power`. This moves the decimal point, so 1.1 nA is 1100 pA and not a hair more.
fn shifted(number: f64, power: f32) -> f64 {
    match format!("{number}e{power}").parse() {
        Ok(shifted) => shifted,
        Err(_) => number * libm::exp10(power.into()),
    }
}
