//! What synapses that follow equations read of their targets: the neurons' variables in the last steps and at each archived event,
//! and the variables that the targets hold for them.

use std::ops::Range;

use fearless_simd::Simd;
use ranvier_equations::{LANES, OF_TARGET, Register, StepDecay};
use ranvier_model::{ElementType, Network, NeuronStates, Projection, StateColumn, Step};
use ranvier_wiring::Listing;

use super::event_values::EventValues;
use super::program::BoundProgram;
use super::recent_values::{Ages, RecentValues};
use super::rows::Column;
use super::series;
use super::shared::SharedByTargets;
use crate::StateError;
use crate::columns::{list_column, missing, read_lists};

/// The columns with the last steps of a variable, whose index follows. Before format 7 no list was packed.
pub const RECENT: &str = "recent_packed";
pub const UNPACKED_RECENT: &str = "recent";
/// The column with the variables as each archived event found them.
pub const CARRIED: &str = "carried";

/// Fills a column with one of the recordables of a block's neurons, from a place on that is a multiple of [`LANES`].
pub type ReadVariable<'a> = dyn Fn(usize, usize, &mut [f64]) + 'a;

#[derive(Default)]
pub struct TargetVariables {
    neurons: usize,
    variables: Vec<TargetVariable>,
    /// The variables as each event in the archives found them.
    pub carried: EventValues,
    /// One for each projection with a shared form, except where several can use the same.
    pub shared: Vec<SharedByTargets>,
    update: Option<BoundProgram>,
    /// If there is none, the neurons' spikes are their events.
    condition: Option<BoundProgram>,
    registers: Vec<Register>,
}

struct TargetVariable {
    /// As the synapse model writes it.
    name: String,
    /// `None` if the synapse model itself keeps it.
    recordable: Option<usize>,
    delay_steps: Step,
    /// If they are of one step, only the present value is needed, and that is no state.
    recent: RecentValues,
}

impl TargetVariables {
    /// For a block of so many `neurons`, onto which the projections of these `listings` read the same.
    pub fn new(listings: &[Listing], neurons: usize) -> Self {
        let (network, first) = (listings[0].network, &listings[0].network.projections[listings[0].index]);
        let Some(compiled) = first.synapse_equations().map(|it| &it.compiled) else { return Self::default() };
        let recordables = network.populations[first.target].dynamics.recordables();
        let projections = Vec::from_iter(listings.iter().map(|it| &network.projections[it.index]));
        let variables =
            Vec::from_iter(compiled.target_variables.iter().enumerate().map(|(nth, variable)| {
                TargetVariable {
                    name: format!("{}{OF_TARGET}", variable.name),
                    recordable: recordables.iter().position(|it| it.0 == variable.name),
                    delay_steps: variable.delay_steps,
                    recent: RecentValues::new(neurons, Self::kept_steps(network, &projections, nth)),
                }
            }));
        Self {
            neurons,
            carried: EventValues::new(if variables.is_empty() { 0 } else { neurons }, variables.len(), true),
            shared: Vec::new(),
            variables,
            update: compiled
                .post_update
                .as_ref()
                .map(|it| BoundProgram::new(listings[0].level, it, |_| None)),
            condition: compiled
                .post_event
                .as_ref()
                .map(|it| BoundProgram::new(listings[0].level, it, |_| None)),
            registers: Vec::new(),
        }
    }

    /// How many steps of its `nth` variable a target keeps for the `projections` of one input.
    pub fn kept_steps(network: &Network, projections: &[&Projection], nth: usize) -> Step {
        let compiled = &projections[0].synapse_equations().expect("it reads variables").compiled;
        let is_kept = projections.iter().any(|it| Self::keeps_steps(network, it, nth));
        let reach = projections.iter().map(|it| Self::reach(network, it)).max().filter(|_| is_kept);
        reach.map_or(1, |reach| reach + compiled.target_variables[nth].delay_steps)
    }

    /// For how many of its last steps a `projection` may ask a target, apart from the delay of the variable itself.
    pub fn reach(network: &Network, projection: &Projection) -> Step {
        network.steps_to_sums(projection) + network.delay_steps(projection).end().max(&1)
    }

    /// Whether a target has to keep the last steps of the `nth` variable that a `projection` reads, and not only the present one.
    pub fn keeps_steps(network: &Network, projection: &Projection, nth: usize) -> bool {
        let compiled = &projection.synapse_equations().expect("it reads variables").compiled;
        let (variable, recordables) =
            (&compiled.target_variables[nth], network.populations[projection.target].dynamics.recordables());
        compiled.is_read_by_on_pre[nth]
            || variable.delay_steps > 0
            || recordables.iter().all(|it| it.0 != variable.name)
    }

