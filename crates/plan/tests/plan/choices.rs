//! What the planner chooses when it is free to.

use std::collections::BTreeSet;

use ranvier_model::Network;
use ranvier_plan::{Costs, ExchangeMode, Machine, Options, Pattern, Placement, Plan};

use crate::fixtures::{MemoryOf, example, machines, ring, wired, working};

fn plan_at(network: &Network, machines: &[Machine], latency_s: f64, options: Options) -> Plan {
    let costs = Costs { latency_s, ..Costs::at_rates(vec![3.0; network.populations.len()]) };
    Plan::new(network, machines, &costs, &options)
}

fn neurons(network: &Network, plan: &Plan, machine: usize) -> usize {
    plan.ranks_of(machine).flat_map(|rank| plan.owned(network, rank)).map(|neurons| neurons.len()).sum()
}

/// The plan for the lab's model on so many machines of 8 cores.
fn lab(network: &Network, count: usize, ranks: u32, latency_s: f64, placement: Placement) -> Plan {
    let costs = Costs { latency_s, ..Costs::estimate(network) };
    Plan::new(
        network,
        &machines(count, ranks, 8 / ranks, 8),
        &costs,
        &Options { placement, ..Options::default() },
    )
}

/// For each area of the lab's model, the machines that it lies on.
fn homes(network: &Network, plan: &Plan) -> Vec<BTreeSet<usize>> {
    let mut homes = vec![BTreeSet::new(); 32];
    for rank in 0..plan.ranks() {
        for neurons in plan.owned(network, rank) {
            homes[network.population_of(neurons.start) / 2].insert(plan.machine_of(rank));
        }
    }
    homes
}

#[test]
fn finds_the_areas_of_the_labs_model() {
    let network = example("halvard-full");
    let plan = Plan::new(&network, &machines(128, 8, 1, 8), &Costs::estimate(&network), &Options::default());
    let areas: BTreeSet<_> = (0..32).map(|area| vec![2 * area, 2 * area + 1]).collect();
    assert_eq!(plan.groups().iter().cloned().collect::<BTreeSet<_>>(), areas);
}

#[test]
fn where_waiting_costs_nothing_the_ranks_are_even() {
    let network = example("halvard-full");
    let plan = Plan::new(&network, &machines(1, 32, 1, 32), &Costs::estimate(&network), &Options::default());
    assert!(plan.summary(&network).imbalance < 1.05);
}

#[test]
fn where_ranks_take_turns_the_busy_area_gets_no_more_of_them_than_its_size_asks() {
    let network = example("halvard-medium");
    let ranks_of_busy_area = |cores| {
        let machine = Machine::new(1000, 1, cores, 128 << 30);
        let plan = Plan::new(&network, &[machine], &Costs::estimate(&network), &Options::default());
        assert_eq!(plan.summary(&network).working_ranks, 1000);
        let first_area = |rank| network.population_of(plan.owned(&network, rank)[0].start) / 2;
        (0..1000).filter(|&rank| first_area(rank) == 7).count()
    };
    assert!(ranks_of_busy_area(32) < 40 && ranks_of_busy_area(1000) > 100);
}

#[test]
fn on_a_slow_network_the_busy_area_has_a_few_machines_and_each_other_area_one() {
    let network = example("halvard-full");
    for (count, ranks) in [(16, 1), (32, 1), (32, 8), (128, 8)] {
        let mut homes = homes(&network, &lab(&network, count, ranks, 0.6e-3, Placement::Auto));
        let busy = homes.remove(7);
        assert!((3..=8).contains(&busy.len()), "{busy:?}");
        // Where machines are scarce, one area may fill the room that rounding up to whole machines has left.
        let guests = homes.iter().filter(|home| !home.is_disjoint(&busy)).count();
        assert!(homes.iter().all(|home| home.len() == 1) && guests <= usize::from(count < 32), "{homes:?}");
    }
}

#[test]
fn machines_stand_by_only_on_a_slow_network_and_those_that_work_use_all_their_ranks() {
    let network = example("halvard-full");
    for (latency_s, placement, working) in [
        (0.6e-3, Placement::Auto, 16..=40),
        (0.6e-3, Placement::Area, 128..=128),
        (5e-6, Placement::Auto, 128..=128),
    ] {
        let summary = lab(&network, 128, 8, latency_s, placement).summary(&network);
        assert!(working.contains(&summary.working_machines), "{summary:?}");
        assert_eq!(summary.working_ranks as usize, 8 * summary.working_machines);
    }
}

