//! Machines that hold the others up, in a simulated cluster. Each test has neurons that are cheap to move, and dear ones.

use ranvier_model::Network;
use ranvier_plan::{Balancer, Carrier, Options};

use crate::fixtures::machines;
use crate::world::{World, learning_network, ordinary_network};

const LAGGARD: usize = 1;

/// The ways in which a machine can hold the others up, whatever its share of the neurons.
const FAULTS: [fn(&mut World); 3] = [
    |world| world.pauses[LAGGARD] = 0.75,
    |world| world.stalls_s[LAGGARD] = 3.0 * world.step_s(),
    |world| world.poor_links_s[LAGGARD] = 50.0 * world.step_s(),
];

fn heal(world: &mut World) {
    (world.pauses[LAGGARD], world.stalls_s[LAGGARD], world.poor_links_s[LAGGARD]) = (0.0, 0.0, 0.0);
    world.speeds[LAGGARD] = 1.0;
}

/// Tells a `story` of so many machines, once their plan has settled.
fn with_each_network(count: usize, story: impl Fn(&dyn Fn() -> World<'static>, f64)) {
    for (network, move_s) in [(ordinary_network(3, 8, 0), 0.4), (learning_network(2, 13, 0), 10.0)] {
        let network: &'static Network = Box::leak(network.into());
        let settled = || {
            let mut world = World::new(network, machines(count, 1, 8, 8), 100e-6);
            world.balancer = Balancer::new(network, Options::default(), Carrier::Tcp).until(world.until);
            world.change_members(&vec![None; count]);
            world.move_s = move_s;
            world.run(10.0);
            assert_eq!(world.machines_used().len(), count);
            world
        };
        story(&settled, move_s);
    }
}

/// Runs until the laggard has no neurons, and gives how long that took.
fn until_relieved(world: &mut World) -> f64 {
    let began_s = world.elapsed_s;
    while world.machines_used().contains(&LAGGARD) {
        assert!(world.elapsed_s < began_s + 1000.0, "{:.2?}", world.moves);
        world.window();
    }
    world.elapsed_s - began_s
}

#[test]
fn a_machine_that_pauses_stalls_or_is_late_hands_all_its_neurons_over() {
    with_each_network(8, |settled, move_s| {
        for (nth, fault) in FAULTS.into_iter().enumerate() {
            let mut world = settled();
            let (step_s, moves) = (world.step_s(), world.moves.len());
            fault(&mut world);
            let time_s = until_relieved(&mut world);
            // Stalls look like slowness, for which a smaller share is tried first if that is cheap.
            let most_moves = if nth == 1 && move_s < 1.0 { 2 } else { 1 };
            let figures = (time_s / move_s, world.step_s() / step_s, world.moves.len() - moves);
            assert!(
                figures.0 < 16.0 && figures.1 < 1.35 && figures.2 <= most_moves,
                "{nth}, {move_s}: {figures:?}"
            );
        }
    });
}

#[test]
fn a_spare_takes_the_place_of_such_a_machine_or_of_a_slow_one_and_nothing_else_moves() {
    with_each_network(8, |settled, move_s| {
        for (nth, fault) in FAULTS
            .into_iter()
            .chain([|world: &mut World| world.speeds[LAGGARD] = 0.4] as [fn(&mut World); 1])
            .enumerate()
        {
            let mut world = settled();
            let (step_s, before) = (world.step_s(), world.plan.clone());
            world.spares = 2;
            fault(&mut world);
            until_relieved(&mut world);
            let transfers = world.plan.transfers(world.network, &before, &Vec::from_iter((0..8).map(Some)));
            let ends = Vec::from_iter(transfers.iter().map(|it| (it.from, it.to)));
            assert_eq!((ends, world.spares), (vec![(Some(1), 8)], 1), "{nth}, {move_s}");
            assert!(world.step_s() < 1.05 * step_s);
        }
    });
}

#[test]
fn two_machines_that_pause_do_not_excuse_each_other() {
    with_each_network(8, |settled, _| {
        let mut world = settled();
        (world.pauses[LAGGARD], world.pauses[5]) = (0.4, 0.4);
        until_relieved(&mut world);
        assert_eq!(world.machines_used(), [0, 2, 3, 4, 6, 7]);
    });
}

#[test]
fn one_pause_moves_nothing_however_long_it_is() {
    with_each_network(8, |settled, _| {
        let mut world = settled();
        (world.spares, world.pauses[LAGGARD]) = (1, 0.999);
        world.window();
        heal(&mut world);
        world.run(60.0);
        assert_eq!(world.machines_used(), Vec::from_iter(0..8));
    });
}

#[test]
fn it_gets_no_neurons_while_it_still_pauses_under_any_leader_and_some_once_it_has_long_been_quiet() {
    with_each_network(4, |settled, move_s| {
        let mut world = settled();
        FAULTS[0](&mut world);
        until_relieved(&mut world);
        let is_left_out_for = |world: &mut World, time_s: f64| {
            (0..time_s as usize).all(|_| {
                world.window();
                !world.machines_used().contains(&LAGGARD)
            })
        };
        world.change_leader();
        assert!(is_left_out_for(&mut world, 500.0));
        heal(&mut world);
        assert!(is_left_out_for(&mut world, 20.0 + 4.0 * move_s));
        assert!(!is_left_out_for(&mut world, 2000.0), "{move_s}");
    });
}

#[test]
fn nor_does_one_that_pauses_and_has_lost_its_neurons_to_a_plan_for_fewer_machines() {
    let network = ordinary_network(3, 2, 0);
    let shrunk = |pausing: Option<usize>| {
        let mut world = World::new(&network, machines(8, 1, 8, 8), 100e-6);
        world.run(10.0);
        assert_eq!(world.machines_used().len(), 8);
        // The pauses are far too short to be a reason for a move.
        pausing.into_iter().for_each(|machine| world.pauses[machine] = 0.001);
        world.round_trip_s = 0.1;
        world.run(100.0);
        world
    };
    let grown = |mut world: World| {
        world.round_trip_s = 100e-6;
        world.run(1000.0);
        world.machines_used()
    };
    let sound = shrunk(None);
    let (few, many) = (sound.machines_used(), grown(sound));
    let returning = *many.iter().find(|it| !few.contains(it)).expect("a quick network takes more machines");
    let world = shrunk(Some(returning));
    assert!(!world.machines_used().contains(&returning));
    let used = grown(world);
    assert!(!used.contains(&returning) && used.len() > few.len(), "{returning} in {used:?}");
}

#[test]
fn one_whose_fault_shows_only_at_work_is_tried_ever_more_rarely() {
    with_each_network(8, |settled, move_s| {
        let mut world = settled();
        FAULTS[1](&mut world);
        until_relieved(&mut world);
        let (step_s, first, began_s) = (world.step_s(), world.step, world.elapsed_s);
        let moves = world.run(3000.0);
        let slowdown = (world.elapsed_s - began_s) / f64::from(world.step - first) / step_s;
        assert!((2..=20).contains(&moves) && slowdown < 1.1, "{move_s}: {moves} moves, {slowdown}");
    });
}

#[test]
fn it_keeps_its_neurons_if_the_others_lack_the_memory() {
    with_each_network(4, |settled, _| {
        let mut world = settled();
        world.least_machines = 4;
        FAULTS[0](&mut world);
        world.run(200.0);
        assert_eq!(world.machines_used().len(), 4);
    });
}

#[test]
fn a_machine_with_a_hot_spot_is_not_replaced() {
    with_each_network(8, |settled, _| {
        let mut world = settled();
        world.spares = 1;
        for area in [2, 5, 0, 7] {
            let populations = 0..world.network.populations.len();
            world.rates_hz = Some(populations.map(|it| if it / 2 == area { 40.0 } else { 4.0 }).collect());
            world.run(40.0);
        }
        assert!(world.plan.machines().iter().all(|it| it.probation_s == 0.0), "{:?}", world.plan.machines());
    });
}

/// As on a cloud, where the worst machine changes every 20 to 40 s.
#[test]
fn little_is_lost_by_chasing_a_fault_that_wanders() {
    with_each_network(16, |settled, move_s| {
        for spares in [0, 4] {
            let [fixed_s, chasing_s] = [f64::INFINITY, move_s].map(|move_s| {
                let mut world = settled();
                let (stall_s, first, began_s) = (0.7 * world.step_s(), world.step, world.elapsed_s);
                (world.move_s, world.spares) = (move_s, spares);
                for visit in 0..20 {
                    world.stalls_s.fill(0.0);
                    world.stalls_s[7 * visit % 16] = stall_s;
                    world.run([20.0, 40.0, 30.0][visit % 3]);
                }
                (world.elapsed_s - began_s) / f64::from(world.step - first)
            });
            println!("moves of {move_s} s, {spares} spares: {:.2}", chasing_s / fixed_s);
            assert!(chasing_s < 1.05 * fixed_s);
        }
    });
}

#[test]
fn machines_at_half_speed_are_replaced_in_one_move_even_if_they_are_the_most() {
    for (count, slow) in [(3, 2), (4, 3), (8, 6)] {
        with_each_network(count, |settled, move_s| {
            let mut world = settled();
            world.spares = slow;
            world.speeds[..slow].fill(0.5);
            let outcome = (world.run(if move_s < 1.0 { 6.0 } else { 30.0 }), world.machines_used());
            assert_eq!(outcome, (1, Vec::from_iter(slow..count + slow)), "{move_s}");
        });
    }
}

#[test]
fn machines_with_learnt_weights_that_have_lost_a_quarter_of_their_speed_are_replaced() {
    let network = learning_network(2, 13, 0);
    for (count, slow) in [(3, &[0][..]), (3, &[0, 1]), (4, &[0, 1, 3]), (28, &[4, 13, 22])] {
        let mut world = World::new(&network, machines(count, 1, 8, 8), 100e-6);
        (world.spares, world.move_s) = (slow.len(), 10.0);
        let step_s = world.step_s();
        slow.iter().for_each(|&machine| world.speeds[machine] = 0.75);
        world.run(45.0);
        let slowdown = world.step_s() / step_s;
        assert!(
            world.spares < slow.len() && slowdown < 1.1,
            "{slow:?} of {count}: {slowdown}, {:?}",
            world.machines_used()
        );
    }
}

/// A link carries only so much in a round trip, so learnt weights leave a machine slowly.
#[test]
fn a_machine_stays_if_its_weights_would_take_too_long_to_travel_for_what_is_left_of_the_run() {
    let network = learning_network(2, 13, 0);
    let moves = [300.0, 30_000.0].map(|left_s| {
        let mut world = World::new(&network, machines(8, 1, 8, 8), 3e-3);
        (world.spares, world.move_s, world.until) = (1, 10.0, (left_s / world.step_s()) as u32);
        world.pauses[LAGGARD] = 0.4;
        world.run(100.0)
    });
    assert_eq!(moves, [0, 1]);
}

#[test]
fn one_that_pauses_while_it_computes_alone_hands_over_to_a_spare() {
    with_each_network(1, |settled, _| {
        let mut world = settled();
        (world.spares, world.pauses[0]) = (1, 0.75);
        assert_eq!((world.run(40.0), world.machines_used()), (1, vec![1]));
    });
}

#[test]
fn spares_stay_out_of_a_calm_run_that_learns() {
    for (seed, areas, count) in [(1, 1, 2), (2, 3, 3), (3, 4, 4), (4, 6, 3), (5, 8, 8), (7, 20, 16)] {
        let network = learning_network(seed, areas, 4);
        let mut world = World::new(&network, machines(count, 1, 8, 8), 100e-6);
        (world.spares, world.move_s) = (4, 10.0);
        world.run(100.0);
        assert_eq!(world.spares, 4, "{areas} areas on {count} machines");
    }
}
