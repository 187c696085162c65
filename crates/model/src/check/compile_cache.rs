//! Compiling takes some ms, and a script has the same population checked at each call that connects or stimulates it.

use std::cell::RefCell;
use std::collections::VecDeque;

use ranvier_equations::{Compiled, Definition, DefinitionError, Usage};

/// Each takes some tens of kB.
const MOST_KEPT: usize = 128;

/// All that the outcome depends on. Numbers are compared by their bits, so that 0 is not taken for -0.
#[derive(PartialEq)]
struct Key {
    size: u32,
    dt_ms: u64,
    parameters: Vec<(String, Vec<Option<u64>>)>,
    initialised: Vec<String>,
    definition: Definition,
}

thread_local! {
    /// The latest first.
    static KEPT: RefCell<VecDeque<(Key, Compiled)>> = RefCell::default();
}

/// What [`Definition::compile`] gives.
pub(super) fn compile(definition: &Definition, usage: Usage) -> Result<Compiled, DefinitionError> {
    let Usage { dt_ms, size, parameters, functions, initialised } = usage;
    // Their samples may be many.
    if !functions.is_empty() {
        return definition.compile(usage);
    }
    let bits = |items: &[Option<f64>]| items.iter().map(|item| item.map(f64::to_bits)).collect();
    let key = Key {
        size,
        dt_ms: dt_ms.to_bits(),
        parameters: parameters.iter().map(|it| (it.name.clone(), bits(&it.items))).collect(),
        initialised: initialised.iter().map(|&name| name.to_owned()).collect(),
        definition: definition.clone(),
    };
    KEPT.with_borrow_mut(|kept| {
        let known = kept.iter().position(|(other, _)| *other == key).and_then(|place| kept.remove(place));
        let compiled = known.map_or_else(|| definition.compile(usage), |(_, compiled)| Ok(compiled))?;
        kept.truncate(MOST_KEPT - 1);
        kept.push_front((key, compiled.clone()));
        Ok(compiled)
    })
}
