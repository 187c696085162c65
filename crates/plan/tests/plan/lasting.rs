//! Plans for neurons that are dear to move, and plans after a loss.

use ranvier_model::Network;
use ranvier_plan::{Balancer, Carrier, Machine, Options, Placement, Plan, Unlimited};

use crate::fixtures::{MemoryOf, machines, working};
use crate::world::{World, learning_network, ordinary_network};

/// The most neurons with plastic synapses that any rank has, over the mean.
fn unevenness(network: &Network, plan: &Plan) -> f64 {
    let counts = (0..plan.ranks()).map(|rank| {
        let owned = plan.owned(network, rank).into_iter();
        owned.filter(|it| network.population_of(it.start).is_multiple_of(2)).map(|it| it.len() as f64).sum()
    });
    counts.clone().fold(0.0, f64::max) * f64::from(plan.ranks()) / counts.sum::<f64>()
}

fn world(network: &Network, count: usize) -> World<'_> {
    let mut world = World::new(network, machines(count, 1, 8, 8), 0.5e-3);
    world.until = 100_000;
    world.balancer = Balancer::new(network, Options::default(), Carrier::Tcp).until(world.until);
    world.change_members(&vec![None; count]);
    world.move_s = 10.0;
    world
}

/// The busiest rank's work over the mean, each summed over the phases.
fn imbalance(world: &mut World) -> f64 {
    let (mut busiest_s, mut mean_s) = (0.0, 0.0);
    for phase in (0..5).rev() {
        world.step = 20_000 * phase;
        let busy_s = world.busy_s();
        busiest_s += busy_s.iter().copied().fold(0.0, f64::max);
        mean_s += busy_s.iter().sum::<f64>() / busy_s.len() as f64;
    }
    busiest_s / mean_s
}

/// With its place in the last plan.
type Member = (Machine, Option<usize>);

/// The survivors, and the new place of each old machine.
fn without(plan: &Plan, lost: usize) -> (Vec<Member>, Vec<Option<usize>>) {
    let all = 0..plan.machines().len();
    let members = all.clone().filter(|&it| it != lost).map(|it| (plan.machines()[it], Some(it)));
    (members.collect(), all.map(|it| (it != lost).then(|| it - usize::from(it > lost))).collect())
}

#[test]
fn a_network_that_learns_is_even_in_time_and_memory_wherever_its_hot_spot_is_and_never_moves() {
    for (seed, areas) in [(1, 6), (2, 13), (3, 20)] {
        let network = learning_network(seed, areas, 4);
        let mut world = world(&network, 32);
        let figures = (working(&world.plan), unevenness(&network, &world.plan), imbalance(&mut world));
        assert!(figures.0 == 32 && figures.1 < 1.35 && figures.2 < 1.4, "{figures:?} with {areas} areas");
        assert_eq!(world.run(f64::INFINITY), 0);
    }
}

#[test]
fn on_a_slow_network_only_a_few_machines_share_each_area() {
    for (seed, areas) in [(3, 20), (4, 16)] {
        let network = learning_network(seed, areas, 4);
        let mut tied = world(&network, 32);
        let mut pooled = world(&network, 32);
        (tied.round_trip_s, pooled.round_trip_s) = (40e-3, 40e-3);
        pooled.change_members(&[None; 32]);
        let width = |world: &World| world.homes().iter().map(|homes| homes.len() as f64).sum::<f64>();
        let [tied_s, pooled_s] = [&mut tied, &mut pooled].map(|world| {
            let step_s = |phase: u32| {
                world.step = 20_000 * phase;
                world.step_s()
            };
            (0..5).map(step_s).sum::<f64>()
        });
        let figures = (width(&pooled) / width(&tied), unevenness(&network, &pooled.plan), pooled_s / tied_s);
        assert!(figures.0 < 0.6 && figures.1 < 1.35 && figures.2 < 1.1, "{figures:?} with {areas} areas");
    }
}

#[test]
fn it_does_not_move_for_stolen_time_that_wanders_among_the_machines() {
    let network = learning_network(2, 13, 4);
    let mut world = world(&network, 32);
    (world.round_trip_s, world.move_s) = (3e-3, 7.0);
    world.change_members(&[None; 32]);
    while world.step < world.until {
        world.speeds = (0..32).map(|_| 1.0 - 0.6 * world.rng.f64().powi(3)).collect();
        world.run(20.0);
    }
    assert_eq!(world.moves, []);
}

