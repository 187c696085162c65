//! The columns of a connection list that give each synapse its own value of a parameter, or of a variable at time 0.

use serde::Deserialize;

use super::value::value;
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{LARGEST, Value, ValueColumn};

/// The values that a projection gives to one parameter of its synapses.
pub(super) struct Given<'a> {
    /// The place to blame.
    pub node: Node<'a>,
    /// For a column, this is uniform between its extremes.
    pub value: Value,
    pub extremes: [f64; 2],
    pub is_listed: bool,
}

/// Each such column of the list of a `projection` with its name, unless the list is empty.
pub(super) fn listed<'a>(projection: Node<'a>) -> Result<Vec<(&'a str, Given<'a>)>> {
    let Some(list) = projection.find("/rule/list") else { return Ok(Vec::new()) };
    let (node, mut columns) = (projection.require("rule")?, Vec::new());
    for (name, column) in list.entries_of("columns")?.into_iter().filter(|it| it.0 != ValueColumn::REPEAT) {
        let Ok(ValueColumn { range: Some([min, max]), .. }) = ValueColumn::deserialize(column.json) else {
            continue;
        };
        if min < -LARGEST || max > LARGEST {
            let fix = "check the units, which are ms, mV, pA and pF";
            return node.refuse(format!("a value of {name} is larger than {LARGEST:e}"), fix);
        }
        columns.push((
            name,
            Given { node, value: Value::uniform(min, max), extremes: [min, max], is_listed: true },
        ));
    }
    Ok(columns)
}

/// What the list or the `params` of a `projection` give to the parameter with this `name`. `None` leaves it to its default.
/// `with_unit` says which unit an entry of the `params` may have.
pub(super) fn given<'a>(
    projection: Node<'a>,
    name: &str,
    with_unit: impl Fn(Node<'a>) -> Node<'a>,
) -> Result<Option<Given<'a>>> {
    let Some(node) = projection.get("params").and_then(|params| params.get(name)).map(with_unit) else {
        return Ok(listed(projection)?.into_iter().find(|it| it.0 == name).map(|it| it.1));
    };
    refuse_array(node)?;
    let value = value(node)?;
    Ok(Some(Given { node, value, extremes: value.extremes().into(), is_listed: false }))
}

/// Refuses an entry of a projection's `params` that is an array, or has exceptions.
pub(super) fn refuse_array(node: Node) -> Result<()> {
    if node.json.is_array() || node.get("except").is_some() {
        let fix = "give one number or a distribution, or list the synapses with a column of this name";
        return node.refuse("the values of single synapses cannot stand here", fix);
    }
    Ok(())
}

/// Refuses a column of the list of a `projection` that has none of the `valid` names, or whose name is in the `params` too.
pub(super) fn check_names(projection: Node, valid: &[&str]) -> Result<()> {
    let columns = projection.find("/rule/list").map_or(Ok(Vec::new()), |list| list.entries_of("columns"))?;
    for (name, _) in columns.into_iter().filter(|it| it.0 != ValueColumn::REPEAT || valid.is_empty()) {
        if !valid.contains(&name) {
            let all = [&["source", "target", "weight", "delay"], valid].concat();
            return Err(projection.require("rule")?.blame(ModelError::unknown("column", name, &all)));
        }
        if let Some(node) = projection.get("params").and_then(|params| params.get(name)) {
            return node.refuse("the list has a column of this name too", "remove one of the two");
        }
    }
    Ok(())
}

impl Given<'_> {
    /// Refuses it unless a condition `holds` for the least and the greatest value. A message calls it `name`, and says what is `wanted`.
    pub fn check(&self, name: &str, holds: impl Fn(f64) -> bool, wanted: &str) -> Result<()> {
        let Some(extreme) = self.extremes.into_iter().find(|&extreme| !holds(extreme)) else { return Ok(()) };
        match self.is_listed {
            true => {
                self.node.refuse(format!("a synapse has a {name} of {extreme}"), format!("keep it {wanted}"))
            }
            false => self.node.refuse(
                format!("{name} {}", super::value::reaches(&self.value, extreme)),
                format!("keep it {wanted}, with \"min\" and \"max\" if it is drawn"),
            ),
        }
    }
}
