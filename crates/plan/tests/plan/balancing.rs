//! The balancer in a closed loop with a simulated cluster. Times are the simulated cluster's.

use std::collections::BTreeSet;

use ranvier_model::Network;
use ranvier_plan::{Costs, Machine, Options, Placement, Plan};

use crate::fixtures::{example, machines, wired};
use crate::world::{World, ordinary_network};

const QUICK_S: f64 = 50e-6;
const SLOW_S: f64 = 1e-3;

fn hot_area(area: usize) -> Option<Vec<f64>> {
    Some((0..64).map(|population| if population / 2 == area { 40.0 } else { 2.0 }).collect())
}

/// The lab's model on a quick network, after its plan has settled.
fn lab(network: &Network, machines: Vec<Machine>) -> World<'_> {
    let mut world = World::new(network, machines, QUICK_S);
    world.rates_hz = hot_area(7);
    world.run(20.0);
    world
}

/// The busiest rank's time over the mean of those that work.
fn imbalance(world: &World) -> f64 {
    let working_s: Vec<f64> = world.busy_s().into_iter().filter(|&busy_s| busy_s > 0.0).collect();
    working_s.iter().copied().fold(0.0, f64::max) * working_s.len() as f64 / working_s.iter().sum::<f64>()
}

/// The shortest step of any plain cut over the first so many machines.
fn best_step_s(world: &World) -> f64 {
    let step_s = |count: usize| {
        let mut other = World::new(world.network, world.machines[..count].to_vec(), world.round_trip_s);
        let options = Options { placement: Placement::Area, ..Options::default() };
        other.plan = Plan::new(world.network, &other.machines, &Costs::estimate(world.network), &options);
        (other.round, other.rates_hz) = (world.round, world.rates_hz.clone());
        other.step_s()
    };
    (1..=world.machines.len()).map(step_s).fold(f64::INFINITY, f64::min)
}

/// The step under a plan that was told the true rates.
fn told_step_s(world: &World) -> f64 {
    let mut told = World::new(world.network, world.machines.clone(), world.round_trip_s);
    let costs = Costs::at_rates(world.rates_hz.clone().unwrap());
    told.plan = Plan::new(world.network, &told.machines, &costs, &Options::default());
    told.rates_hz.clone_from(&world.rates_hz);
    told.step_s()
}

/// The share of the neurons that travelled in the last change of plan.
fn last_moved(world: &World) -> f64 {
    world.moves.last().unwrap().1
}

#[test]
fn follows_a_hot_spot_that_nothing_announces_within_seconds() {
    let network = example("halvard-medium");
    for machines in [machines(1, 32, 1, 32), machines(8, 4, 1, 4)] {
        let mut world = lab(&network, machines);
        for area in [20, 3, 30, 7] {
            world.rates_hz = hot_area(area);
            assert!(imbalance(&world) > 2.0);
            assert_eq!(world.run(3.0), 1);
            assert!(imbalance(&world) < 1.3, "{}", imbalance(&world));
            assert!(world.step_s() < 1.1 * told_step_s(&world));
            assert!(last_moved(&world) < 0.35, "{:.2?}", world.moves);
            assert!(world.run(30.0) <= 1 && imbalance(&world) < 1.2, "{}", imbalance(&world));
        }
    }
}

#[test]
fn follows_a_hot_patch_inside_a_population() {
    let network = wired("iaf_psc_exp", &[2_000_000], &[(0, 0, 1000, 10)]);
    for machines in [machines(1, 16, 1, 16), machines(16, 1, 8, 8)] {
        let mut world = World::new(&network, machines, QUICK_S);
        (world.rates_hz, world.hot_patch) = (Some(vec![5.0]), (300_000..500_000, 12.0));
        assert!(imbalance(&world) > 3.0);
        world.run(20.0);
        assert!(
            world.run(60.0) <= 2 && imbalance(&world) < 1.25,
            "{} {:.2?}",
            imbalance(&world),
            world.moves
        );
    }
}

#[test]
fn is_ready_for_an_announced_hot_spot_and_clears_its_machines() {
    let network = ordinary_network(11, 50, 4);
    let mut world = World::new(&network, machines(32, 1, 8, 8), SLOW_S / 2.0);
    world.until = 100_000;
    world.run(f64::INFINITY);
    let on_time = world.moves.iter().filter(|(step, _)| step % 20_000 == 0).count();
    assert!(on_time >= 3, "{:?}", world.moves);
    let homes = world.homes();
    let widest = (0..50).max_by_key(|&area| homes[2 * area].len()).unwrap();
    assert!((2..=8).contains(&homes[2 * widest].len()), "{homes:?}");
    let split: BTreeSet<_> = (0..50).filter(|&area| homes[2 * area].len() > 1).collect();
    assert!(split.len() <= 10, "{split:?}");
}

