//! Engines that are edited and read at random between two steps.

use std::cell::Cell;
use std::sync::Arc;

use proptest::prelude::*;
use proptest::test_runner::{TestCaseResult, TestRunner};
use ranvier_engine::{Config, Engine};
use ranvier_model::{
    Answer, Continuation, Edit, Edited, Editor, Model, ModelError, Network, Query, Seeds, Step, arbitrary,
};
use serde_json::{Value as Json, json};

use crate::edits::Dice;
use crate::ensemble::{Member, Origin, Record, assert_same_spikes, run_alone};
use crate::invariance::{Split, split};
use crate::network;

pub fn sole(network: &Network) -> [Member; 1] {
    [Member::sole(network, Config::default())]
}

/// Unless the check of the edited model has found a place that is wrong, the dice can have erred only in these ways.
fn expect_refusal(error: &ModelError) {
    let reasons = [
        "changes in time",
        "give finite numbers",
        "which is past",
        "cannot continue the run",
        "cannot have the",
        "no weights of their own",
    ];
    assert!(
        !error.place.path.is_empty() || reasons.iter().any(|it| error.to_string().contains(it)),
        "{error}"
    );
}

/// Completes an `edit` of weights as a controller does. Any other edit, and one that is refused, stays as it is.
pub fn with_ranges(editor: &Editor, edit: Edit, now: Step, read: impl FnOnce(&Query) -> Answer) -> Edit {
    let Ok(query) = editor.range_query(&edit, now) else { return edit };
    editor.with_ranges(edit, now, query.as_ref().map(read).as_ref()).unwrap()
}

/// The network of a `model`, without the histories and the ranges of its lists, which hold for one run alone.
fn for_another_run(model: &Model) -> Arc<Network> {
    let mut tree = serde_json::to_value(model).unwrap();
    for table in tree["projections"].as_array_mut().unwrap() {
        table.as_object_mut().unwrap().remove("history_of_run");
        if let Some(Json::Array(entries)) = table.get_mut("assignments") {
            entries.retain(|entry| entry.get("range").is_none());
        }
    }
    network(tree)
}

fn record_currents(model: &Model, seed: u64) -> TestCaseResult {
    let plain = model.check().unwrap();
    let mut recorded = serde_json::to_value(model).unwrap();
    for (index, population) in plain.populations.iter().enumerate() {
        let dynamics = &population.dynamics;
        for (name, _) in
            dynamics.recordables().into_iter().filter(|(name, _)| dynamics.takes_input_late(name))
        {
            recorded["populations"][index]["record"][name] = json!({"neurons": 3});
        }
    }
    let [plain, recorded] =
        [Arc::new(plain), network(recorded)].map(|network| run_alone(&network, seed, 300));
    assert_same_spikes(&recorded.spikes, &plain.spikes, "recorded");
    prop_assert!(recorded.state_bytes() == plain.state_bytes());
    Ok(())
}