#[test]
fn slower_cores_lengthen_the_computing_but_not_the_waiting() {
    let network = wired("iaf_psc_exp", &[8000, 2000], &[(0, 0, 800, 1), (0, 1, 800, 1), (1, 0, 200, 1)]);
    let slowdown = |count| {
        let options = Options { placement: Placement::Interleaved, ..Options::default() };
        let plan = plan_at(&network, &machines(count, 1, 1, 1), 10e-3, options);
        plan.times(&network, 1000, 2.0).stepping_s / plan.times(&network, 1000, 1.0).stepping_s
    };
    assert!((slowdown(1) - 2.0).abs() < 1e-9);
    assert!((1.0..1.01).contains(&slowdown(4)));
}

#[test]
fn more_machines_never_have_a_worse_forecast() {
    let dense =
        wired("iaf_psc_exp", &[400_000, 100_000], &[(0, 0, 8000, 1), (0, 1, 8000, 1), (1, 0, 2000, 1)]);
    for network in [example("halvard-full"), ring(24, 200_000, 1), dense] {
        let mut best_s = f64::INFINITY;
        for count in [1, 2, 3, 5, 8, 13, 16, 21, 32, 55, 128] {
            let time_s = lab(&network, count, 1, 0.6e-3, Placement::Auto).summary(&network).wall_s_per_bio_s;
            // The search also values ranks that have time to spare, so it may accept a little.
            assert!(time_s <= 1.05 * best_s, "{time_s} s on {count} machines, and {best_s} s on fewer");
            best_s = best_s.min(time_s);
        }
    }
}

#[test]
fn finds_scattered_areas_by_their_delays_or_else_their_density() {
    for delay_between in [10, 1] {
        let network = ring(64, 250_000, delay_between);
        let plan = plan_at(&network, &machines(256, 8, 1, 8), 20e-6, Options::default());
        let mut order = plan.groups().concat();
        order.iter_mut().for_each(|population| *population %= 64);
        order.dedup();
        assert_eq!(order.len(), 64, "each area lies in one piece");
    }
}

#[test]
fn keeps_short_delays_inside_machines_only_if_the_network_is_slow() {
    let network = ring(20, 50_000, 20);
    let split_areas = |latency_s| {
        let plan = plan_at(&network, &machines(8, 2, 1, 2), latency_s, Options::default());
        let places =
            (0..16).flat_map(|rank| plan.owned(&network, rank).into_iter().map(move |it| (rank / 2, it)));
        let places: BTreeSet<_> =
            places.map(|(host, it)| (host, network.population_of(it.start) % 20)).collect();
        places.len() - 20
    };
    assert_eq!(split_areas(2e-3), 0);
    assert!(split_areas(5e-6) > 0);
}

#[test]
fn leaves_machines_idle_only_if_that_is_faster_allowed_and_fits() {
    let network = wired("iaf_psc_exp", &[100_000], &[(0, 0, 1000, 1)]);
    let used = |machines: &[Machine], latency_s, placement| {
        let plan = plan_at(&network, machines, latency_s, Options { placement, ..Options::default() });
        (0..4).filter(|&machine| neurons(&network, &plan, machine) > 0).count()
    };
    let roomy = machines(4, 1, 2, 2);
    assert_eq!(used(&roomy, 1e-3, Placement::Auto), 1);
    assert_eq!(used(&roomy, 1e-6, Placement::Auto), 4);
    assert_eq!(used(&roomy, 1e-3, Placement::Area), 4);

    let costs = Costs { latency_s: 1e-3, ..Costs::at_rates(vec![3.0]) };
    for (needed, expected) in [(1, 1), (2, 2), (4, 4), (5, 4)] {
        let plan = Plan::fitting(&network, &roomy, &costs, &Options::default(), &MemoryOf(needed));
        assert_eq!(working(&plan), expected, "if the memory of {needed} is needed");
    }
}