    /// Gives the projection of a `listing` the variables that its targets hold, and says which of the `shared` those are.
    /// Unless it `needs_notes`, those stay as they are at time 0, so it never shares them with a projection that does.
    pub fn share(&mut self, listing: &Listing, needs_notes: bool) -> usize {
        let (network, projection) = (listing.network, &listing.network.projections[listing.index]);
        let Some(compiled) = projection.synapse_equations().map(|it| &it.compiled) else { return 0 };
        let Some(form) = &compiled.shared else { return 0 };
        let is_same = |it: &SharedByTargets| {
            form.ignores_delays && it.is_used == needs_notes && it.common.as_ref() == Some(&form.target)
        };
        self.shared.iter().position(is_same).unwrap_or_else(|| {
            let delay_steps =
                network.delay_steps(projection).start() - projection.stdp().map_or(0, |it| it.axonal_steps);
            let mut shared = SharedByTargets::new(listing.level, compiled, form, delay_steps, self.neurons);
            shared.is_used = needs_notes;
            self.shared.push(shared);
            self.shared.len() - 1
        })
    }

    /// Fills `values` with what the synapses with some `words` see of a `variable` of their targets, together with the spikes of some
    /// `steps`. The targets have taken the step `now`. Before time 0 the variable was as it began.
    #[inline(always)]
    pub fn at_steps<S: Simd>(
        &self,
        simd: S,
        variable: usize,
        now: Step,
        seen: (&[Step], &[u32]),
        columns: (&mut Column<f64>, &mut Ages),
    ) {
        let TargetVariable { delay_steps, recent, .. } = &self.variables[variable];
        recent.look_up(simd, [now, *delay_steps], seen, columns);
    }

    /// Gives the `values` that a pass sees of a `variable` of all neurons, after the step `now`.
    pub fn read_present(&self, variable: usize, now: Step, read: &ReadVariable, values: &mut [f64]) {
        match &self.variables[variable] {
            &TargetVariable { recordable: Some(recordable), delay_steps: 0, .. } => {
                read(recordable, 0, values)
            }
            kept => kept.recent.read(now.saturating_sub(kept.delay_steps), values),
        }
    }

    /// Takes in the variables after a `step`, in which some recordables have only taken their `decays`, but for the neurons at some
    /// `places`, which have fired. If a condition decides which neurons have an event, it replaces those `places`.
    /// It calls `on_nan` with the place of a neuron and the name of what has become NaN for it.
    pub fn follow(
        &mut self,
        step: Step,
        read: &ReadVariable,
        decays: &[Option<StepDecay>],
        places: &mut Vec<usize>,
        on_nan: &mut dyn FnMut(usize, &str),
    ) {
        let Self { neurons, variables, carried, update, condition, registers, .. } = self;
        let are_all_read = update.is_some() || condition.is_some();
        for TargetVariable { recordable, recent, .. } in variables.iter_mut() {
            let Some(recordable) = *recordable else {
                recent.add_repeat(step);
                continue;
            };
            let decay = decays.get(recordable).copied().flatten().filter(|_| !are_all_read);
            let value_of = |place: usize| {
                let mut values = [0.0; LANES];
                read(recordable, place / LANES * LANES, &mut values[..=place % LANES]);
                values[place % LANES]
            };
            if recent.steps() == 1 && !are_all_read {
                // Only events carry it.
                let values = recent.add_copy(step);
                places.iter().for_each(|&place| values[place] = value_of(place));
            } else if decay.is_some_and(|decay| recent.try_add_decay(step, decay)) {
                places.iter().for_each(|&place| recent.jump(step, place, value_of(place)));
                let sampled = step as usize % *neurons;
                debug_assert_eq!(recent.value(step, sampled).to_bits(), value_of(sampled).to_bits());
            } else {
                read(recordable, 0, recent.add_copy(step));
            }
        }
        if condition.is_some() {
            places.clear();
        }
        for first in (0..*neurons).step_by(LANES).take_while(|_| step > 0 && are_all_read) {
            let len = LANES.min(*neurons - first);
            for program in update.iter().chain(&*condition) {
                program.make_room(registers);
                for &(register, variable) in &program.of_target {
                    let TargetVariable { delay_steps, recent, .. } = &variables[variable];
                    let values = recent.column(step.saturating_sub(*delay_steps));
                    registers[register].0[..len].copy_from_slice(&values[first..][..len]);
                }
                program.event_step.into_iter().for_each(|register| registers[register].0.fill(step.into()));
                program.run(registers, len);
                let mut check = |register: usize, name: &str| {
                    let values = &registers[register].0[..len];
                    if program.has_nan(values) {
                        (first..).zip(values).filter(|it| it.1.is_nan()).for_each(|it| on_nan(it.0, name));
                    }
                };
                if let Some(result) = program.result {
                    check(result, "the post_event");
                    let holds =
                        (first..).zip(&registers[result].0[..len]).filter(|(_, holds)| **holds == 1.0);
                    places.extend(holds.map(|(place, _)| place));
                    continue;
                }
                for &(register, variable) in &program.of_target {
                    if let TargetVariable { recordable: None, name, recent, .. } = &mut variables[variable] {
                        check(register, name);
                        recent.column_mut(step)[first..][..len]
                            .copy_from_slice(&registers[register].0[..len]);
                    }
                }
            }
        }
        for &place in places.iter().filter(|_| !variables.is_empty()) {
            let values =
                variables.iter().map(|it| it.recent.value(step.saturating_sub(it.delay_steps), place));
            carried.push(place, values);
        }
    }

