//! Checks the memory orderings of lock-free code with the model checker loom. Only tests use this crate.
//!
//! A test includes the real source files with `#[path]`, and gives them the types of [`sync`] in place of the standard
//! library's. [`check`] then runs small scenarios in every interleaving, with every stale value that a load may return.
//! To show that the scenarios can fail, it also weakens each ordering of the code in turn.

pub mod sync;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::{self, Location};
use std::path::Path;
use std::sync::atomic::Ordering;

pub use loom::{cell, thread};

/// A place in the source that asks for more than `Relaxed`.
type Site = &'static Location<'static>;

// Loom runs all threads of a scenario on the thread that called it.
thread_local! {
    static SITES: RefCell<BTreeSet<Site>> = const { RefCell::new(BTreeSet::new()) };
    static WEAKENED: Cell<Option<Site>> = const { Cell::new(None) };
}

/// Runs the `scenarios`, each with at most so many `preemptions` of its threads. Then it runs them again for each
/// ordering that they have met, with that one made a step weaker. Returns how many there were.
///
/// # Panics
/// If a scenario fails with the code as it is, or if none fails with a weaker ordering.
pub fn check(preemptions: usize, scenarios: &[fn()]) -> usize {
    check_where(preemptions, scenarios, |_| true)
}

/// As [`check`], but it weakens only the orderings on lines of source that contain one of the `texts`.
pub fn check_lines(preemptions: usize, scenarios: &[fn()], texts: &[&str]) -> usize {
    check_where(preemptions, scenarios, |site| {
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(site.file());
        let source = std::fs::read_to_string(file).expect("tests run where the sources are");
        let line = source.lines().nth(site.line() as usize - 1).unwrap_or_default();
        texts.iter().any(|text| line.contains(text))
    })
}

fn check_where(preemptions: usize, scenarios: &[fn()], is_weakened: impl Fn(&Site) -> bool) -> usize {
    let run = |&scenario: &fn()| {
        let mut model = loom::model::Builder::new();
        (model.preemption_bound, model.max_branches) = (Some(preemptions), 10_000);
        model.check(scenario);
    };
    scenarios.iter().for_each(run);
    let sites: Vec<_> = SITES.take().into_iter().filter(is_weakened).collect();
    let goes_unnoticed = |site: &&Site| {
        WEAKENED.set(Some(site));
        let passes = panic::catch_unwind(|| scenarios.iter().for_each(run)).is_ok();
        WEAKENED.set(None);
        passes
    };
    let unnoticed: Vec<_> = sites.iter().filter(goes_unnoticed).map(ToString::to_string).collect();
    assert!(unnoticed.is_empty(), "no scenario fails with a weaker ordering at {unnoticed:#?}");
    sites.len()
}

/// The ordering to use where the caller `asked` for one. `SeqCst` is weakened to `one_way`, and any other to `Relaxed`.
#[track_caller]
fn ordering(asked: Ordering, one_way: Ordering) -> Ordering {
    let site = Location::caller();
    if asked != Ordering::Relaxed {
        SITES.with_borrow_mut(|sites| sites.insert(site));
    }
    match asked {
        _ if WEAKENED.get() != Some(site) => asked,
        Ordering::SeqCst => one_way,
        _ => Ordering::Relaxed,
    }
}