#[test]
fn machines_that_keep_stalling_give_up_their_neurons_and_inherit_none() {
    let network = learning_network(2, 13, 4);
    let mut world = world(&network, 32);
    (world.round_trip_s, world.move_s, world.until) = (3e-3, 7.0, 4_000_000);
    world.change_members(&[None; 32]);
    let (stall_s, quick) =
        (1.5 * world.busy_s()[0], Vec::from_iter((0..32).filter(|it| ![15, 28].contains(it))));
    (world.stalls_s[15], world.stalls_s[28]) = (stall_s, stall_s);
    assert_eq!((world.run(25.0), world.machines_used()), (1, quick));
    assert!(world.moves[0].1 < 0.1, "{:?}", world.moves);
    let next =
        world.balancer.plan_after_loss(&without(&world.plan, 31).0, &world.plan, 10_000, 90_000, &Unlimited);
    assert_eq!(working(&next.unwrap()), 29);
}

/// On 32 virtual machines the slowest computed for half of the time, and each move cost over a minute.
#[test]
fn nor_for_machines_that_stay_slow_while_all_of_them_mostly_wait() {
    let network = learning_network(2, 13, 4);
    let mut world = world(&network, 32);
    (world.move_s, world.until, world.round) = (3.0, 30_000, |_| 100.0);
    [3, 12, 20, 29].into_iter().for_each(|machine| world.speeds[machine] = 0.35);
    assert!(world.busy_s()[3] < 0.7 * world.step_s());
    assert_eq!(world.run(150.0), 0);
}

#[test]
fn a_newcomer_gets_a_share_and_little_else_moves() {
    let network = learning_network(2, 13, 4);
    for count in [4, 8] {
        let mut world = world(&network, count);
        world.until = 2_000_000;
        world.run(10.0);
        let moved = world.change_members(&Vec::from_iter((0..count).map(Some).chain([None])));
        assert!(working(&world.plan) == count + 1 && moved < 1.5 / count as f64, "{moved} on {count}");
    }
}

#[test]
fn a_loss_costs_more_the_longer_ago_the_last_commit_was_and_less_among_more_machines() {
    let network = learning_network(2, 13, 4);
    let loss_s = |count, behind| world(&network, count).plan.loss_s(&network, 50_000..100_000, behind, 1.0);
    assert!(loss_s(16, 1000) < loss_s(4, 1000) && loss_s(4, 1000) < loss_s(4, 40_000));
    assert_eq!(loss_s(1, 1000), None);
}

/// The plans of a run through step `until` on 4 machines, of which the last is lost `behind` steps after a commit, while 12 more
/// stand by: before the loss, in the recovery, and any after that.
fn plans_with_idle_machines(network: &Network, behind: u32, until: u32) -> (Plan, Plan, Option<Plan>) {
    let balancer = Balancer::new(network, Options::default(), Carrier::Tcp).until(until);
    let members = Vec::from_iter(machines(4, 1, 8, 8).into_iter().map(|it| (it, None)));
    let mut before = balancer.plan_for(&members, None, Some(3e-3), &Unlimited);
    (0..12).for_each(|_| before.add_idle_machine(members[0].0));
    let left = until - behind;
    let dealt = balancer.plan_after_loss(&without(&before, 3).0, &before, behind, left, &Unlimited).unwrap();
    let next = balancer.plan_after_recovery(&dealt, left, &Unlimited);
    (before, dealt, next)
}

#[test]
fn idle_machines_replay_side_by_side_and_keep_their_neurons_if_the_end_is_near() {
    let (before, dealt, next) = plans_with_idle_machines(&learning_network(2, 13, 4), 99_000, 100_000);
    assert_eq!((working(&before), next), (4, None));
    assert!(working(&dealt) >= 3 + 8, "{}", working(&dealt));
}

#[test]
fn heirs_that_have_to_keep_their_neurons_are_chosen_for_the_rest_of_the_run() {
    let (network, behind, until) = (learning_network(2, 13, 4), 990_000, 3_000_000);
    let (before, for_the_replay, next) = plans_with_idle_machines(&network, behind, until);
    let balancer = Balancer::new(&network, Options::default(), Carrier::Tcp).until(until).replanning(false);
    let for_good = balancer
        .plan_after_loss(&without(&before, 3).0, &before, behind, until - behind, &Unlimited)
        .unwrap();
    let stepping_s = |plan: &Plan| plan.times(&network, until, 1.0).stepping_s;
    assert!(next.is_some() && stepping_s(&for_good) < stepping_s(&for_the_replay));
    assert!(stepping_s(&for_good) < 1.03 * stepping_s(&before));
}