    /// Takes the variables that the neuron at a `place` holds for the projections with the `nth` of the `shared` through its event
    /// in a `step`, which has so many `later` ones in the archive.
    pub fn take_event(&mut self, nth: usize, place: usize, step: Step, later: usize) {
        let carries = if self.variables.is_empty() { &[] } else { self.carried.at_depth(place, later) };
        self.shared[nth].take_event(place, step, carries);
    }

    /// Drops what the oldest so many `events` of a neuron carried.
    pub fn forget(&mut self, place: usize, events: usize) {
        let shared = self.shared.iter_mut().filter(|it| it.is_used).map(|it| &mut it.notes);
        shared.chain([&mut self.carried]).filter(|it| it.width > 0).for_each(|it| it.forget(place, events));
    }

    /// Keeps only what those events of a neuron carried whose index in its archive `is_kept`.
    pub fn retain(&mut self, place: usize, is_kept: impl Fn(usize) -> bool) {
        // The notes have one for the archive's sentinel.
        let shared = self.shared.iter_mut().filter(|it| it.is_used).map(|it| (&mut it.notes, 0));
        for (values, first) in shared.chain([(&mut self.carried, 1)]).filter(|it| it.0.width > 0) {
            let kept = (first..).zip(values.of(place).chunks(values.width)).filter(|it| is_kept(it.0));
            values.replace(place, kept.flat_map(|it| it.1).copied().collect());
        }
    }

    /// How many numbers a checkpoint has of them, for some `places`.
    pub fn saved_len(&self, places: &Range<usize>) -> usize {
        let events = self.shared.iter().filter(|it| it.is_used).map(|it| &it.notes).chain([&self.carried]);
        let events = events
            .filter(|it| it.width > 0)
            .flat_map(|it| places.clone().map(|place| 1 + it.of(place).len()));
        events.sum::<usize>()
            + places.len() * self.rings().map(|(_, it)| 1 + it.steps() as usize).sum::<usize>()
    }

    /// The variables whose last steps are kept, with their indices.
    fn rings(&self) -> impl Iterator<Item = (usize, &RecentValues)> {
        self.variables.iter().map(|it| &it.recent).enumerate().filter(|it| it.1.steps() > 1)
    }

    /// The columns for the neurons' own variables. Their names begin with the `prefix`.
    pub fn save(&self, prefix: &str, places: Range<usize>) -> Vec<StateColumn> {
        let recent = self.rings().map(|(nth, it)| {
            let (mut lengths, mut bytes) = (Vec::new(), Vec::new());
            it.visit_lists(places.clone(), |list| lengths.push(series::pack(list, &mut bytes) as u32));
            StateColumn::of_lists(&format!("{prefix}{RECENT}.{nth}"), ElementType::U64, lengths, bytes)
        });
        let carried = (!self.variables.is_empty()).then(|| {
            let lists = places.clone().map(|place| self.carried.of(place));
            list_column(&format!("{prefix}{CARRIED}"), ElementType::F64, lists, |it| it.to_le_bytes())
        });
        recent.chain(carried).collect()
    }

    /// Takes over the `states`, whose first neuron has the place `first`.
    pub fn load(&mut self, prefix: &str, first: usize, states: &NeuronStates) -> Result<(), StateError> {
        let rings = self.variables.iter_mut().map(|it| &mut it.recent).enumerate();
        for (nth, recent) in rings.filter(|it| it.1.steps() > 1) {
            let old_name = format!("{prefix}{UNPACKED_RECENT}.{nth}");
            let is_old = states.column(&old_name).is_some();
            let name = if is_old { old_name } else { format!("{prefix}{RECENT}.{nth}") };
            let (steps, mut set) = (recent.steps() as usize, recent.loader());
            for (place, words) in (first..).zip(read_lists(states, &name, std::convert::identity)?) {
                let list = series::unpack(&words, steps).filter(|_| !is_old || words.len() == steps);
                set(place, &list.ok_or_else(|| missing(states, &name))?);
            }
        }
        if !self.variables.is_empty() {
            let lists = read_lists(states, &format!("{prefix}{CARRIED}"), f64::from_le_bytes)?;
            (first..).zip(lists).for_each(|(place, list)| self.carried.replace(place, list));
        }
        Ok(())
    }
}
