//! Partitions that stay, and leave the leader on a side with too few machines. All times are simulated.

use std::rc::Rc;

use fastrand::Rng;
use ranvier_epoch::{Interrupt, Settings, WindowLength};
use tokio::time::sleep;

use crate::machines::{Fate, Machine};
use crate::recovery::{CLUSTER, SECOND, running, settings};
use crate::seeded::assert_no_breaches;
use crate::world::{Physics, World, scenario_with, simulate};

/// The same story for a run that needs two machines by `min_machines`, and for one that does by memory.
fn needing_two(machines: usize, story: impl AsyncFn(&Rc<World>, Settings)) {
    for (seed, min_machines, machines_for_memory) in (1..=4).flat_map(|seed| [(seed, 2, 1), (seed, 1, 2)]) {
        scenario_with(seed, Physics { machines_for_memory, until: 20_000, ..CLUSTER }, async |world| {
            story(world, Settings { min_machines, until: 20_000, ..settings(machines) }).await;
        });
    }
}

fn cut_off(world: &World, side: &[Rc<Machine>]) {
    for other in world.alive().iter().filter(|it| side.iter().all(|own| own.index != it.index)) {
        let links = side.iter().flat_map(|own| [(own.index, other.index), (other.index, own.index)]);
        world.cuts.borrow_mut().extend(links);
    }
}

async fn goes_on(world: &World) -> bool {
    sleep(5 * SECOND).await;
    let committed = world.committed();
    world.within(90 * SECOND, || world.committed() > committed).await
}

#[test]
fn a_follower_and_a_spare_go_on_if_the_leader_is_cut_off() {
    needing_two(2, async |world, settings| {
        let machines = running(world, &settings).await;
        world.launch(&Settings { spare: true, ..settings });
        sleep(3 * SECOND).await;
        cut_off(world, &machines[..1]);
        assert!(goes_on(world).await);
    });
}

#[test]
fn so_does_the_far_half_if_the_leaders_partner_dies() {
    needing_two(4, async |world, settings| {
        let machines = running(world, &settings).await;
        cut_off(world, &machines[..2]);
        assert!(goes_on(world).await);
        machines[1].end(Fate::Killed);
        assert!(goes_on(world).await);
    });
}

#[test]
fn a_stop_ends_between_two_machines_that_need_each_other() {
    for (stopped, delay_s) in [0..1, 1..2, 0..2].into_iter().flat_map(|it| [0, 15].map(|s| (it.clone(), s))) {
        needing_two(2, async |world, settings| {
            let window = WindowLength::fixed(1000);
            let machines = running(world, &Settings { window, ..settings }).await;
            sleep(3 * SECOND).await;
            cut_off(world, &machines[..1]);
            sleep(delay_s * SECOND).await;
            let stopped = &machines[stopped.clone()];
            stopped.iter().for_each(|machine| machine.interrupt(Interrupt::Stop));
            assert!(world.within(40 * SECOND, || stopped.iter().all(|it| !it.is_alive())).await);
        });
    }
}

#[test]
fn the_sound_machines_are_found_whichever_links_are_lost() {
    let some_of_one: &[_] = &[(0, 1), (0, 2), (0, 3)];
    for (count, min_machines, cuts) in
        [(6, 5, some_of_one), (5, 3, &[(0, 2), (0, 3), (0, 4), (1, 3), (2, 3)])]
    {
        for seed in 1..=24 {
            scenario_with(seed, Physics { until: 20_000, ..CLUSTER }, async |world| {
                let mut machines =
                    running(world, &Settings { min_machines, until: 20_000, ..settings(count) }).await;
                world.rng.borrow_mut().shuffle(&mut machines);
                let cuts = cuts.iter().map(|&(a, b): &(usize, usize)| (machines[a].index, machines[b].index));
                world.cuts.borrow_mut().extend(cuts.flat_map(|(a, b)| [(a, b), (b, a)]));
                assert!(goes_on(world).await);
            });
        }
    }
}

#[test]
fn the_larger_side_goes_on_although_one_of_its_machines_was_cut_off_before() {
    for (seed, window) in (1..=3).flat_map(|seed| [(seed, 20), (seed, 20_000)]) {
        scenario_with(seed, Physics { until: 20_000, ..CLUSTER }, async |world| {
            let window = WindowLength::fixed(window);
            let settings = Settings { min_machines: 3, until: 20_000, window, ..settings(5) };
            let mut machines = vec![world.launch(&settings)];
            sleep(2 * SECOND).await;
            machines.extend((1..5).map(|_| world.launch(&settings)));
            for side in [&machines[..0], &machines[2..3], &machines[..2]] {
                world.cuts.borrow_mut().clear();
                cut_off(world, side);
                sleep(20 * SECOND).await;
                let furthest = world.auditor.furthest.get();
                assert!(world.within(120 * SECOND, || world.auditor.furthest.get() > furthest + 100).await);
            }
        });
    }
}

/// The cuts change four times, and always spare some machines that are enough.
#[test]
fn and_however_the_cuts_change() {
    let until = 60_000;
    assert_no_breaches(9_000_000_000, 12, |seed| {
        let mut rng = Rng::with_seed(!seed);
        let (count, needed, is_by_memory) = (rng.usize(4..=6), rng.usize(2..=3), rng.bool());
        let (min_machines, machines_for_memory) = if is_by_memory { (1, needed) } else { (needed, 1) };
        simulate(seed, Physics { until, machines_for_memory, ..CLUSTER }, None, async |world| {
            let mut machines = running(world, &Settings { min_machines, until, ..settings(count) }).await;
            for _ in 0..4 {
                rng.shuffle(&mut machines);
                world.cuts.borrow_mut().clear();
                if rng.bool() {
                    cut_off(world, &machines[..needed]);
                } else {
                    let pairs =
                        (needed..count).flat_map(|a| (0..a).map(move |b| (a, b))).filter(|_| rng.bool());
                    let cuts = pairs.map(|(a, b)| (machines[a].index, machines[b].index));
                    world.cuts.borrow_mut().extend(cuts.flat_map(|(a, b)| [(a, b), (b, a)]));
                }
                world.trace(format!("CUTS {:?}", world.cuts.borrow()));
                assert!(goes_on(world).await);
                // By now one that was left out has been let in again.
                sleep(20 * SECOND).await;
                assert!(goes_on(world).await);
            }
        })
    });
}

#[test]
fn and_if_only_one_set_of_machines_is_sound() {
    let cuts = [(0, 3), (0, 4), (0, 5), (1, 3), (1, 5), (2, 4), (2, 5), (3, 5), (4, 5)];
    assert_no_breaches(9_100_000_000, 40, |seed| {
        simulate(seed, Physics { until: 20_000, ..CLUSTER }, None, async |world| {
            let mut machines =
                running(world, &Settings { min_machines: 3, until: 20_000, ..settings(6) }).await;
            world.rng.borrow_mut().shuffle(&mut machines);
            let cuts = cuts.map(|(a, b): (usize, usize)| (machines[a].index, machines[b].index));
            world.cuts.borrow_mut().extend(cuts.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]));
            assert!(goes_on(world).await);
            sleep(30 * SECOND).await;
            assert!(goes_on(world).await);
        })
    });
}
