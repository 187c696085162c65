//! Whether the blocks of one engine should stay as they are when it joins another.
//!
//! A few neurons that have had all threads to themselves are cut into many small blocks, and each block looks up every spike. Beside
//! many other neurons a few large blocks would do. That gains a little in each step, and costs a pause now.

use ranvier_model::Step;

use super::{BlockLayout, EngineLayout};

/// Cutting a block anew holds the run up for this many times as long as building its synapses takes. Their state is also copied out
/// and in, and ranks that stand at different steps take turns at that.
const PAUSE_OVER_BUILDING: f64 = 5.0;
/// A new block would be about this part of a thread's share.
const SHARE_A_BLOCK: f64 = 0.5;

impl EngineLayout {
    /// For each of its blocks, whether it should move whole into a `host` with so many `threads`, for the next so many `steps`.
    pub fn worth_moving(&self, host: &Self, threads: usize, steps: Step) -> Vec<bool> {
        let block_ns =
            SHARE_A_BLOCK * (self.total_ns(&self.blocks) + host.total_ns(&host.blocks)) / threads as f64;
        let runs =
            self.blocks.chunk_by(|a, b| a.population == b.population && a.neurons.end == b.neurons.start);
        let runs = Vec::from_iter(runs.map(|run| (run, self.can_move(&run[0]))));
        let (mut extra_ns, mut building_ns) = (0.0, 0.0f64);
        for (run, _) in runs.iter().filter(|it| it.1) {
            let (population, neurons) =
                (run[0].population, run[0].neurons.start..run[run.len() - 1].neurons.end);
            let least = (neurons.len() as u32).div_ceil(self.targets[&population].largest_block);
            let whole =
                BlockLayout { step_ns: self.estimate_ns(population, &neurons), neurons, ..run[0].clone() };
            let anew = self.parts(&whole, least.max((whole.step_ns / block_ns).ceil() as u32));
            extra_ns += self.total_ns(run) - self.total_ns(&anew);
            building_ns = anew.iter().map(|block| self.storing_ns(block)).fold(building_ns, f64::max);
        }
        let pays = extra_ns * f64::from(steps) / threads as f64 <= PAUSE_OVER_BUILDING * building_ns;
        runs.into_iter().flat_map(|(run, can_move)| run.iter().map(move |_| can_move && pays)).collect()
    }

    /// Only synapses with a state are dear to move. The weights of a static list are held in a form that depends on the engine.
    fn can_move(&self, block: &BlockLayout) -> bool {
        let inputs = self.inputs(block);
        inputs.iter().any(|spec| spec.is_ordered)
            && inputs.iter().all(|spec| spec.is_ordered || !spec.is_list())
    }

    fn total_ns(&self, blocks: &[BlockLayout]) -> f64 {
        blocks.iter().map(|block| self.estimate_ns(block.population, &block.neurons)).sum()
    }
}
