//! What a number measures, whatever its unit.

use serde::{Deserialize, Serialize};

/// The exponents of time, voltage, current, length, amount of substance and temperature.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Dimension([f32; 6]);

#[expect(missing_docs, reason = "the names say it")]
impl Dimension {
    pub const PURE: Self = Self::of([0, 0, 0, 0, 0, 0]);
    pub const TIME: Self = Self::of([1, 0, 0, 0, 0, 0]);
    pub const FREQUENCY: Self = Self::of([-1, 0, 0, 0, 0, 0]);
    pub const VOLTAGE: Self = Self::of([0, 1, 0, 0, 0, 0]);
    pub const CURRENT: Self = Self::of([0, 0, 1, 0, 0, 0]);
    pub const CAPACITANCE: Self = Self::of([1, -1, 1, 0, 0, 0]);

    pub(super) const fn of([a, b, c, d, e, f]: [i8; 6]) -> Self {
        Self([a as f32, b as f32, c as f32, d as f32, e as f32, f as f32])
    }

    pub(super) fn exponents(self) -> [f32; 6] {
        self.0
    }

    pub(crate) fn times(self, other: Self) -> Self {
        Self(std::array::from_fn(|base| self.0[base] + other.0[base]))
    }

    pub(crate) fn to_the(self, exponent: f64) -> Self {
        Self(self.0.map(|own| own * exponent as f32))
    }

    /// The unit in which such values are held, in SI units: 1e-9 and `A*s**-1` for pA/ms.
    pub fn in_si(self) -> (f64, String) {
        let bases = [("s", -3.0), ("V", -3.0), ("A", -12.0), ("m", -6.0), ("mol", -18.0), ("K", 0.0)];
        let mut bases =
            Vec::from_iter(bases.into_iter().zip(self.0).filter(|(_, exponent)| *exponent != 0.0));
        bases.sort_by_key(|(_, exponent)| *exponent < 0.0);
        let power = bases.iter().map(|((_, power), exponent)| power * exponent).sum::<f32>() + 0.0;
        let names = bases.iter().map(|((name, _), exponent)| match exponent {
            1.0 => (*name).to_owned(),
            _ => format!("{name}**{exponent}"),
        });
        (super::shifted(1.0, power), Vec::from_iter(names).join("*"))
    }

    /// As in "a pure number" or "in mV/ms", for a message.
    pub fn described(self) -> String {
        if self == Self::PURE { "a pure number".to_owned() } else { format!("in {self}") }
    }
}

/// Exponents such as a third are not exact.
impl PartialEq for Dimension {
    fn eq(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).all(|(own, other)| (own - other).abs() < 1e-3)
    }
}