#[test]
fn pays_on_ordinary_networks_whatever_a_move_costs() {
    for (move_s, round_trip_s, least_gain) in [(0.4, QUICK_S, 1.2), (0.4, SLOW_S, 1.1), (4.0, SLOW_S, 1.0)] {
        let gains = (1..=12).map(|seed| {
            let network =
                ordinary_network(seed, [1, 3, 8, 20, 50, 20][seed as usize % 6], 4 * (seed as usize % 2));
            let [fixed_s, balanced_s] = [f64::INFINITY, move_s].map(|move_s| {
                let mut world =
                    World::new(&network, machines(32, 1, 8, 8), round_trip_s).with_uneven_speeds();
                (world.move_s, world.until) = (move_s, 100_000);
                world.run(f64::INFINITY);
                world.elapsed_s
            });
            fixed_s / balanced_s
        });
        let gains: Vec<f64> = gains.collect();
        let mean = gains.iter().product::<f64>().powf(1.0 / 12.0);
        println!("moves of {move_s} s, round trips of {round_trip_s} s: {mean:.2}, {gains:.2?}");
        assert!(mean > least_gain && gains.iter().all(|&gain| gain > 0.9));
    }
}

#[test]
fn a_steady_run_on_noisy_and_uneven_machines_settles() {
    let (lab, plain, areas) =
        (example("halvard-medium"), ordinary_network(1, 1, 0), ordinary_network(2, 20, 0));
    let cases = [
        (&lab, machines(1, 16, 1, 16), QUICK_S),
        (&lab, machines(6, 1, 8, 8), SLOW_S),
        (&lab, machines(8, 1, 8, 8), 2.0 * SLOW_S),
        (&lab, machines(8, 4, 1, 4), QUICK_S),
        (&plain, machines(32, 1, 8, 8), SLOW_S),
        (&areas, machines(32, 1, 8, 8), SLOW_S),
    ];
    for (network, machines, round_trip_s) in cases {
        let mut world = World::new(network, machines, round_trip_s).with_uneven_speeds();
        (world.scatter, world.spells, world.move_s) = (0.2, 0.25, 0.05);
        let (early, middle, late) = (world.run(30.0), world.run(150.0), world.run(150.0));
        assert!(early <= 5 && middle + late <= 7 && late <= 2, "{early}, {middle} and {late} new plans");
    }
}

#[test]
fn noise_alone_rarely_changes_the_plan_of_equal_machines() {
    let network = example("halvard-medium");
    for (machines, most) in
        [(machines(6, 1, 8, 8), 0), (machines(1, 16, 1, 16), 1), (machines(8, 4, 1, 4), 3)]
    {
        let mut world = World::new(&network, machines, QUICK_S);
        (world.scatter, world.move_s) = (0.25, 1.0);
        assert!(world.run(200.0) <= most, "{:.2?}", world.moves);
    }
}

#[test]
fn relieves_a_slow_machine_under_any_leader_and_loads_it_again() {
    let network = example("halvard-medium");
    let mut world = lab(&network, machines(8, 4, 1, 4));
    let healthy_s = world.step_s();
    world.speeds[2] = 0.4;
    assert_eq!(world.run(5.0), 1);
    assert!(world.step_s() <= 1.2 * healthy_s, "{}", world.step_s() / healthy_s);
    // The machine had about an eighth of the neurons.
    assert!(last_moved(&world) < 0.125, "{:.2?}", world.moves);
    assert!(world.run(23.0) <= 1);
    assert!(world.change_leader() < 0.1 && world.step_s() <= 1.2 * healthy_s);
    assert!(world.run(30.0) <= 1);

    world.speeds[2] = 1.0;
    world.run(60.0);
    assert!(world.step_s() < 1.08 * healthy_s, "{}", world.step_s() / healthy_s);
}

/// The ideal is 87.5%, and doing without that machine gives 75%.
#[test]
fn a_run_keeps_most_of_its_speed_if_one_of_four_machines_has_half_its_own() {
    let kept = [(1, 1), (2, 3), (3, 8), (4, 8), (5, 20), (6, 50), (8, 20)].map(|(seed, areas)| {
        let network = ordinary_network(seed, areas, 0);
        let mut world = World::new(&network, machines(4, 1, 8, 8), 100e-6);
        world.run(10.0);
        let healthy_s = world.step_s();
        world.speeds[1] = 0.5;
        world.run(30.0);
        healthy_s / world.step_s()
    });
    assert!(kept.iter().all(|&it| it > 0.78) && kept.iter().sum::<f64>() > 0.83 * 7.0, "{kept:.3?}");
}

