//! Whether a plan fits the memory of its machines.

use std::ops::Range;

use bytesize::ByteSize;
use ranvier_engine::SynapseMode;
use ranvier_model::Network;
use ranvier_plan::{Memory, Plan, Rank};

use super::{ModelSizes, Need, Resources};
use crate::host;

/// Begins the refusal of a plan for which a machine is too small.
pub const DOES_NOT_FIT: &str = "the model does not fit in memory";

/// So many machines are looked at side by side.
const MACHINES_A_BATCH: usize = 256;

/// What the ranks of a network need, if all machines keep their synapses as this one does.
pub struct RankMemory<'a> {
    pub(super) resources: &'a Resources,
    pub(super) network: &'a Network,
    pub(super) sizes: &'a ModelSizes,
}

impl Memory for RankMemory<'_> {
    fn holds(&self, plan: &Plan, machine: usize) -> bool {
        self.lacks(plan, machine..machine + 1).next().is_none()
    }

    fn overfull(&self, plan: &Plan) -> Vec<usize> {
        self.lacks(plan, 0..plan.machines().len()).map(|(machine, _)| machine).collect()
    }

    fn check(&self, plan: &Plan) -> Result<(), String> {
        let Some((machine, needs)) = self.lacks(plan, 0..plan.machines().len()).next() else { return Ok(()) };
        let [least, available] = [least_bytes(&needs), plan.machines()[machine].memory_bytes].map(ByteSize);
        let fix = self.remedy(&needs);
        Err(format!("{DOES_NOT_FIT}: it needs {least} on a machine that has {available}; {fix}"))
    }
}

impl<'a> RankMemory<'a> {
    /// Those of some `machines` of a `plan` that cannot hold their ranks, each with the needs of those. It works them out batch by
    /// batch, so the first lack is found soon.
    fn lacks(
        &self,
        plan: &'a Plan,
        machines: Range<usize>,
    ) -> impl Iterator<Item = (usize, Vec<Need>)> + use<'a> {
        let (needs, is_working, ranks) = (self.under(plan), plan.working_machines(), plan.ranks_of_each());
        let working = Vec::from_iter(machines.filter(|&machine| is_working[machine]));
        (0..working.len()).step_by(MACHINES_A_BATCH).flat_map(move |first| {
            let batch = working[first..].iter().copied().take(MACHINES_A_BATCH);
            let memory_bytes = |machine: usize| plan.machines()[machine].memory_bytes;
            let mut bounds = by_machine(batch.collect(), &ranks, |rank| needs.bound(rank));
            bounds.retain(|(machine, bytes)| {
                bytes.iter().copied().fold(0, u64::saturating_add) > memory_bytes(*machine)
            });
            let in_doubt = bounds.into_iter().map(|(machine, _)| machine).collect();
            let mut exact = by_machine(in_doubt, &ranks, |rank| needs.of(rank, 0));
            exact.retain(|(machine, needs)| least_bytes(needs) > memory_bytes(*machine));
            exact
        })
    }

    /// For a machine whose ranks have these `needs`.
    fn remedy(&self, needs: &[Need]) -> &'static str {
        let total = |part: fn(&Need) -> f64| needs.iter().map(part).sum::<f64>();
        match self.resources.synapses {
            _ if total(|need| need.always_stored_synapses) > total(|need| need.synapses) / 2.0 => {
                "use more machines, or a smaller model (--scale); plastic synapses and those of lists are always stored"
            }
            SynapseMode::Stored => "use --synapses auto, or more machines",
            _ if needs.len() > 1 => "use fewer --ranks, more machines, or a smaller model (--scale)",
            _ => "use more machines, or a smaller model (--scale)",
        }
    }
}

/// Each of the `machines` with something `of` each of its `ranks`, worked out on all cores.
fn by_machine<T: Send>(
    machines: Vec<usize>,
    ranks: &[Range<Rank>],
    of: impl Fn(Rank) -> T + Send + Sync,
) -> Vec<(usize, Vec<T>)> {
    let all = Vec::from_iter(machines.iter().flat_map(|&machine| ranks[machine].clone()));
    let mut results = host::map_in_parallel(all.len(), |nth| of(all[nth])).into_iter();
    machines
        .into_iter()
        .map(|machine| (machine, results.by_ref().take(ranks[machine].len()).collect()))
        .collect()
}

fn least_bytes(needs: &[Need]) -> u64 {
    needs.iter().map(|need| need.least_bytes).fold(0, u64::saturating_add)
}
