//! Engines that are edited and read between two steps.

use std::sync::Arc;

use proptest::prelude::*;
use ranvier_engine::{Config, Engine};
use ranvier_model::{Edit, Edited, Editor, Network, Seeds, Step, arbitrary};

use crate::edits::Dice;
use crate::ensemble::{Member, Origin, Record};
use crate::invariance::split;

fn sole(network: &Network) -> [Member; 1] {
    [Member::sole(network, Config::default())]
}

proptest! {
    /// The reference knows only the edited model file, the saved state and the spikes in flight, and is never read.
    #[test]
    fn an_edit_in_place_gives_the_bits_of_an_engine_that_is_built_anew(
        model in prop_oneof![arbitrary::model(), arbitrary::plastic_model()],
        seed: u64,
        splits in [split(), split()],
    ) {
        let (folder, mut dice, seeds) = (tempfile::tempdir().unwrap(), Dice::new(seed), Seeds { seed, trial: 1 });
        let model = dice.extend(&model, folder.path());
        let mut network = Arc::new(model.check().unwrap());
        prop_assume!(ranvier_engine::check(&network).is_ok());
        let mut editor = Editor::new(model, Network::clone(&network));
        let mut members = splits[0].of(&network);
        let (mut living, mut reference) = (Record::default().restarted(&network, seeds, &members), Record::default());
        for _ in 0..6 {
            let now = living.step;
            for _ in 0..dice.below(8) {
                let edit = dice.edit(editor.network(), now, |query| living.read(query));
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
                    Ok(Edited::Anew(_)) | Err(_) => {}
                }
            }
            editor.forget_before(now);
            network = Arc::new(editor.model().check().unwrap());
            prop_assert!(*network == *editor.network(), "the editor's network is not that of its model");

            let mut probed = reference.saved().restarted(&network, seeds, &sole(&network));
            for query in Vec::from_iter((0..6).map(|_| dice.query(&network))) {
                let [seen, expected] = [&mut living, &mut probed].map(|record| format!("{:?}", record.read(&query)));
                prop_assert!(seen == expected, "{query:?} at {now}");
            }
            let until = now + 1 + dice.below(200) as Step;
            living = living.advanced(&network, &members, until);
            reference = reference.continued(&network, seeds, &sole(&network), until);
            living.assert_same(&reference, &format!("through step {until}"));
        }

        // Another trial of the network as it has become, on the same build.
        members.iter_mut().for_each(|member| member.origin = Origin::RolledBack);
        let (seeds, engines) = (Seeds { seed, trial: 2 }, living.engines);
        let again = Record { engines, ..Record::default() }.continued(&network, seeds, &members, reference.step);
        again.assert_same(&Record::default().continued(&network, seeds, &sole(&network), reference.step), "another trial");
    }
}