#[test]
fn a_long_run_is_no_slower_after_a_recovery_and_a_loss_costs_it_no_more_than_a_short_one() {
    let network = learning_network(2, 13, 4);
    for until in [1_000_000, 10_000_000] {
        let (before, dealt, next) = plans_with_idle_machines(&network, 99_000, until);
        assert!(working(&dealt) >= 3 + 8, "{}", working(&dealt));
        let [before_s, after_s] = [&before, next.as_ref().unwrap_or(&dealt)]
            .map(|plan| plan.times(&network, until, 1.0).stepping_s);
        assert!(after_s < 1.03 * before_s, "{after_s} s for {before_s} s");
    }
}

#[test]
fn it_stays_even_after_losses() {
    let network = learning_network(2, 13, 4);
    let mut world = world(&network, 16);
    for lost in [3, 11] {
        let (members, _) = without(&world.plan, lost);
        world.plan =
            world.balancer.plan_after_loss(&members, &world.plan, 10_000, 90_000, &Unlimited).unwrap();
        let imbalance = imbalance(&mut world);
        assert!(imbalance < 1.3, "{imbalance}");
    }
}

#[test]
fn it_does_move_away_from_a_slow_machine_if_the_rest_of_the_run_repays_that() {
    let network = learning_network(2, 13, 4);
    let mut world = world(&network, 4);
    (world.speeds[1], world.move_s) = (0.5, 3.0);
    assert!(world.run(30.0) >= 1);
    let imbalance = imbalance(&mut world);
    assert!(imbalance < 1.25, "{imbalance}");
}

#[test]
fn machines_that_come_after_losses_restore_the_plan_from_before() {
    let network = learning_network(2, 13, 4);
    let world = world(&network, 8);
    let mut plans = vec![world.plan.clone()];
    for lost in [7, 6] {
        let last = plans.last().unwrap();
        plans.push(
            world.balancer.plan_after_loss(&without(last, lost).0, last, 10_000, 90_000, &Unlimited).unwrap(),
        );
    }
    let mut plan = plans.pop().unwrap();
    while let Some(earlier) = plans.pop() {
        let mut members = without(&plan, usize::MAX).0;
        members.push((members[0].0, None));
        plan = world.balancer.plan_for(&members, Some(&plan), None, &Unlimited);
        assert!((0..plan.ranks()).all(|rank| plan.owned(&network, rank) == earlier.owned(&network, rank)));
    }
}

#[test]
fn after_a_loss_only_the_lost_neurons_move() {
    let networks = [ordinary_network(1, 1, 0), ordinary_network(4, 20, 0), learning_network(5, 9, 4)];
    let placements = [Placement::Auto, Placement::Area, Placement::Interleaved];
    for (network, placement) in networks.iter().flat_map(|it| placements.map(|placement| (it, placement))) {
        let balancer = Balancer::new(network, Options { placement, ..Options::default() }, Carrier::Tcp);
        let members = Vec::from_iter(machines(5, 2, 4, 8).into_iter().map(|it| (it, None)));
        let mut plan = balancer.plan_for(&members, None, None, &Unlimited);
        for (lost, has_spare, behind) in
            [(2, false, 50_000), (0, true, 0), (3, false, 10), (0, false, 900), (1, false, 1)]
        {
            let (mut members, places) = without(&plan, lost);
            members.extend(has_spare.then_some((members[0].0, None)));
            assert_eq!(balancer.plan_after_loss(&members, &plan, behind, 1000, &MemoryOf(9)), None);
            let next = balancer.plan_after_loss(&members, &plan, behind, behind % 7, &Unlimited).unwrap();
            assert!(next.transfers(network, &plan, &places).iter().all(|it| it.from.is_none()));
            let owned = (0..next.ranks()).flat_map(|rank| next.owned(network, rank));
            assert_eq!(owned.map(|it| it.len()).sum::<usize>(), network.neuron_count() as usize);
            plan = next;
        }
    }
}