#[test]
fn does_without_one_of_four_machines_if_another_program_has_half_of_each_of_its_cores() {
    let network = ordinary_network(1, 1, 0);
    let mut world = World::new(&network, machines(4, 1, 8, 8), 100e-6);
    world.run(10.0);
    (world.speeds[1], world.crowded) = (0.4, Some(1));
    assert_eq!((world.run(5.0), world.machines_used()), (1, vec![0, 2, 3]));
    (world.speeds[1], world.crowded) = (1.0, None);
    world.run(220.0);
    assert_eq!(world.machines_used().len(), 4);
}

#[test]
fn goes_back_from_moves_that_do_harm_for_no_known_reason() {
    let network = ordinary_network(2, 50, 0);
    let mut world = World::new(&network, machines(32, 1, 8, 8), SLOW_S).with_uneven_speeds();
    world.only_good_plan = Some((world.plan.clone(), 2.0));
    let step_s = world.step_s();
    let moves = world.run(120.0);
    let mean_s = world.elapsed_s / f64::from(world.step);
    assert!(moves >= 2 && mean_s < 1.2 * step_s, "{} {:.2?}", mean_s / step_s, world.moves);
}

#[test]
fn sits_out_a_pause() {
    let network = example("halvard-medium");
    let mut world = lab(&network, machines(8, 4, 1, 4));
    world.run(20.0);
    let (step_s, moves) = (world.step_s(), world.moves.len());
    for machine in 0..8 {
        world.speeds[machine] = 0.02;
        world.window();
        world.speeds[machine] = 1.0;
        for _ in 0..6 {
            world.window();
            assert!(world.step_s() < 1.1 * step_s, "{}", world.step_s() / step_s);
        }
    }
    assert!(world.moves.len() - moves <= 1, "{:.2?}", world.moves);
}

#[test]
fn loses_little_by_chasing_a_hot_spot_that_jumps_to_and_fro() {
    let network = example("halvard-medium");
    for (move_s, dwell) in [(0.4, 300), (0.4, 3000), (4.0, 300), (4.0, 3000)] {
        let [fixed_s, chasing_s] = [f64::INFINITY, move_s].map(|move_s| {
            let mut world = lab(&network, machines(1, 32, 1, 32));
            world.move_s = move_s;
            let (began_s, first, moves) = (world.elapsed_s, world.step, world.moves.len());
            for jump in 0..20 {
                world.rates_hz = hot_area([20, 7][jump % 2]);
                let end = world.step + dwell;
                while world.step < end {
                    world.window();
                }
            }
            assert!(world.moves.len() - moves <= 10, "{:.2?}", world.moves);
            (world.elapsed_s - began_s) / f64::from(world.step - first)
        });
        assert!(chasing_s < 1.1 * fixed_s, "{chasing_s} s against {fixed_s} s");
    }
}

#[test]
fn loses_little_by_chasing_a_program_that_comes_and_goes() {
    let network = example("halvard-medium");
    for move_s in [0.4, 4.0] {
        let [fixed_s, chasing_s] = [f64::INFINITY, move_s].map(|move_s| {
            let mut world = lab(&network, machines(8, 4, 1, 4));
            world.move_s = move_s;
            let (began_s, first) = (world.elapsed_s, world.step);
            for visit in 0..40 {
                for speed in [0.45, 1.0, 1.0] {
                    world.speeds[visit % 8] = speed;
                    world.window();
                }
            }
            (world.elapsed_s - began_s) / f64::from(world.step - first)
        });
        assert!(chasing_s < 1.1 * fixed_s, "{chasing_s} s against {fixed_s} s");
    }
}

#[test]
fn keeps_a_poor_plan_if_a_move_would_not_be_repaid() {
    let network = example("halvard-medium");
    for (move_s, steps_left) in [(10_000.0, 1_000_000), (20.0, 3000)] {
        let mut world = lab(&network, machines(1, 32, 1, 32));
        (world.move_s, world.until, world.rates_hz) = (move_s, world.step + steps_left, hot_area(20));
        assert_eq!(world.run(100.0), 0);
    }
}

