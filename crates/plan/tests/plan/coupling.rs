//! Plans for networks whose synapses read variables of their sources.

use std::collections::BTreeSet;

use ranvier_model::Network;
use ranvier_plan::{Costs, ExchangeMode, Options, Placement, Plan};
use serde_json::{Value, json};

use crate::fixtures::{checked, machines};

fn plan(network: &Network, machine_count: usize, options: Options) -> Plan {
    let costs = Costs::at_rates(vec![5.0; network.populations.len()]);
    Plan::new(network, &machines(machine_count, 1, 8, 8), &costs, &options)
}

/// Populations of these `sizes`, with some projections that carry only `spikes` and some that also carry `values`. Each is a source,
/// a target, a rule and a delay in ms.
fn coupled(
    sizes: &[u32],
    spikes: &[(usize, usize, Value, f64)],
    values: &[(usize, usize, Value, f64)],
) -> Network {
    let population = |(at, size)| json!({"name": format!("p{at}"), "size": size, "model": "iaf_psc_delta"});
    let projection = |(source, target, rule, delay): &(usize, usize, Value, f64)| json!({"source": format!("p{source}"), "target": format!("p{target}"), "rule": rule, "weight": 0.1, "delay": delay});
    let mut network = checked(&json!({
        "populations": Vec::from_iter(sizes.iter().enumerate().map(population)),
        "projections": Vec::from_iter(spikes.iter().chain(values).map(projection)),
    }));
    network.projections[spikes.len()..].iter_mut().for_each(|it| it.source_variables = vec!["V_m".into()]);
    network
}

fn indegree(count: u32) -> Value {
    json!({"fixed_indegree": count})
}

/// The machines that have any neurons of some `populations`.
fn homes(network: &Network, plan: &Plan, populations: &[usize]) -> BTreeSet<usize> {
    let has_some = |&rank: &u32| {
        plan.owned(network, rank).iter().any(|it| populations.contains(&network.population_of(it.start)))
    };
    (0..plan.ranks()).filter(has_some).map(|rank| plan.machine_of(rank)).collect()
}

#[test]
fn interneurons_with_gap_junctions_stay_on_one_machine_while_their_area_needs_all() {
    let pairs = (0..3).flat_map(|source| (0..3).map(move |target| (source, target)));
    let spikes = Vec::from_iter(pairs.map(|(source, target)| (source, target, indegree(2000), 1.5)));
    let junctions = [(1, 1, indegree(10), 0.0), (1, 2, indegree(10), 0.0), (2, 1, indegree(10), 0.0)];
    let network = coupled(&[900_000, 50_000, 40_000], &spikes, &junctions);
    let plan = plan(&network, 8, Options::default());
    assert_eq!((homes(&network, &plan, &[1, 2]).len(), homes(&network, &plan, &[0, 1, 2]).len()), (1, 8));
    assert_eq!(plan.summary(&network).values_per_step, 0.0);
}

#[test]
fn areas_that_are_coupled_without_delay_are_one_group() {
    let inside = (0..4).map(|area| (area, area, indegree(2000), 0.1));
    let spikes = Vec::from_iter(inside.chain((0..4).map(|area| (area, (area + 1) % 4, indegree(100), 5.0))));
    let groups = |delay| {
        let plan =
            plan(&coupled(&[50_000; 4], &spikes, &[(0, 2, indegree(1), delay)]), 4, Options::default());
        BTreeSet::from_iter(plan.groups().into_iter().map(BTreeSet::from_iter))
    };
    assert_eq!(groups(0.0), BTreeSet::from([[0, 2].into(), [1].into(), [3].into()]));
    assert_eq!(groups(5.0).len(), 4);
}

#[test]
fn linked_variables_travel_only_between_ranks_that_have_the_same_part_of_both_populations() {
    let network = coupled(&[64_000, 64_000], &[], &[(0, 1, json!("one_to_one"), 1.0)]);
    for exchange in [ExchangeMode::Direct, ExchangeMode::Group] {
        let plan = plan(&network, 16, Options { exchange, placement: Placement::Area, ..Options::default() });
        let senders = Vec::from_iter((0..16).map(|rank| plan.routes(&network, rank).inbound_values.len()));
        assert!(
            senders.iter().all(|&count| count <= 3) && senders.iter().any(|&count| count > 0),
            "{senders:?}"
        );
    }
}

#[test]
fn what_a_rank_receives_follows_its_synapses_and_not_the_size_of_the_network() {
    let received = |machine_count: usize, count| {
        let network = coupled(&[10_000 * machine_count as u32], &[], &[(0, 0, indegree(count), 1.0)]);
        let options = Options { placement: Placement::Interleaved, ..Options::default() };
        let plan = plan(&network, machine_count, options);
        let own = plan.owned(&network, 0).iter().map(ExactSizeIterator::len).sum::<usize>() as f64;
        (plan.received_values(&network, 0), own)
    };
    for machine_count in [32, 256] {
        let (values, own) = received(machine_count, 5);
        assert!(own < 20_000.0 && (4.7 * own..=5.0 * own).contains(&values), "{values} for {own} neurons");
    }
    let (values, own) = received(4, 100);
    assert_eq!(values.round(), 40_000.0 - own, "no more than all other neurons");
}

#[test]
fn the_forecast_has_the_time_that_the_values_take_between_machines() {
    let projections = [(0, 0, indegree(100), 1.0)];
    let step_s = |network: Network| {
        let options = Options { placement: Placement::Interleaved, ..Options::default() };
        plan(&network, 8, options).summary(&network).wall_s_per_bio_s / 1e4
    };
    let extra_s =
        step_s(coupled(&[800_000], &[], &projections)) - step_s(coupled(&[800_000], &projections, &[]));
    // Each machine receives 700,000 values of 8 bytes, at 500 MB a second.
    assert!((0.011..0.013).contains(&extra_s), "{extra_s}");
}
