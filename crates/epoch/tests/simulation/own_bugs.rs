//! Bugs that are planted beneath the protocol, and that it has to notice and outlive.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use crate::losses_in_a_row::{LOSSES_IN_A_ROW, play};
use crate::machines::Fate;
use crate::recovery::{CLUSTER, running, settings};
use crate::world::{Aftermath, Bug, World, simulate};

/// A story during which the promises must hold in spite of a `bug`.
fn despite(bug: Bug, story: impl AsyncFnOnce(&Rc<World>)) {
    let Aftermath { breaches, trace, .. } = simulate(1, CLUSTER, Some(bug), story);
    assert!(breaches.is_empty(), "{trace}\n{bug:?}: {breaches:#?}");
}

#[test]
fn a_run_goes_on_under_the_same_leader_if_planning_panics() {
    for panics in 1..=3 {
        despite(Bug::PanicInPlanning, async |world| {
            let machines = running(world, &settings(3)).await;
            world.planning_panics.store(panics, Relaxed);
            machines[2].end(Fate::Killed);
            world.settle().await;
            assert_eq!(machines[0].outcome().log.committed(), CLUSTER.until);
            assert!(machines[0].has_warned("planning failed") && world.planning_panics.load(Relaxed) == 0);
        });
    }
}

#[test]
fn output_with_an_overlap_or_a_gap_is_refused_and_computed_again() {
    for bug in [Bug::FlushCarriedOutput, Bug::ForgetToFlush] {
        let mut refusals = 0;
        for seed in LOSSES_IN_A_ROW..LOSSES_IN_A_ROW + 10 {
            let Aftermath { value, breaches, .. } = play(seed, Some(bug));
            assert_eq!(breaches, [], "{bug:?} with the seed {seed}");
            refusals += usize::from(value == Some(true));
        }
        assert!(refusals >= 3, "{bug:?} was refused in {refusals} schedules");
    }
}

#[test]
fn a_run_whose_output_is_never_whole_commits_nothing_and_ends_with_an_error() {
    despite(Bug::ForgetFirstStep, async |world| {
        let machine = world.launch(&settings(1));
        world.settle().await;
        assert!(machine.error().contains("exactly once") && world.committed() == 0);
    });
}
