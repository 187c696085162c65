//! When an input takes its [passes](super::passes), and the sums that the projections of one number share.

use std::ops::Range;

use ranvier_equations::SummedVariable;
use ranvier_model::{NeuronId, Seeds, Step};
use ranvier_wiring::Listing;

use super::passes::{BoundSweep, Moment, SweepScratch};
use super::projection::{PlasticProjection, Rule, StdpScratch};
use super::synapses::stdp_of;
use super::{ReadVariable, StdpInput};
use crate::coupling::ValueHistories;
use crate::neurons::{FLUSH_EVERY, SummedInput, SummedInto};
use crate::ordered::StepPass;

/// The passes of one projection of the model file. Its sums cover all its pairs of populations that end on the block.
pub struct PassGroup {
    /// Where those are among the projections of their input.
    members: Range<usize>,
    /// By the number of a sum, its value for each place.
    sums: Vec<Vec<f64>>,
    /// What the targets do with a sum, with the name and the number of that.
    summed: Vec<(SummedInto, String, usize)>,
    /// The places of the projection's targets.
    places: Vec<Range<usize>>,
}

impl PassGroup {
    /// One for each projection of the model file among some `listings` that has any passes.
    pub fn all(listings: &[Listing], projections: &[Box<PlasticProjection>]) -> Vec<Self> {
        let (mut groups, mut end) = (Vec::new(), 0);
        for same in projections.chunk_by(|a, b| a.synapses.number == b.synapses.number) {
            let members = end..end + same.len();
            end = members.end;
            if same[0].passes.is_some() {
                groups.push(Self::new(&listings[members.start], &same[0].synapses.table.neurons, members));
            }
        }
        groups
    }

    fn new(listing: &Listing, block: &Range<NeuronId>, members: Range<usize>) -> Self {
        let (network, projection) = (listing.network, &listing.network.projections[listing.index]);
        let (target, view) = (&network.populations[projection.target], network.ends(projection).targets.view);
        let variables = projection.synapse_equations().into_iter().flat_map(|it| &it.compiled.summed);
        let sums = stdp_of(listing).passes().step.iter().flat_map(|it| &it.summed);
        let summed = variables.zip(sums).map(|(SummedVariable { name, .. }, &sum)| {
            let variable = target.dynamics.state_variables().iter().position(|it| it == name);
            (variable.map_or(SummedInto::Current, SummedInto::Variable), format!("{name}_post"), sum)
        });
        let block = block.start - target.neurons.start..block.end - target.neurons.start;
        let places = Vec::from_iter(view.positions(&block).map(|it| (view.index(it) - block.start) as usize));
        Self {
            members,
            sums: Vec::new(),
            summed: summed.collect(),
            places: places.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[0] + run.len()).collect(),
        }
    }

    /// Sets the sums that a `sweep` adds up to 0, for so many `neurons`.
    fn begin_sums(&mut self, sweep: &BoundSweep, neurons: usize) {
        for nth in sweep.sums() {
            self.sums.resize_with(self.sums.len().max(nth + 1), Vec::new);
            self.sums[nth].clear();
            self.sums[nth].resize(neurons, 0.0);
        }
    }
}

impl StdpInput {
    /// Adds up the sums of time 0. Call it when the synapses have their first values.
    pub(super) fn take_first_sums(&mut self) {
        for group in &mut self.passes {
            let scratch = &mut SweepScratch::default();
            let count =
                self.projections[group.members.start].passes.as_ref().map_or(0, |it| it.periods.len());
            let members = group.members.clone();
            for (nth, member) in (0..=count).flat_map(|nth| members.clone().map(move |it| (nth, it))) {
                let projection = &mut *self.projections[member];
                let (passes, rule) =
                    (projection.passes.as_ref().expect("it has passes"), projection.rule.equations());
                let Some(sweep) = passes.pass(rule, nth).and_then(|it| it.at_start.as_ref()) else {
                    continue;
                };
                let sweep = BoundSweep::new(projection.synapses.level, sweep, rule);
                if member == group.members.start {
                    group.begin_sums(&sweep, self.neurons.len());
                }
                let moment = Moment {
                    pass: nth,
                    step: 0,
                    time: Some(0),
                    least_value: None,
                    keys: &passes.keys,
                    sources: None,
                    read: &|_, _| (),
                };
                sweep.run((&mut projection.synapses, rule), &moment, &mut group.sums, scratch);
            }
        }
    }

    /// Gives the random numbers of its passes and of `on_pre` the `seeds` of a run.
    pub(super) fn seed_passes(&mut self, seeds: Seeds) {
        self.projections.iter_mut().filter_map(|it| it.passes.as_mut()).for_each(|it| it.keys.seed(seeds));
        for projection in &mut self.projections {
            if let Rule::Equations(rule) = &mut projection.rule {
                rule.keys.seed(seeds);
            }
        }
    }

    /// For each of its projections whose passes read their sources, the index and those sources.
    pub(super) fn sources_of_passes(&self) -> Vec<(usize, Vec<NeuronId>)> {
        let readers =
            self.projections.iter().filter(|it| it.passes.as_ref().is_some_and(|it| it.sources.is_some()));
        readers.map(|it| (it.index, it.synapses.table.rows().map(|row| row.0).collect())).collect()
    }