#[test]
fn finds_by_trying_how_many_machines_help() {
    let network = ordinary_network(4, 1, 0);
    let rounds: [fn(f64) -> f64; 3] = [|_| 0.1, |machines| 0.4 * machines.sqrt(), |machines| 0.5 * machines];
    let widths = rounds.map(|round| {
        let mut world = World::new(&network, machines(32, 1, 8, 8), 3e-3);
        world.round = round;
        world.run(30.0);
        let steps_s = (0..30).map(|_| {
            world.window();
            world.step_s()
        });
        let mean_s = steps_s.sum::<f64>() / 30.0;
        assert!(mean_s < 1.15 * best_step_s(&world), "{mean_s} s on {:?}", world.machines_used());
        world.machines_used().len()
    });
    assert!(widths[0] == 32 && widths[2] < 8, "{widths:?}");
}

#[test]
fn a_change_of_members_does_not_undo_what_trying_found() {
    let network = wired("iaf_psc_exp", &[300_000], &[(0, 0, 2000, 10)]);
    let mut world = World::new(&network, machines(8, 1, 2, 2), 2e-3);
    (world.rates_hz, world.round) = (Some(vec![3.0]), |machines| 0.8 * machines);
    world.run(30.0);
    let (used, step_s) = (world.machines_used().len(), world.step_s());
    assert!(used <= 3 && step_s < 1.1 * best_step_s(&world));

    let spare = (0..8).find(|machine| !world.machines_used().contains(machine)).unwrap();
    let returned: Vec<_> = (0..8).map(|machine| (machine != spare).then_some(machine)).collect();
    assert!(world.change_members(&returned) + world.change_leader() < 0.05);
    assert_eq!(world.machines_used().len(), used);
    let worker = world.machines_used()[0];
    world.change_members(&Vec::from_iter((0..8).filter(|&machine| machine != worker).map(Some)));
    assert!(world.machines_used().len() == used && world.step_s() < 1.1 * step_s);
}

#[test]
fn after_a_loss_or_a_join_few_more_neurons_move_than_must() {
    for (areas, round_trip_s) in [(1, QUICK_S), (20, QUICK_S), (50, SLOW_S), (8, SLOW_S)] {
        let network = ordinary_network(5, areas, 0);
        let mut world = World::new(&network, machines(32, 1, 8, 8), round_trip_s);
        world.run(30.0);
        let (step_s, victim) = (world.step_s(), world.machines_used()[5]);
        let lost: usize = world.plan.owned(&network, victim as u32).iter().map(|neurons| neurons.len()).sum();
        let moved =
            world.change_members(&Vec::from_iter((0..32).filter(|&machine| machine != victim).map(Some)));
        let slowdown = world.step_s() / step_s;
        let joined = world.change_members(&Vec::from_iter((0..31).map(Some).chain([None])));
        println!(
            "{areas} areas: lost {:.3}, moved {moved:.3}, {slowdown:.2} as slow, then moved {joined:.3}",
            lost as f64 / 6e6
        );
        // More may move only where that makes the run quicker than it was.
        let allowance = if slowdown < 0.95 { 1.1 - slowdown } else { 0.02 };
        assert!(moved < lost as f64 / 6e6 + allowance && joined < 0.05 && slowdown < 1.1);
    }
}

#[test]
fn a_machine_that_comes_back_gets_its_share_again() {
    let (plain, areas) =
        (wired("iaf_psc_exp", &[2_000_000], &[(0, 0, 3000, 10)]), ordinary_network(3, 20, 0));
    for (network, count) in [(&plain, 4), (&plain, 16), (&areas, 4), (&areas, 8)] {
        let mut world = World::new(network, machines(count, 1, 8, 8), QUICK_S);
        world.rates_hz = Some(vec![10.0; network.populations.len()]);
        world.run(20.0);
        let step_s = world.step_s();
        world.change_members(&Vec::from_iter((1..count).map(Some)));
        world.run(10.0);
        world.change_members(&Vec::from_iter((0..count - 1).map(Some).chain([None])));
        assert_eq!(world.machines_used().len(), count);
        world.run(30.0);
        assert!(world.step_s() < 1.1 * step_s, "{} on {count}", world.step_s() / step_s);
    }
}

#[test]
fn drops_a_machine_with_a_poor_link_within_seconds_and_tries_it_again_later() {
    let network = example("halvard-medium");
    let mut world = lab(&network, machines(6, 1, 8, 8));
    assert_eq!(world.machines_used().len(), 6);
    world.poor_links_s[4] = 40e-3;
    assert_eq!((world.run(3.0), world.machines_used()), (1, vec![0, 1, 2, 3, 5]));
    world.change_leader();
    world.run(50.0);
    assert_eq!(world.machines_used(), [0, 1, 2, 3, 5]);
    world.poor_links_s[4] = 0.0;
    world.run(200.0);
    assert_eq!(world.machines_used().len(), 6);
}

