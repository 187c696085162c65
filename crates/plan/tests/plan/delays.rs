//! Plans for machines whose delays have been measured.

use std::time::Duration;

use fastrand::Rng;
use ranvier_model::Network;
use ranvier_plan::{
    Balancer, Carrier, DelayHistogram, Delays, ExchangeMode, Machine, Memory, Options, Placement, Plan,
    Unlimited,
};
use serde_json::json;

use crate::fixtures::{MemoryOf, example, machines, wired, working};
use crate::world::{World, learning_network};

const STEPS: u32 = 100_000;

/// What pings to four peers would find, if a message takes 1 ms and each machine holds this share of them up for about 20 more.
fn measured(late_shares: &[f64]) -> Vec<Option<Delays>> {
    let (count, mut rng) = (late_shares.len(), Rng::with_seed(1));
    let ends = (0..count).flat_map(|from| [1, 2, 3, 6].map(|away| [from, (from + away) % count]));
    let links = ends.filter(|[from, to]| from != to).map(|ends| {
        let mut histogram = DelayHistogram::default();
        for _ in 0..500 {
            let stalls_s =
                ends.map(|end| if rng.f64() < late_shares[end] { -0.02 * rng.f64().ln() } else { 0.0 });
            histogram.add(Duration::from_secs_f64(1e-3 + stalls_s[0].max(stalls_s[1])));
        }
        (ends, histogram)
    });
    Delays::of_machines(count, &Vec::from_iter(links))
}

/// Machines of 8 cores, of which every fourth holds up this share of its messages, and the others a hundredth of that.
fn members(count: usize, late_share: f64) -> Vec<(Machine, Option<usize>)> {
    let shares =
        Vec::from_iter((0..count).map(|it| if it % 4 == 1 { late_share } else { late_share / 100.0 }));
    let machine = machines(1, 1, 8, 8)[0];
    measured(&shares).into_iter().map(|delays| (Machine { delays, ..machine }, None)).collect()
}

fn plan(network: &Network, members: &[(Machine, Option<usize>)], memory: &dyn Memory) -> Plan {
    Balancer::new(network, Options::default(), Carrier::Tcp).until(STEPS).plan_for(
        members,
        None,
        Some(1e-3),
        memory,
    )
}

fn survivors(plan: &Plan, lost: usize) -> Vec<(Machine, Option<usize>)> {
    let members = plan.machines().iter().enumerate().filter(|&(place, _)| place != lost);
    members.map(|(place, &machine)| (machine, Some(place))).collect()
}

fn late_workers(plan: &Plan) -> usize {
    plan.working_machines().into_iter().skip(1).step_by(4).filter(|&works| works).count()
}

#[test]
fn a_late_machine_is_told_from_its_peers_and_one_without_links_has_no_delays() {
    let delays = measured(&[0.01, 0.01, 0.3, 0.01, 0.01, 0.01, 0.01, 0.01]);
    let lateness_s = Vec::from_iter(delays.iter().map(|it| it.unwrap().lateness_s()));
    assert!((0..8).all(|it| it == 2 || lateness_s[2] > 3.0 * lateness_s[it]), "{lateness_s:?}");
    assert!(delays.iter().flatten().all(|it| it.0.is_sorted() && it.exceeded_by_s(0.9) > 0.9e-3));

    let mut histogram = DelayHistogram::default();
    [Duration::ZERO, Duration::MAX].into_iter().for_each(|delay| histogram.add(delay));
    let delays = Delays::of_machines(4, &[([0, 2], histogram), ([2, 3], DelayHistogram::default())]);
    assert_eq!(Vec::from_iter(delays.iter().map(Option::is_some)), [true, false, true, false]);
}

#[test]
fn the_late_machines_stand_by_whether_neurons_are_dear_to_move_or_not() {
    // The last has too little work for all machines on any network, so there the choice of their number adds no gain.
    let dear = [learning_network(2, 13, 4), learning_network(1, 6, 4)].map(|it| (it, 1.2));
    for (network, least_gain) in dear.into_iter().chain([(example("halvard-medium"), 1.0)]) {
        let plan = plan(&network, &members(32, 0.3), &Unlimited);
        let figures = (late_workers(&plan), working(&plan), plan.gain_over_all_machines());
        assert!(figures.0 == 0 && figures.1 >= 8 && figures.2 >= Some(least_gain), "{figures:?}");
    }
}

#[test]
fn the_more_work_and_the_fewer_late_messages_the_more_machines_work() {
    let [small, large] = ["halvard-small", "halvard-full"].map(example);
    let used = |network, late_share| working(&plan(network, &members(16, late_share), &Unlimited));
    let figures = [used(&small, 0.5), used(&large, 0.5), used(&large, 0.0)];
    assert!(figures[0] < figures[1] && figures[1] < figures[2] && figures[2] >= 14, "{figures:?}");
}