#[test]
fn shares_follow_speed_threads_and_cores_and_are_aligned() {
    let network = wired("iaf_psc_exp", &[9, 900_000], &[]);
    let mut unlike =
        [machines(1, 1, 2, 2), machines(1, 1, 2, 2), machines(1, 1, 4, 8), machines(1, 8, 1, 2)].concat();
    unlike[1].speed = 0.5;
    for placement in [Placement::Area, Placement::Interleaved] {
        let plan = plan_at(&network, &unlike, 1e-5, Options { placement, ..Options::default() });
        // Four ranks that take turns on each core cost the last machine a tenth.
        let powers = [2.0, 1.0, 4.0, 2.0 / 1.1];
        for (machine, power) in powers.into_iter().enumerate() {
            let share = (900_000.0 * power / powers.iter().sum::<f64>()) as usize;
            let given = neurons(&network, &plan, machine);
            // Each rank has a fixed cost too, so a machine with many gets a little less.
            assert!(given.abs_diff(share) < share / 50, "{given} for machine {machine}, {placement}");
        }
        // Between machines with one rank each that cost cancels, and each further core gets the same.
        let [two, one, four] = [0, 1, 2].map(|machine| neurons(&network, &plan, machine));
        assert!((two - one).abs_diff((four - two) / 2) < 200, "{one}, {two} and {four}, {placement}");
        let owned = (0..plan.ranks()).flat_map(|rank| plan.owned(&network, rank));
        assert!(owned.filter_map(|neurons| neurons.start.checked_sub(9)).all(|offset| offset % 64 == 0));
    }
}

#[test]
fn only_one_rank_of_a_machine_talks_to_other_machines() {
    let network = wired("iaf_psc_exp", &[1_000_000], &[(0, 0, 1000, 1)]);
    for (pattern, links) in [(Pattern::Hub, 2 * 7), (Pattern::Mesh, 8 * 7)] {
        let options = Options { exchange: ExchangeMode::Group, placement: Placement::Area, pattern };
        let plan = plan_at(&network, &machines(8, 12, 1, 12), 1e-3, options);
        let pairs = (0..96)
            .flat_map(|rank| plan.routes(&network, rank).peers().into_iter().map(move |it| (rank, it)));
        let remote: Vec<_> = pairs.filter(|&(a, b)| plan.machine_of(a) != plan.machine_of(b)).collect();
        assert_eq!(remote.len(), links);
        assert!(remote.iter().all(|(rank, _)| rank % 12 == 0));
    }
}

#[test]
fn a_spike_crosses_the_network_once_however_many_ranks_a_machine_has() {
    let network = wired("iaf_psc_exp", &[1_000_000], &[(0, 0, 1000, 1)]);
    let options = Options { placement: Placement::Area, ..Options::default() };
    let plan = plan_at(&network, &machines(8, 32, 1, 8), 1e-3, options);
    for rank in 0..256 {
        let head = rank - rank % 32;
        let of_head = (0..256).filter(|&it| it != head && (it % 32 == 0 || it / 32 == head / 32));
        let expected = if rank == head { of_head.collect() } else { vec![head] };
        assert_eq!(plan.routes(&network, rank).peers(), expected);
    }
}

#[test]
fn projections_without_synapses_make_no_links() {
    let network = wired("iaf_psc_exp", &[500, 500], &[(0, 1, 0, 1), (1, 1, 0, 1)]);
    for exchange in [ExchangeMode::Direct, ExchangeMode::Group] {
        let plan = plan_at(&network, &machines(1, 5, 1, 5), 1e-4, Options { exchange, ..Options::default() });
        assert!((0..5).all(|rank| plan.routes(&network, rank).peers().is_empty()));
    }
}

#[test]
fn a_misspelt_choice_lists_the_right_ones() {
    assert_eq!("interleaved".parse(), Ok(Placement::Interleaved));
    assert_eq!(
        serde_json::from_str("\"butterfly\"").ok(),
        Some(Pattern::Mesh),
        "the logs of older runs have it"
    );
    let error = "tree".parse::<ExchangeMode>().unwrap_err();
    assert_eq!(error.to_string(), "`tree` is not one of auto, direct, group");
}

#[test]
fn picks_what_was_measured_fastest_for_the_labs_model_on_one_machine() {
    let network = example("halvard-medium");
    let plan = Plan::new(&network, &machines(1, 32, 1, 32), &Costs::estimate(&network), &Options::default());
    assert_eq!(plan.summary(&network).choices.exchange, ExchangeMode::Direct);
}

#[test]
fn the_largest_model_can_be_planned_interleaved() {
    let network = wired("iaf_psc_exp", &[u32::MAX - (1 << 30), 1 << 30], &[(0, 1, 10, 10), (1, 0, 10, 10)]);
    let options = Options { placement: Placement::Interleaved, ..Options::default() };
    let plan = plan_at(&network, &machines(64, 4, 1, 32), 1e-4, options);
    assert_eq!((0..64).map(|machine| neurons(&network, &plan, machine)).sum::<usize>(), u32::MAX as usize);
}