    /// Shows those passes the `histories` that they read from now on.
    pub(super) fn connect_passes(&mut self, histories: &ValueHistories) {
        for PlasticProjection { passes, synapses, .. } in self.projections.iter_mut().map(|it| &mut **it) {
            passes
                .iter_mut()
                .flat_map(|it| &mut it.sources)
                .for_each(|it| it.connect(histories, &synapses.table));
        }
    }

    /// Where its step pass comes among the spikes that it takes before a step. An input with such a pass has only one group.
    pub(super) fn order_of_step_pass(
        listings: &[Listing],
        projections: &[Box<PlasticProjection>],
    ) -> Option<StepPass> {
        // A spike that has arrived by the beginning of a step is taken only then, if its input lags.
        let takes_spikes_late = projections.iter().any(|it| it.synapses.input_lag > 0);
        let order = if takes_spikes_late { StepPass::AfterSpikes } else { StepPass::BeforeSpikes };
        listings[0].network.projections[listings[0].index].has_step_pass().then_some(order)
    }

    /// Takes the pass before a `step`. It may `read` the targets' variables.
    pub(super) fn pass_before(&mut self, step: Step, read: &ReadVariable, scratch: &mut StdpScratch) {
        let taken = if self.step_pass == Some(StepPass::AfterSpikes) { step } else { step - 1 };
        let targets = self.targets.before(step);
        if taken < step {
            let mut has_new_forms = false;
            self.projections
                .iter_mut()
                .for_each(|it| has_new_forms |= it.make_changes(step, &targets, scratch));
            if has_new_forms {
                self.note_forms();
            }
        }
        let targets = self.targets.before(step);
        for projection in &mut self.projections {
            // An event that a synapse sees at once is otherwise found only in the next step.
            let is_at_once =
                projection.synapses.sees_target_at_once && projection.synapses.clock_after(taken) < step;
            projection.catch_up_for_pass(taken + Step::from(is_at_once), &targets, scratch);
        }
        let nth = self.projections[0].passes.as_ref().map_or(0, |it| it.periods.len());
        self.take_pass((0, nth), [step - 1, taken, step], read, scratch);
        let PassGroup { sums, summed, .. } = &self.passes[0];
        for (_, name, nth) in summed {
            if sums[*nth].iter().fold(false, |any, sum| any | sum.is_nan()) {
                for place in (0..self.neurons.len()).filter(|&place| sums[*nth][place].is_nan()) {
                    self.projections
                        .iter_mut()
                        .for_each(|it| it.synapses.note_invalid_target(step, place, name));
                }
            }
        }
    }

    /// Takes the periodic passes that come at the end of a `step`.
    #[inline]
    pub(super) fn passes_after(&mut self, step: Step, read: &ReadVariable, scratch: &mut StdpScratch) {
        for group in 0..self.passes.len() {
            let members = self.passes[group].members.clone();
            for nth in 0.. {
                let passes = self.projections[members.start].passes.as_ref().expect("it has passes");
                let Some(period) = passes.periods.get(nth) else { break };
                if period.next(step) == step {
                    let (targets, catches_up) = (self.targets.before(step + 1), passes.catches_up[nth]);
                    for projection in self.projections[members.clone()].iter_mut().filter(|_| catches_up) {
                        projection.catch_up_for_pass(step, &targets, scratch);
                    }
                    self.take_pass((group, nth), [step; 3], read, scratch);
                }
            }
        }
    }

    /// Runs the sweeps of the `nth` pass of a `group`. The targets are as they are after the step `now`, the synapses have `taken`
    /// the spikes for a step, and the pass belongs to a `step`.
    fn take_pass(
        &mut self,
        (group, nth): (usize, usize),
        [now, taken, step]: [Step; 3],
        read: &ReadVariable,
        scratch: &mut StdpScratch,
    ) {
        let (group, variables) = (&mut self.passes[group], &self.targets.variables);
        let read = |variable: usize, values: &mut [f64]| variables.read_present(variable, now, read, values);
        for sweep in 0.. {
            for (member, projection) in self.projections[group.members.clone()].iter_mut().enumerate() {
                let PlasticProjection { synapses, rule, passes, .. } = &mut **projection;
                let (passes, rule) = (passes.as_mut().expect("it has passes"), rule.equations());
                let (sweeps, keys, sources) = passes.sweeps(synapses.level, rule, nth);
                // All members have the same sweeps, but for their form.
                let Some(sweep) = sweeps.get(sweep) else { return };
                if member == 0 {
                    group.begin_sums(sweep, self.neurons.len());
                }
                // The synapses lag behind their targets, and take no steps before their own time 0.
                let time = (taken + synapses.axonal_steps).checked_sub(synapses.lookahead);
                let moment = Moment {
                    pass: nth,
                    step,
                    time: time.or((now == step).then_some(0)),
                    least_value: (now < step && step.is_multiple_of(FLUSH_EVERY))
                        .then_some(synapses.least_value),
                    keys,
                    sources,
                    read: &read,
                };
                sweep.run((synapses, rule), &moment, &mut group.sums, &mut scratch.sweeps);
            }
        }
    }

    /// Shows `visit` each sum that the step pass has left for the targets.
    pub(super) fn visit_summed(&self, visit: &mut dyn FnMut(SummedInput)) {
        for PassGroup { sums, summed, places, .. } in &self.passes {
            summed.iter().for_each(|&(into, _, nth)| visit(SummedInput { into, places, sums: &sums[nth] }));
        }
    }
}