#[test]
fn retreats_while_the_network_is_slow_but_only_as_far_as_memory_allows() {
    let network = wired("iaf_psc_exp", &[200_000], &[(0, 0, 5000, 1)]);
    for least_machines in [1, 2] {
        let mut world = World::new(&network, machines(4, 1, 2, 2), 300e-6);
        (world.rates_hz, world.least_machines) = (Some(vec![3.0]), least_machines);
        world.run(10.0);
        assert_eq!(world.machines_used().len(), 4);
        world.round_trip_s = 12e-3;
        world.run(20.0);
        assert_eq!(world.machines_used().len(), least_machines);

        // It looks again ever more rarely, and stays once the network has recovered.
        assert!(world.run(1000.0) <= 20);
        world.round_trip_s = 300e-6;
        world.run(1000.0);
        assert_eq!(world.machines_used().len(), 4);
    }
}
#[test]
fn sits_out_a_burst_that_lasts_one_window() {
    let network = example("halvard-medium");
    let mut world = lab(&network, machines(8, 4, 1, 4));
    world.run(20.0);
    let moves = world.moves.len();
    for area in 10..18 {
        let mut rates_hz = hot_area(7).unwrap();
        rates_hz[2 * area..2 * area + 2].fill(40.0);
        world.rates_hz = Some(rates_hz);
        world.window();
        world.rates_hz = hot_area(7);
        world.run(5.0);
    }
    assert_eq!(world.moves.len(), moves, "{:.2?}", world.moves);
}

#[test]
fn relieves_a_slow_machine_while_the_rates_swing() {
    let network = ordinary_network(3, 20, 0);
    let mut world = World::new(&network, machines(6, 1, 8, 8), QUICK_S);
    world.speeds[2] = 0.4;
    let mut run = |windows| {
        for _ in 0..windows {
            let rates_hz = (0..20).flat_map(|_| [3.0 * world.noise(0.6); 2]).collect();
            world.rates_hz = Some(rates_hz);
            world.window();
        }
        world.rates_hz = Some(vec![3.0; 40]);
        (imbalance(&world), world.moves.len())
    };
    let (before, (after, _), (_, moves)) = (run(0).0, run(10), run(100));
    assert!(before > 1.8 && after < 1.3 && moves <= 4, "{before}, then {after}, and {moves} moves");
}

#[test]
fn does_without_one_of_many_machines_that_stays_slow_however_little_it_gets() {
    let network = ordinary_network(2, 50, 0);
    let mut world = World::new(&network, machines(32, 1, 8, 8), QUICK_S);
    world.run(20.0);
    let healthy_s = world.step_s();
    world.stalls_s[14] = 1.2 * healthy_s;
    assert!(world.run(15.0) <= 2 && !world.machines_used().contains(&14), "{:.2?}", world.moves);
    assert!(world.step_s() < 1.15 * healthy_s, "{}", world.step_s() / healthy_s);
}

#[test]
fn does_without_one_of_four_machines_that_is_slow_and_stalls_without_a_rival_for_its_cores() {
    let network = ordinary_network(1, 1, 0);
    let mut world = World::new(&network, machines(4, 1, 8, 8), 100e-6);
    world.run(10.0);
    (world.speeds[1], world.stalls_s[1]) = (0.4, world.step_s());
    // A smaller share is tried first, and does not shorten its stalls.
    assert_eq!((world.run(10.0), world.machines_used()), (2, vec![0, 2, 3]));
    (world.speeds[1], world.stalls_s[1]) = (1.0, 0.0);
    world.run(220.0);
    assert_eq!(world.machines_used().len(), 4);
}

/// A known issue: the machine first gets a smaller share, which does not shorten its stalls.
#[test]
#[should_panic(expected = "too late")]
fn does_without_a_stalling_machine_after_one_move_and_within_5_s() {
    let network = ordinary_network(1, 1, 0);
    let mut world = World::new(&network, machines(4, 1, 8, 8), 100e-6);
    world.run(10.0);
    (world.speeds[1], world.stalls_s[1]) = (0.4, world.step_s());
    assert_eq!((world.run(5.0), world.machines_used()), (1, vec![0, 2, 3]), "too late");
}