#[test]
fn areas_that_short_delays_join_share_a_machine_and_none_gets_more_of_them() {
    // A ring of equal areas has long delays. Each area also has one distant partner, with a short delay.
    const AREAS: usize = 32;
    let partner = |area: usize| (area + AREAS / 2 - 3 + 6 * (area % 2)) % AREAS;
    let inputs = |it| [(it, it, 2000, 8), ((it + 1) % AREAS, it, 50, 200), (partner(it), it, 50, 30)];
    let network = wired("iaf_psc_exp", &[30_000; AREAS], &Vec::from_iter((0..AREAS).flat_map(inputs)));
    let plan = plan(&network, &members(8, 0.0), &Unlimited);
    let owned = Vec::from_iter((0..8).map(|rank| plan.owned(&network, rank)));
    let owner = |area: usize| {
        let first = network.populations[area].neurons.start;
        owned.iter().position(|ranges| ranges.iter().any(|it| it.contains(&first)))
    };
    assert!((0..AREAS).all(|area| partner(partner(area)) == area && owner(area) == owner(partner(area))));
    assert!(owned.iter().all(|ranges| ranges.iter().map(|it| it.len()).sum::<usize>() == 4 * 30_000));
}

/// Any plan fits whose working machines have so many bytes together.
struct Bytes(u64);

impl Memory for Bytes {
    fn holds(&self, _: &Plan, _: usize) -> bool {
        true
    }

    fn check(&self, plan: &Plan) -> Result<(), String> {
        let working = plan.machines().iter().zip(plan.working_machines()).filter(|it| it.1);
        (working.map(|it| it.0.memory_bytes).sum::<u64>() >= self.0).then_some(()).ok_or_else(String::new)
    }
}

#[test]
fn machines_stand_by_only_if_the_others_have_memory_to_spare() {
    let (network, members) = (example("halvard-small"), members(16, 0.5));
    let used = |machines_needed: u64| {
        working(&plan(&network, &members, &Bytes(machines_needed * members[0].0.memory_bytes)))
    };
    assert!(used(1) < 6 && (8..=12).contains(&used(6)) && used(16) == 16, "{:?}", [1, 6, 16].map(used));
    assert!(MemoryOf(17).check(&plan(&network, &members, &MemoryOf(17))).is_err());
}

#[test]
fn a_chosen_placement_uses_the_late_machines_too() {
    let (network, options) =
        (example("halvard-medium"), Options { placement: Placement::Area, ..Options::default() });
    let plan =
        Balancer::new(&network, options, Carrier::Tcp).plan_for(&members(8, 0.5), None, None, &Unlimited);
    assert_eq!(working(&plan), 8);
}

#[test]
fn the_balancer_does_not_call_late_machines_back() {
    let network = example("halvard-medium");
    let mut world = World::new(&network, machines(16, 1, 8, 8), 2e-3);
    world.plan = plan(&network, &members(16, 0.3), &Unlimited);
    world.run(100.0);
    assert_eq!(late_workers(&world.plan), 0);
}

#[test]
fn it_calls_idle_machines_back_only_if_the_others_mostly_compute() {
    let network = example("halvard-small");
    let used_after = |stall_s: f64| {
        let mut world = World::new(&network, machines(16, 1, 8, 8), 2e-3);
        world.plan = plan(&network, &members(16, 0.01), &Unlimited);
        let before = working(&world.plan);
        // The work turns out to be thirty times what was foretold.
        (world.speeds, world.round_trip_s) = (vec![1.0 / 30.0; 16], 2e-3 + stall_s);
        world.run(200.0);
        (before, working(&world.plan))
    };
    let [computing, waiting] = [0.0, 0.2].map(used_after);
    assert!(computing.1 > computing.0 && waiting.1 <= waiting.0, "{computing:?} {waiting:?}");
}

#[test]
fn a_plan_for_many_machines_is_quicker_for_leaving_the_late_ones_out() {
    let plan = plan(&example("halvard-full"), &members(300, 0.3), &Unlimited);
    assert!(late_workers(&plan) == 0 && working(&plan) > 16, "{} work", working(&plan));
}

#[test]
fn a_machine_that_stands_by_for_being_late_inherits_nothing_unless_the_others_lack_the_memory() {
    for network in [learning_network(2, 13, 4), example("halvard-medium")] {
        let balancer = Balancer::new(&network, Options::default(), Carrier::Tcp).until(STEPS);
        let before = plan(&network, &members(32, 0.3), &Unlimited);
        assert_eq!(late_workers(&before), 0);
        let lost = before.working_machines().iter().rposition(|&works| works).unwrap();
        let survivors = survivors(&before, lost);
        let late_heirs = |plan: &Plan| {
            let machines = plan.working_machines().into_iter().zip(&survivors);
            machines.filter(|&(works, (_, place))| works && place.unwrap() % 4 == 1).count()
        };
        for behind in [STEPS / 5, STEPS / 2, STEPS] {
            let left = STEPS - behind;
            let dealt = balancer.plan_after_loss(&survivors, &before, behind, left, &Unlimited).unwrap();
            let next = balancer.plan_after_recovery(&dealt, left, &Unlimited);
            assert_eq!([&dealt, next.as_ref().unwrap_or(&dealt)].map(late_heirs), [0, 0], "{behind} behind");
        }
        let memory = Bytes(25 * before.machines()[0].memory_bytes);
        assert!(late_heirs(&balancer.plan_after_loss(&survivors, &before, 1000, 1000, &memory).unwrap()) > 0);
    }
}