/// The reference knows only the edited model file, the saved state and the spikes in flight, and is never read.
/// A valid case is played if it `is_due`.
fn edit_in_place(
    model: &Model,
    seed: u64,
    splits: &[Split; 2],
    is_due: impl FnOnce() -> bool,
) -> TestCaseResult {
    let (folder, mut dice, seeds) = (tempfile::tempdir().unwrap(), Dice::new(seed), Seeds { seed, trial: 1 });
    let model = dice.extend(model, folder.path());
    let mut network = Arc::new(model.check().unwrap());
    prop_assume!(ranvier_engine::check(&network).is_ok());
    if !is_due() {
        return Ok(());
    }
    let mut editor = Editor::new(model.clone(), Network::clone(&network));
    let mut members = splits[0].of(&network);
    let (mut living, mut reference) =
        (Record::default().restarted(&network, seeds, &members), Record::default());
    for _ in 0..6 {
        let now = living.step;
        let may_follow = |it: &Model| it.may_continue(&editor.model(), Continuation::Fork).is_ok();
        let mut earlier = editor.model();
        let inherited = earlier.take_inputs_before(now).unwrap();
        if let Some(revised) = dice.revise(&earlier).map(|it| it.with_inputs(&inherited)).filter(may_follow) {
            let network = Arc::new(revised.check().unwrap());
            editor = Editor::new(revised, Network::clone(&network));
            living = living.restarted(&network, seeds, &members);
        }
        for _ in 0..dice.below(8) {
            let edit = dice.edit(editor.network(), now, |query| living.read(query));
            // Without its ranges an edit of a list is what numerics 8 stored.
            let edit = if dice.one_in(4) {
                edit
            } else {
                with_ranges(&editor, edit, now, |query| living.read(query))
            };
            let edit = Edit::from_bytes(&edit.to_bytes()).unwrap();
            match editor.apply(&edit, now) {
                Ok(Edited::InPlace(change)) => {
                    living.engines.iter_mut().for_each(|(engine, _)| engine.edit(&change).unwrap());
                }
                Ok(Edited::Anew(other)) if ranvier_engine::check(other.network()).is_ok() => {
                    editor = *other;
                    members = splits[dice.below(2)].of(&network);
                    living = living.restarted(&Arc::new(editor.network().clone()), seeds, &members);
                }
                // No engine takes that model, however it came about.
                Ok(Edited::Anew(_)) => {}
                Err(error) => expect_refusal(&error),
            }
        }
        editor.forget_before(now);
        network = Arc::new(editor.model().check().unwrap());
        prop_assert!(*network == *editor.network(), "the editor's network is not that of its model");

        let mut probed = reference.saved().restarted(&network, seeds, &sole(&network));
        for query in Vec::from_iter((0..6).map(|_| dice.query(&network))) {
            let [seen, expected] =
                [&mut living, &mut probed].map(|record| format!("{:?}", record.read(&query)));
            prop_assert!(seen == expected, "{query:?} at {now}");
        }
        let until = now + 1 + dice.below(200) as Step;
        living = living.advanced(&network, &members, until);
        reference = reference.continued(&network, seeds, &sole(&network), until);
        living.assert_same(&reference, &format!("through step {until}"));
    }

    // Another trial on the same build, of the network as it has become or as it was.
    network =
        if dice.one_in(2) { Arc::new(model.check().unwrap()) } else { for_another_run(&editor.model()) };
    members.iter_mut().for_each(|member| member.origin = Origin::RolledBack);
    let (seeds, engines) = (Seeds { seed, trial: 2 }, living.engines);
    let again = Record { engines, ..Record::default() }.continued(&network, seeds, &members, reference.step);
    again.assert_same(
        &Record::default().continued(&network, seeds, &sole(&network), reference.step),
        "another trial",
    );
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 2, ..ProptestConfig::default() })]

    #[test]
    fn recording_currents_changes_no_spike_and_no_state(model in arbitrary::plastic_model(), seed: u64) {
        record_currents(&model, seed)?;
    }
}

/// The cases take minutes together, so they are dealt out among so many tests, which run side by side.
const PARTS: u32 = 8;

/// Draws so many `cases` of [`edit_in_place`] from some `models`, and plays those of one `part`.
fn edit_in_place_part(models: impl Strategy<Value = Model>, cases: u32, part: u32) {
    let strategy = (models, any::<u64>(), [split(), split()]);
    if part == 0 {
        // A runner without cases of its own plays only those in `proptest-regressions`.
        let config = ProptestConfig { cases: 0, source_file: Some(file!()), ..ProptestConfig::default() };
        let play = |(model, seed, splits)| edit_in_place(&model, seed, &splits, || true);
        TestRunner::new(config).run(&strategy, play).unwrap_or_else(|error| panic!("{error}"));
    }
    let config = ProptestConfig { cases, failure_persistence: None, ..ProptestConfig::default() };
    // Once a case has failed, all are played, so that it can be shrunk.
    let (drawn, has_failed) = (Cell::new(0), Cell::new(false));
    let outcome = TestRunner::new(config).run(&strategy, |(model, seed, splits)| {
        let had_failed = has_failed.replace(true);
        let outcome = edit_in_place(&model, seed, &splits, || {
            had_failed || drawn.replace(drawn.get() + 1) % PARTS == part
        });
        has_failed.set(had_failed || matches!(outcome, Err(TestCaseError::Fail(_))));
        outcome
    });
    outcome.unwrap_or_else(|error| panic!("{error}"));
}

macro_rules! edit_in_place_tests {
    ($name:ident, $models:expr, $cases:expr) => {
        mod $name {
            use super::*;

            edit_in_place_tests!($models, $cases; part_0 0 part_1 1 part_2 2 part_3 3 part_4 4 part_5 5 part_6 6 part_7 7);
        }
    };
    ($models:expr, $cases:expr; $($test:ident $part:literal)*) => {
        const _: () = assert!([$($part),*].len() == PARTS as usize);
        $(#[test]
        fn $test() {
            edit_in_place_part($models, $cases, $part);
        })*
    };
}

edit_in_place_tests!(
    an_edit_in_place_gives_the_bits_of_an_engine_that_is_built_anew,
    prop_oneof![arbitrary::model(), arbitrary::plastic_model()],
    ProptestConfig::default().cases / 2
);
// A pass in each step makes a case about ten times as long.
edit_in_place_tests!(an_edit_in_place_gives_the_same_passes, arbitrary::clocked_model(), 24);
edit_in_place_tests!(an_edit_in_place_gives_the_same_coupling, arbitrary::coupled_model(), 24);

proptest! {
    // A pass in each step makes a case about ten times as long.
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn recording_currents_changes_no_pass(model in arbitrary::clocked_model(), seed: u64) {
        record_currents(&model, seed)?;
    }
}
