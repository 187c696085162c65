//! Numbers that are written with their unit, as in `"10*ms"`. Each place in a model has a unit that plain numbers are
//! in, and a number with another unit of the same dimension is converted to that.

use ranvier_equations::{Dimension, Quantity, Unit};
use serde_json::Value as Json;

use crate::error::{ModelError, Result};
use crate::node::{ExpectedUnit, Node};

/// The number of a `quantity` such as `0.2*nF` in the unit in which such values are held, and that unit: 200 and `pF`.
pub fn in_held_unit(quantity: &str) -> Result<(f64, String)> {
    let quantity =
        Quantity::parse(quantity).map_err(|error| ModelError::invalid(error.problem, error.fix))?;
    Ok((quantity.held(), quantity.unit.dimension.to_string()))
}

/// A `unit` in which values are held, as a number of SI units: 1e-9 and `A*s**-1` for `pA/ms`.
pub fn si_unit(unit: &str) -> Result<(f64, String)> {
    let quantity = Quantity::parse(&format!("1*{unit}"))
        .map_err(|error| ModelError::invalid(error.problem, error.fix))?;
    Ok(quantity.unit.dimension.in_si())
}

impl Node<'_> {
    /// This part of the model, with its numbers in the unit in which values of a `dimension` are held.
    pub fn with_dimension(self, dimension: Dimension, takes_plain_numbers: bool) -> Self {
        Self { unit: Some(ExpectedUnit { unit: Unit::held(dimension), takes_plain_numbers }), ..self }
    }

    /// This part of the model, with numbers that have no unit.
    pub fn without_unit(self) -> Self {
        Self { unit: None, ..self }
    }

    /// This part of the model, with the unit that its `key` implies. Under other keys it keeps that of its table.
    pub(crate) fn with_unit_of(self, key: &str) -> Self {
        let dimension = match key {
            "delay" | "axonal_delay" | "value_delay" | "modulator_delay" | "latency" | "start" | "stop"
            | "time" | "times" | "every" | "interval" | "deliver_interval" | "dead_time" | "t_ref" => {
                Dimension::TIME
            }
            _ if key.starts_with("tau") => Dimension::TIME,
            "V_m" | "E_L" | "V_reset" | "V_th" | "V_min" => Dimension::VOLTAGE,
            "currents" | "I_e" => Dimension::CURRENT,
            "C_m" => Dimension::CAPACITANCE,
            // Whether that suits the receptor is checked once the sign of the weight has chosen one.
            "weight" => self.written_unit().map_or(Dimension::PURE, |unit| unit.dimension),
            "rate" | "frequency" => {
                return Self {
                    unit: Some(ExpectedUnit { unit: Unit::HZ, takes_plain_numbers: true }),
                    ..self
                };
            }
            "phase" | "shape" => return self.without_unit(),
            _ => return self,
        };
        self.with_dimension(dimension, true)
    }

    /// The unit of the first number in it that has one.
    pub fn written_unit(self) -> Option<Unit> {
        fn first(json: &Json) -> Option<Unit> {
            match json {
                Json::String(text) => Quantity::parse(text).ok().map(|quantity| quantity.unit),
                Json::Array(items) => items.iter().find_map(first),
                Json::Object(table) => {
                    table.iter().filter(|(key, _)| *key != "interval").find_map(|(_, it)| first(it))
                }
                _ => None,
            }
        }
        first(self.json)
    }

    /// Its number in the unit of its place. `None` if it is no number, with or without a unit.
    pub(crate) fn in_expected_unit(self) -> Result<Option<f64>> {
        let Some(ExpectedUnit { unit, takes_plain_numbers }) = self.unit else {
            return Ok(self.json.as_f64());
        };
        let text = match self.json {
            Json::String(text)
                if text.trim_start().starts_with(|first: char| "0123456789.-".contains(first)) =>
            {
                text
            }
            Json::Number(number) if !takes_plain_numbers && number.as_f64() != Some(0.0) => {
                let fix = format!("write it with its unit, in the form \"{number}*UNIT\"");
                return self.refuse(format!("it is not clear in which unit {number} is"), fix);
            }
            other => return Ok(other.as_f64()),
        };
        let quantity = Quantity::parse(text).or_else(|error| self.refuse(error.problem, error.fix))?;
        match quantity.in_unit(unit) {
            Some(number) => Ok(Some(number).filter(|number| number.is_finite())),
            None => self.refuse(
                format!(
                    "{text:?} is {}, but this has to be {}",
                    quantity.unit.dimension.described(),
                    unit.dimension.described()
                ),
                "give a unit of that kind",
            ),
        }
    }
}