#[test]
fn one_that_is_hardly_later_than_some_that_work_does_inherit_light_neurons() {
    let network = wired("iaf_psc_exp", &[300_000; 4], &Vec::from_iter((0..4).map(|it| (it, it, 3000, 6))));
    let balancer = Balancer::new(&network, Options::default(), Carrier::Tcp).until(STEPS);
    let machine = |delay_us| Machine { delays: Some(Delays([delay_us; 8])), ..machines(1, 1, 8, 8)[0] };
    let inherits = |delay_us| {
        let mut before = plan(&network, &[1000, 1000, 1000, 1400].map(|it| (machine(it), None)), &Unlimited);
        before.add_idle_machine(machine(delay_us));
        let dealt = balancer.plan_after_loss(&survivors(&before, 0), &before, 1000, STEPS - 1000, &Unlimited);
        dealt.unwrap().working_machines()[3]
    };
    assert_eq!([1500, 2000].map(inherits), [true, false]);
}

#[test]
fn a_single_machine_that_stands_by_does_not_replay_several_small_areas_by_itself() {
    const AREAS: usize = 32;
    let inputs = |it| [(it, it, 1000, 4), ((it + 1) % AREAS, it, 30, 100)];
    let network = wired("iaf_psc_exp", &[10_000; AREAS], &Vec::from_iter((0..AREAS).flat_map(inputs)));
    let balancer = Balancer::new(&network, Options::default(), Carrier::Tcp).until(STEPS);
    let machine = Machine { delays: Some(Delays([1000; 8])), ..machines(1, 1, 8, 8)[0] };
    let mut before = plan(&network, &[(machine, None); 8], &Unlimited);
    before.add_idle_machine(machine);
    let dealt =
        balancer.plan_after_loss(&survivors(&before, 0), &before, 70_000, 30_000, &Unlimited).unwrap();
    let count = |plan: &Plan, rank| plan.owned(&network, rank).iter().map(|it| it.len()).sum::<usize>();
    let inherited = Vec::from_iter((0..8).map(|rank| count(&dealt, rank) - count(&before, rank + 1)));
    assert!(count(&before, 0) == 40_000 && inherited.iter().all(|&it| it <= 10_000), "{inherited:?}");
}

/// How many channels of a `plan` bring spikes that are needed within a millisecond.
fn tight_channels(network: &Network, plan: &Plan) -> usize {
    let inbound = (0..plan.ranks()).flat_map(|rank| plan.routes(network, rank).inbound);
    inbound.filter(|it| it.lookahead.is_some_and(|steps| steps <= 10)).count()
}

#[test]
fn a_loss_leaves_the_machines_about_as_tied_as_they_were() {
    const AREAS: usize = 12;
    let inputs = |it| [(it, it, 3000, 6), ((it + 1) % AREAS, it, 100, 100)];
    let network = wired("iaf_psc_exp", &[300_000; AREAS], &Vec::from_iter((0..AREAS).flat_map(inputs)));
    let options = Options { exchange: ExchangeMode::Direct, ..Options::default() };
    let balancer = Balancer::new(&network, options, Carrier::Tcp).until(STEPS);
    let mut before = json!(balancer.plan_for(&members(32, 0.3), None, Some(1e-3), &Unlimited));
    // The work has turned out far dearer than foretold, which makes waiting look cheap.
    before["costs"]["work_factor"] = json!(4);
    let before: Plan = serde_json::from_value(before).unwrap();
    // Three heirs may share what one machine had.
    let most = tight_channels(&network, &before) + 3 * 2;
    let workers = (0..32).filter(|&place| before.working_machines()[place]);
    for (lost, behind) in workers.zip([10_000, 40_000, 80_000]) {
        let survivors = survivors(&before, lost);
        let dealt =
            balancer.plan_after_loss(&survivors, &before, behind, STEPS - behind, &Unlimited).unwrap();
        let next = balancer.plan_after_recovery(&dealt, STEPS - behind, &Unlimited);
        let counts = [&dealt, next.as_ref().unwrap_or(&dealt)].map(|it| tight_channels(&network, it));
        assert!(counts.iter().all(|&it| it <= most), "{counts:?} for {most}");
    }
}
