//! The planner is given any mix of lost, new, idle, slow and small machines.

use std::sync::LazyLock;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;
use ranvier_model::Network;
use ranvier_plan::{Balancer, Carrier, Machine, Memory, Options, Placement, Plan, Unlimited};

use crate::fixtures::wired;
use crate::world::{learning_network, ordinary_network};

static NETWORKS: LazyLock<[Network; 3]> = LazyLock::new(|| {
    [wired("iaf_psc_exp", &[1, 3], &[(0, 1, 1, 1)]), ordinary_network(4, 5, 0), learning_network(5, 4, 2)]
});

/// A machine's memory counts the percent of the neurons that it can hold.
struct PercentOf<'a>(&'a Network);

impl Memory for PercentOf<'_> {
    fn holds(&self, plan: &Plan, machine: usize) -> bool {
        let owned = plan.ranks_of(machine).flat_map(|rank| plan.owned(self.0, rank));
        let neurons: u64 = owned.map(|it| it.len() as u64).sum();
        100 * neurons <= plan.machines()[machine].memory_bytes * u64::from(self.0.neuron_count())
    }

    fn check(&self, plan: &Plan) -> Result<(), String> {
        let all_hold = (0..plan.machines().len()).all(|machine| self.holds(plan, machine));
        if all_hold { Ok(()) } else { Err("a machine is too small".into()) }
    }
}

fn machine() -> impl Strategy<Value = Machine> {
    let (percent, speed) = (select(&[0, 5, 40, 100, 100]), select(&[0.01, 0.2, 0.6, 1.0, 1.0, 3.0]));
    (1..4u32, 1..5u32, 1..9u32, percent, speed, select(&[0.0, 0.0, 30.0])).prop_map(
        |(ranks, threads, cores, percent, speed, probation_s)| Machine {
            speed,
            probation_s,
            ..Machine::new(ranks, threads, cores, percent)
        },
    )
}

fn assert_has_each_neuron_once(network: &Network, plan: &Plan, machines: usize) {
    let mut owned = Vec::from_iter((0..plan.ranks()).flat_map(|rank| plan.owned(network, rank)));
    owned.sort_by_key(|neurons| neurons.start);
    let reach = owned.iter().try_fold(0, |next, neurons| (neurons.start == next).then_some(neurons.end));
    assert_eq!((reach, plan.machines().len()), (Some(network.neuron_count()), machines));
    (0..plan.ranks()).for_each(|rank| drop(plan.routes(network, rank)));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn any_machines_get_a_plan_after_any_losses(
        network in 0..NETWORKS.len(),
        placement in select(&[Placement::Auto, Placement::Auto, Placement::Area, Placement::Interleaved]),
        first in vec(machine(), 1..6),
        changes in vec((vec(machine(), 0..4), any::<u32>(), vec(machine(), 0..3), 0..3000u32, 0..3000u32), 1..4),
    ) {
        let network = &NETWORKS[network];
        let (options, memory) = (Options { placement, ..Options::default() }, PercentOf(network));
        let balancer = Balancer::new(network, options, Carrier::Tcp).until(6000);
        let mut plan = balancer.plan_for(&Vec::from_iter(first.iter().map(|&it| (it, None))), None, None, &memory);
        assert_has_each_neuron_once(network, &plan, first.len());
        for (idle, lost, new, behind, left) in changes {
            idle.into_iter().for_each(|machine| plan.add_idle_machine(machine));
            let survivors = Vec::from_iter((0..plan.machines().len()).filter(|place| lost >> place & 1 == 0));
            let old = survivors.iter().map(|&place| (plan.machines()[place], Some(place)));
            let members = Vec::from_iter(old.chain(new.into_iter().map(|machine| (machine, None))));
            if members.is_empty() {
                continue;
            }
            let dealt = balancer.plan_after_loss(&members, &plan, behind, left, &Unlimited).unwrap();
            let places = Vec::from_iter((0..plan.machines().len()).map(|it| survivors.binary_search(&it).ok()));
            prop_assert!(dealt.transfers(network, &plan, &places).iter().all(|it| it.from.is_none()));
            let fitting = balancer.plan_after_loss(&members, &plan, behind, left, &memory);
            prop_assert!(fitting.iter().all(|it| memory.fits(it)));
            let anew = balancer.plan_for(&members, Some(&plan), None, &memory);
            if members.iter().any(|(machine, _)| machine.memory_bytes == 100) {
                prop_assert!(memory.fits(&anew));
                prop_assert!(fitting.is_some() || !memory.fits(&plan), "the survivors cannot keep their work");
            }
            for next in fitting.iter().chain([&dealt, &anew]) {
                assert_has_each_neuron_once(network, next, members.len());
            }
            plan = fitting.unwrap_or(anew);
        }
    }
}
