//! Making one engine of two, as when the neurons that a rank has inherited have caught up with its own.
//!
//! Any neuron can move by way of its saved state. But synapses with a state of their own then have to be built again, copied out and
//! copied in, while all other ranks wait. So their blocks move as they are, unless the layout would rather cut them anew.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{NeuronId, NeuronStates, Step};

use super::CpuEngine;
use super::block::Block;
use crate::layout::BlockLayout;
use crate::{BuildError, Config, Engine};

impl CpuEngine {
    pub(super) fn join(&mut self, other: Self, config: &Config, steps: Step) -> Result<(), BuildError> {
        assert_eq!(self.step, other.step, "a state is good for one step only");
        let (network, seeds) = (other.network(), other.builder.seeds);
        let all = neurons_of(self.layout.blocks.iter().chain(&other.layout.blocks));
        let is_alike =
            seeds == self.builder.seeds && (Arc::ptr_eq(&network, &self.network) || network == self.network);
        let mut is_moving = vec![false; other.layout.blocks.len()];
        // At step 0 the state follows from the network. The values that couple neurons lie outside their blocks.
        if is_alike && self.step > 0 && !network.is_coupled() {
            is_moving = other.layout.worth_moving(&self.layout, config.threads, steps);
        }
        let (moving, states) = other.take_apart(&is_moving);

        let mut shared = self.scheduler.write();
        for (planned, block) in moving {
            self.layout.blocks.push(planned);
            shared.blocks.push(block);
        }
        self.layout.blocks.sort_by_key(|planned| planned.neurons.start);
        shared.blocks.sort_by_key(|block| block.ids.start);
        drop(shared);
        self.restart(network, seeds, &all, config, self.step, true)?;
        Ok(self.load(&states)?)
    }

    /// Each block that `is_moving`, and all state that lies outside those.
    fn take_apart(mut self, is_moving: &[bool]) -> (Vec<(BlockLayout, Block)>, Vec<NeuronStates>) {
        let copied = self.layout.blocks.iter().zip(is_moving).filter(|it| !it.1).map(|it| it.0);
        let (copied, all) = (neurons_of(copied), neurons_of(self.layout.blocks.iter()));
        let states = if self.step > 0 { self.copy_state(&copied, &all) } else { Vec::new() };
        self.take_work();
        let blocks = mem::take(&mut self.scheduler.write().blocks);
        let blocks = mem::take(&mut self.layout.blocks).into_iter().zip(blocks);
        (blocks.zip(is_moving).filter(|it| *it.1).map(|it| it.0).collect(), states)
    }
}

/// Those of some `blocks`, in ascending ranges that do not touch.
fn neurons_of<'a>(blocks: impl Iterator<Item = &'a BlockLayout>) -> Vec<Range<NeuronId>> {
    let mut all = Vec::from_iter(blocks.map(|block| block.neurons.clone()));
    all.sort_by_key(|neurons| neurons.start);
    let runs = all.chunk_by(|a, b| a.end == b.start);
    runs.map(|run| run[0].start..run[run.len() - 1].end).collect()
}

#[cfg(test)]
mod tests {
    use ranvier_model::Model;
    use serde_json::json;

    use super::*;

    #[test]
    fn small_blocks_that_learn_move_whole_unless_many_steps_are_left() {
        let model = Model::from_tree(json!({
            "populations": [{"name": "A", "size": 20_000, "model": "iaf_psc_exp"}],
            "projections": [{"source": "A", "target": "A", "rule": {"fixed_indegree": 50}, "weight": 1, "delay": 1,
                "synapse_model": "stdp_synapse"}]}));
        let network = Arc::new(model.unwrap().check().unwrap());
        let config = Config { threads: 4, rates_hz: vec![100.0], cost_seed: Some(1), ..Config::default() };
        let blocks_after = |steps| {
            let [mut host, other] = [0..18_000, 18_000..20_000].map(|neurons| {
                let mut engine = CpuEngine::build(Arc::clone(&network), 1, &[neurons], &config, 0).unwrap();
                engine.advance(1, &mut Vec::new()).unwrap();
                engine
            });
            let before = other.layout.blocks.len();
            host.join(other, &config, steps).unwrap();
            let shared = host.scheduler.read();
            (before, shared.blocks.iter().filter(|block| block.ids.start >= 18_000).count())
        };
        let [(before, soon), (_, late)] = [10, Step::MAX].map(blocks_after);
        assert!(soon == before && late < before, "{before} became {soon} and {late}");
    }
}
