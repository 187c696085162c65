//! The memory that a handover takes beyond that of the plans before and after it.

use std::iter::zip;
use std::sync::Arc;

use ranvier_epoch::HandoverMemory;
use ranvier_model::{Network, Step};
use ranvier_plan::{Plan, Transfer};

use super::buffers::StateSizes;
use super::{ModelSizes, Resources};

/// State that moves is held as it was saved, as a message, and in the link's buffer.
const COPIES_ON_THE_WAY: f64 = 3.0;
/// The ranks stand still meanwhile, so this share of a machine's memory is free in their buffers for output.
const ALWAYS_FREE: f64 = 0.01;

/// For ranks that are run with these resources.
#[derive(Debug)]
pub struct HandoverEstimate {
    pub network: Arc<Network>,
    pub resources: Resources,
}

impl HandoverEstimate {
    /// What each machine of the `new` plan holds beside its ranks' own memory. `places` has the place of every old one.
    fn further_bytes(&self, [old, new]: [&Plan; 2], places: &[Option<usize>]) -> Vec<f64> {
        let (network, model) = (&*self.network, ModelSizes::of(&self.network));
        let sizes =
            StateSizes::new(&model, new.rates_hz(), &self.resources.awaited_ms).with_usual_archives(network);
        let (hosts, owned) = (new.hosts(), old.owned_by_each(network));
        let mut bytes = vec![0.0; new.machines().len()];
        for Transfer { from, to, neurons } in new.transfers(network, old, places) {
            for rank in from.into_iter().chain([to]) {
                bytes[hosts[rank as usize]] += COPIES_ON_THE_WAY * sizes.bytes(network, &neurons);
            }
        }
        // The neurons that stay may be cut into other blocks, and their state is held while those are built.
        for (old_place, place) in places.iter().enumerate() {
            if let Some(place) = place.filter(|&place| bytes[place] > 0.0) {
                let states = old.ranks_of(old_place).map(|rank| sizes.bytes(network, &owned[rank as usize]));
                bytes[place] += states.sum::<f64>();
            }
        }
        bytes
    }

    /// What each machine of a `plan` holds once its ranks have stored all that they ever will.
    fn held_bytes(&self, plan: &Plan) -> Vec<f64> {
        let mut bytes = vec![0.0; plan.machines().len()];
        for (host, need) in zip(plan.hosts(), self.resources.needs(&self.network, plan, Step::MAX)) {
            bytes[host] += need.expected_bytes as f64 + need.machine_bytes as f64;
        }
        bytes
    }
}

impl HandoverMemory for HandoverEstimate {
    fn has_room(&self, old: &Plan, new: &Plan, places: &[Option<usize>]) -> bool {
        // A spare that is relieved hands its neurons over too.
        let (mut new, mut places) = (new.clone(), places.to_vec());
        for (place, &machine) in places.iter_mut().zip(old.machines()).filter(|(place, _)| place.is_none()) {
            *place = Some(new.machines().len());
            new.add_idle_machine(machine);
        }
        let (new, places) = (&new, &places[..]);
        let further = self.further_bytes([old, new], places);
        let memory = |place: usize| new.machines()[place].memory_bytes as f64;
        let is_much = |&place: &usize| further[place] > ALWAYS_FREE * memory(place);
        let in_doubt = Vec::from_iter((0..further.len()).filter(is_much));
        // Most handovers move little, and are spared the count of every rank's memory.
        if in_doubt.is_empty() {
            return true;
        }
        let mut held = self.held_bytes(new);
        for (bytes, &place) in self.held_bytes(old).into_iter().zip(places) {
            place.into_iter().for_each(|place| held[place] = held[place].max(bytes));
        }
        in_doubt.into_iter().all(|place| held[place] + further[place] <= memory(place))
    }
}

#[cfg(test)]
mod tests {
    use ranvier_model::Model;
    use ranvier_plan::{Costs, Machine, Options, Placement};

    use super::*;
    use crate::resources::LayoutRequest;

    /// The weights take 8 MB, and the spikes that their targets hold back up to 130 MB.
    #[test]
    fn a_handover_needs_room_for_the_spikes_that_sparse_plastic_synapses_hold_back() {
        let model = "populations = [{name = 'A', size = 100_000, model = 'iaf_psc_exp'}]
            [[projections]]
            source = 'A'
            target = 'A'
            rule = {fixed_indegree = 10}
            weight = 1
            delay = 1
            synapse_model = 'stdp_synapse'";
        let network = Arc::new(Model::from_toml(model).unwrap().check().unwrap());
        let resources = Resources::new(&network, &LayoutRequest::default(), 100, 100).unwrap();
        let estimate = HandoverEstimate { network: network.clone(), resources };
        let has_room = |memory_mib: u64| {
            let options = Options { placement: Placement::Interleaved, ..Options::default() };
            let [old, new] = [1, 2].map(|count| {
                let machines = vec![Machine::new(1, 1, 1, memory_mib << 20); count];
                Plan::new(&network, &machines, &Costs::estimate(&network), &options)
            });
            estimate.has_room(&old, &new, &[Some(0)])
        };
        assert_eq!([550, 2000].map(has_room), [false, true]);
    }
}
