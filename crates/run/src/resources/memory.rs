//! Whether a plan fits the memory of its machines.

use bytesize::ByteSize;
use ranvier_engine::SynapseMode;
use ranvier_model::Network;
use ranvier_plan::{Memory, Plan};

use super::{Need, Resources};
use crate::host;

/// Begins the refusal of a plan for which a machine is too small.
pub const DOES_NOT_FIT: &str = "the model does not fit in memory";

/// What the ranks of a network need, if all machines keep their synapses as this one does.
pub struct RankMemory<'a> {
    pub resources: &'a Resources,
    pub network: &'a Network,
}

impl Memory for RankMemory<'_> {
    fn holds(&self, plan: &Plan, machine: usize) -> bool {
        let ranks = plan.ranks_of(machine);
        let need = |nth| self.resources.need(self.network, plan, 0, ranks.start + nth as u32);
        !plan.working_machines()[machine]
            || least_bytes(&host::map_in_parallel(ranks.len(), need)) <= plan.machines()[machine].memory_bytes
    }

    fn check(&self, plan: &Plan) -> Result<(), String> {
        let mut needs = self.resources.needs(self.network, plan, 0).into_iter();
        for (machine, works) in plan.machines().iter().zip(plan.working_machines()) {
            let needs: Vec<_> = needs.by_ref().take(machine.ranks as usize).collect();
            if works && least_bytes(&needs) > machine.memory_bytes {
                let [least, available] = [least_bytes(&needs), machine.memory_bytes].map(ByteSize);
                let fix = self.remedy(&needs);
                return Err(format!(
                    "{DOES_NOT_FIT}: it needs {least} on a machine that has {available}; {fix}"
                ));
            }
        }
        Ok(())
    }
}

impl RankMemory<'_> {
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

fn least_bytes(needs: &[Need]) -> u64 {
    needs.iter().map(|need| need.least_bytes).fold(0, u64::saturating_add)
}
