//! Plans for machines whose memory does not go with their speed.

use proptest::prelude::*;
use ranvier_model::Network;
use ranvier_plan::{Costs, Machine, Memory, Options, Placement, Plan};

use crate::fixtures::{machines, ring, wired, working};

/// A neuron of the first population takes so many bytes, and any other one byte.
struct ByNeuron<'a>(&'a Network, u64);

impl ByNeuron<'_> {
    fn bytes(&self, plan: &Plan, machine: usize) -> u64 {
        let owned = plan.ranks_of(machine).flat_map(|rank| plan.owned(self.0, rank));
        owned.map(|it| it.len() as u64 * if self.0.population_of(it.start) == 0 { self.1 } else { 1 }).sum()
    }
}

impl Memory for ByNeuron<'_> {
    fn holds(&self, plan: &Plan, machine: usize) -> bool {
        self.bytes(plan, machine) <= plan.machines()[machine].memory_bytes
    }

    fn check(&self, plan: &Plan) -> Result<(), String> {
        (0..plan.machines().len()).all(|machine| self.holds(plan, machine)).then_some(()).ok_or("lack".into())
    }
}

fn plan(memory: &ByNeuron, bytes: &[u64], ranks: u32, latency_s: f64, placement: Placement) -> Plan {
    let machine = |&memory_bytes| Machine { memory_bytes, ..machines(1, ranks, 1, 4)[0] };
    let costs = Costs { latency_s, ..Costs::at_rates(vec![3.0; memory.0.populations.len()]) };
    let options = Options { placement, ..Options::default() };
    Plan::fitting(memory.0, &Vec::from_iter(bytes.iter().map(machine)), &costs, &options, memory)
}

const PLACEMENTS: [Placement; 3] = [Placement::Auto, Placement::Area, Placement::Interleaved];

#[test]
fn a_small_machine_in_any_place_keeps_no_plan_from_fitting() {
    let network = ring(6, 5000, 20);
    let memory = ByNeuron(&network, 1);
    for (placement, small) in PLACEMENTS.into_iter().flat_map(|it| [0, 1, 700].map(|small| (it, small))) {
        for mut bytes in [vec![small, 30_000], vec![small, 16_000, 16_000], vec![small, small, 40_000, 9000]]
        {
            for _ in 0..bytes.len() {
                assert!(memory.fits(&plan(&memory, &bytes, 2, 1e-5, placement)), "{placement}, {bytes:?}");
                bytes.rotate_left(1);
            }
        }
    }
}

#[test]
fn a_small_machine_stands_by_if_the_little_that_it_holds_is_not_worth_the_wait() {
    let network = wired("iaf_psc_exp", &[100_000], &[(0, 0, 1000, 1)]);
    let memory = ByNeuron(&network, 1);
    for bytes in [[500, 100_000], [100_000, 500]] {
        let plan = plan(&memory, &bytes, 1, 1e-4, Placement::Auto);
        assert_eq!((memory.check(&plan), working(&plan)), (Ok(()), 1));
    }
}

#[test]
fn machines_with_memory_to_spare_share_the_rest_evenly() {
    let network = wired("iaf_psc_exp", &[100_000], &[(0, 0, 1000, 1)]);
    let memory = ByNeuron(&network, 1);
    let plan = plan(&memory, &[90_000, 20_000, 90_000], 2, 1e-6, Placement::Area);
    for (machine, share) in [36_000..44_000, 19_800..20_001, 36_000..44_000].iter().enumerate() {
        assert!(share.contains(&memory.bytes(&plan, machine)), "{}", memory.bytes(&plan, machine));
    }
}

proptest! {
    #[test]
    fn a_plan_fits_if_the_machines_together_have_a_little_more_than_enough(
        sizes in prop::collection::vec(1..3000u32, 1..5),
        heavy in 1..20u64,
        shares in prop::collection::vec(0..100u64, 1..7),
        ranks in 1..4u32,
        placement in prop::sample::select(&PLACEMENTS[..]),
    ) {
        let projections = Vec::from_iter((0..sizes.len()).map(|at| (at, (at + 1) % sizes.len(), 10, 15)));
        let network = wired("iaf_psc_exp", &sizes, &projections);
        let needed = u64::from(network.neuron_count()) + (heavy - 1) * u64::from(sizes[0]);
        let whole: u64 = shares.iter().map(|share| share + 1).sum();
        let bytes = Vec::from_iter(shares.iter().map(|share| 101 * needed * (share + 1) / whole / 100 + heavy + 5));
        let memory = ByNeuron(&network, heavy);
        let plan = plan(&memory, &bytes, ranks, 1e-5, placement);
        prop_assert_eq!(memory.check(&plan), Ok(()));
        prop_assert_eq!((0..bytes.len()).map(|machine| memory.bytes(&plan, machine)).sum::<u64>(), needed);
    }
}
