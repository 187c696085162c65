//! What the planner chooses when it is free to.

use std::collections::BTreeSet;

use ranvier_model::Network;
use ranvier_plan::{Costs, ExchangeMode, Machine, Options, Pattern, Placement, Plan};

use crate::fixtures::{example, machines, ring, wired};

fn plan_at(network: &Network, machines: &[Machine], latency_s: f64, options: Options) -> Plan {
    let costs = Costs { latency_s, ..Costs::at_rates(vec![3.0; network.populations.len()]) };
    Plan::new(network, machines, &costs, &options)
}

fn neurons(network: &Network, plan: &Plan, machine: usize) -> usize {
    plan.ranks_of(machine).flat_map(|rank| plan.owned(network, rank)).map(|neurons| neurons.len()).sum()
}

#[test]
fn finds_the_areas_of_the_labs_model() {
    let network = example("halvard-full");
    let plan = Plan::new(&network, &machines(128, 8, 1, 8), &Costs::estimate(&network), &Options::default());
    let areas: BTreeSet<_> = (0..32).map(|area| vec![2 * area, 2 * area + 1]).collect();
    assert_eq!(plan.groups().iter().cloned().collect::<BTreeSet<_>>(), areas);
    assert!(plan.summary(&network).imbalance < 1.05);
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
    assert_eq!(used(&[Machine { memory_bytes: 20 << 20, ..roomy[0] }; 4], 1e-3, Placement::Auto), 4);
}

#[test]
fn shares_follow_speed_threads_and_cores_and_are_aligned() {
    let network = wired("iaf_psc_exp", &[9, 900_000], &[]);
    let mut unlike =
        [machines(1, 1, 2, 2), machines(1, 1, 2, 2), machines(1, 1, 4, 8), machines(1, 8, 1, 2)].concat();
    unlike[1].speed = 0.5;
    for placement in [Placement::Area, Placement::Interleaved] {
        let plan = plan_at(&network, &unlike, 1e-5, Options { placement, ..Options::default() });
        for (machine, share) in [200_000, 100_000, 400_000, 200_000].into_iter().enumerate() {
            assert!(neurons(&network, &plan, machine).abs_diff(share) < 200);
        }
        let owned = (0..plan.ranks()).flat_map(|rank| plan.owned(&network, rank));
        assert!(owned.filter_map(|neurons| neurons.start.checked_sub(9)).all(|offset| offset % 64 == 0));
    }
}

#[test]
fn only_one_rank_of_a_machine_talks_to_other_machines() {
    let network = wired("iaf_psc_exp", &[1_000_000], &[(0, 0, 1000, 1)]);
    for (pattern, links) in [(Pattern::Hub, 2 * 7), (Pattern::Butterfly, 8 * 3), (Pattern::Mesh, 8 * 7)] {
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
    let error = "tree".parse::<ExchangeMode>().unwrap_err();
    assert_eq!(error.to_string(), "`tree` is not one of auto, direct, group");
}

#[test]
fn picks_what_was_measured_fastest_for_the_labs_model_on_one_machine() {
    let network = example("halvard-medium");
    let plan = Plan::new(&network, &machines(1, 32, 1, 32), &Costs::estimate(&network), &Options::default());
    assert_eq!(plan.summary(&network).choices.exchange, ExchangeMode::Direct);
}
