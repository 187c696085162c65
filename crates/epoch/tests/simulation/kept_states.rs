//! The seeded schedules, in runs that keep earlier states. The auditor verifies those with the rest of the store.

use ranvier_store::KeepSchedule;
use rayon::prelude::*;

use crate::auditor::Promise;
use crate::schedule::{BY_CLOCK, CHANGES, DRIFT, play_story};
use crate::seeded::{number, seeds};

#[test]
fn each_state_that_is_asked_for_is_kept_through_any_faults() {
    let families = [(0, 200), (BY_CLOCK, 800), (CHANGES, 200), (DRIFT, 200)];
    let usual = Vec::from_iter(families.into_iter().flat_map(|(first, count)| seeds(first, count)));
    number("SEED").map_or(usual, |seed| vec![seed]).into_par_iter().for_each(|seed| {
        let aftermath = play_story(1..=5, seed, None, async |mut story, _| {
            let (world, until, rng) = (story.world.clone(), story.settings.until, &mut story.rng);
            // The state just before the end is one that the ranks would give up, if it were not to be kept.
            let at = vec![rng.u32(1..until - 3), until - rng.u32(1..=3)];
            let keep = KeepSchedule { every: rng.bool().then(|| rng.u32(until / 25..until / 2)), at };
            story.settings.keep = keep.clone();
            story.tell((CHANGES..DRIFT).contains(&seed)).await;
            let kept = Vec::from_iter(world.history().await.kept_states().steps());
            let has_all = keep.within(0..until).eq(kept.iter().copied());
            world.auditor.require(has_all, Promise::Durable, || format!("{keep:?} has kept {kept:?}"));
            world.auditor.check_store();
        });
        if number("SEED").is_some() {
            println!("{}", aftermath.trace);
        }
        assert_eq!(aftermath.breaches, [], "SEED={seed}");
    });
}
