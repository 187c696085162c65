//! Machines whose ranks outnumber their cores.

use std::collections::BTreeSet;

use ranvier_model::Network;
use ranvier_plan::{Balancer, Carrier, Costs, Machine, Options, Pattern, Plan, Unlimited};

use crate::fixtures::{example, machines, working};

/// The lab's model on 32 machines of 8 cores in a cloud.
fn labs_plan(network: &Network, ranks: u32) -> Plan {
    let costs = Costs { latency_s: 1e-3, ..Costs::estimate(network) };
    let balancer = Balancer::new(network, Options::default(), Carrier::Tcp).until(10_000);
    balancer.first_plan(&machines(32, ranks, (8 / ranks).max(1), 8), &costs, &Unlimited)
}

/// Checks that each rank of a working machine has neurons, and that no machine has the busy area on more ranks than cores.
fn assert_busy_area_is_on_few_ranks(network: &Network, plan: &Plan) {
    let (owned, mut machines) = (plan.owned_by_each(network), BTreeSet::new());
    for machine in (0..plan.machines().len()).filter(|&it| plan.working_machines()[it]) {
        let own = || plan.ranks_of(machine).map(|rank| &owned[rank as usize]);
        assert!(own().all(|it| !it.is_empty()), "a rank of machine {machine} has no neurons");
        let busy = own().filter(|it| it.iter().any(|neurons| network.population_of(neurons.start) / 2 == 7));
        let count = busy.count();
        assert!(count <= 8, "{count} on machine {machine}");
        machines.extend((count > 0).then_some(machine));
    }
    assert!(machines.len() >= 3, "{machines:?}");
}

#[test]
fn the_busy_area_gets_a_rank_for_each_core_and_the_other_ranks_of_its_machines_get_a_quiet_one() {
    let network = example("halvard-full");
    let plan = labs_plan(&network, 32);
    assert_busy_area_is_on_few_ranks(&network, &plan);
    assert!(working(&plan) >= 18, "{}", working(&plan));
}

#[test]
fn it_stays_so_when_one_of_those_machines_is_lost() {
    let network = example("halvard-full");
    let before = labs_plan(&network, 32);
    let is_busy =
        |rank| before.owned(&network, rank).iter().any(|it| network.population_of(it.start) / 2 == 7);
    let lost = before.machine_of((0..1024).find(|&rank| is_busy(rank)).unwrap());
    let members: Vec<(Machine, _)> =
        (0..32).filter(|&it| it != lost).map(|it| (before.machines()[it], Some(it))).collect();
    let after = Balancer::new(&network, Options::default(), Carrier::Tcp).plan_for(
        &members,
        Some(&before),
        None,
        &Unlimited,
    );
    assert_busy_area_is_on_few_ranks(&network, &after);
}

#[test]
fn a_few_ranks_that_take_turns_share_their_spikes_through_a_hub() {
    let network = example("halvard-small");
    let plan = Plan::new(&network, &machines(1, 16, 1, 4), &Costs::estimate(&network), &Options::default());
    assert_eq!(plan.summary(&network).choices.pattern, Pattern::Hub);
}
