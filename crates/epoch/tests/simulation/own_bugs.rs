//! Bugs that are planted beneath the protocol, and that it has to notice and outlive.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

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
