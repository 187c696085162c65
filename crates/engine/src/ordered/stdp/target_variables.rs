//! What synapses that follow equations read of their targets: the neurons' variables in the last steps and at each archived event,
//! and the variables that the targets hold for them.

use std::ops::Range;

use ranvier_equations::{LANES, OF_TARGET, Register};
use ranvier_model::{ElementType, Network, NeuronStates, Projection, StateColumn, Step};
use ranvier_simd::hints;
use ranvier_wiring::Listing;

use super::event_values::EventValues;
use super::pairing::place_and_slot;
use super::program::BoundProgram;
use super::shared::SharedByTargets;
use crate::StateError;
use crate::columns::{list_column, missing, read_lists};

/// So many neurons' last steps are saved side by side.
const NEURONS_TOGETHER: usize = 32;

/// Fills a column with one of the recordables of a block's neurons, from a place on that is a multiple of [`LANES`].
pub type ReadVariable<'a> = dyn Fn(usize, usize, &mut [f64]) + 'a;

#[derive(Default)]
pub struct TargetVariables {
    neurons: usize,
    variables: Vec<RecentValues>,
    /// The variables as each event in the archives found them.
    pub carried: EventValues,
    /// One for each projection with a shared form, except where several can use the same.
    pub shared: Vec<SharedByTargets>,
    update: Option<BoundProgram>,
    /// If there is none, the neurons' spikes are their events.
    condition: Option<BoundProgram>,
    registers: Vec<Register>,
}

/// A ring buffer with a column for each step.
struct RecentValues {
    /// As the synapse model writes it.
    name: String,
    /// `None` if the synapse model itself keeps it.
    recordable: Option<usize>,
    delay_steps: Step,
    /// If it is 1, only the present value is needed, and that is no state.
    steps: Step,
    values: Vec<f64>,
}

impl TargetVariables {
    /// For a block of so many `neurons`, onto which the projections of these `listings` read the same.
    pub fn new(listings: &[Listing], neurons: usize) -> Self {
        let (network, first) = (listings[0].network, &listings[0].network.projections[listings[0].index]);
        let Some(compiled) = first.synapse_equations().map(|it| &it.compiled) else { return Self::default() };
        let recordables = network.populations[first.target].dynamics.recordables();
        let variables =
            Vec::from_iter(compiled.target_variables.iter().enumerate().map(|(nth, variable)| {
                let projections = || listings.iter().map(|it| &network.projections[it.index]);
                let is_kept = projections().any(|it| Self::keeps_steps(network, it, nth));
                let reach = projections().map(|it| Self::reach(network, it)).max().filter(|_| is_kept);
                let steps = reach.map_or(1, |reach| reach + variable.delay_steps);
                let mut values = hints::with_huge_pages(neurons * steps as usize);
                values.resize(neurons * steps as usize, 0.0);
                RecentValues {
                    name: format!("{}{OF_TARGET}", variable.name),
                    recordable: recordables.iter().position(|it| it.0 == variable.name),
                    delay_steps: variable.delay_steps,
                    steps,
                    values,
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
    pub fn share(&mut self, listing: &Listing) -> usize {
        let (network, projection) = (listing.network, &listing.network.projections[listing.index]);
        let Some(compiled) = projection.synapse_equations().map(|it| &it.compiled) else { return 0 };
        let Some(form) = &compiled.shared else { return 0 };
        let is_same = |it: &SharedByTargets| form.ignores_delays && it.common.as_ref() == Some(&form.target);
        self.shared.iter().position(is_same).unwrap_or_else(|| {
            let delay_steps =
                network.delay_steps(projection).start() - projection.stdp().map_or(0, |it| it.axonal_steps);
            self.shared.push(SharedByTargets::new(listing.level, compiled, form, delay_steps, self.neurons));
            self.shared.len() - 1
        })
    }

    /// Fills `values` with what the synapses with some `words` see of a `variable` of their targets, together with the spikes of some
    /// `steps`. The targets have taken the step `now`. Before time 0 the variable was as it began.
    #[inline(always)]
    pub fn at_steps(
        &self,
        variable: usize,
        now: Step,
        (steps, words): (&[Step], &[u32]),
        values: &mut [f64],
    ) {
        let &RecentValues { delay_steps, steps: len, values: ref ring, .. } = &self.variables[variable];
        // A division for each synapse would cost more than all else.
        let (lap, neurons, indices) =
            (now - now % len, self.neurons as u32, bytemuck::cast_slice_mut(&mut values[..steps.len()]));
        for ((index, &step), &word) in indices.iter_mut().zip(steps).zip(words) {
            let since_lap = step.saturating_sub(delay_steps).wrapping_sub(lap);
            *index = u64::from(since_lap.min(since_lap.wrapping_add(len))) * u64::from(neurons)
                + place_and_slot(word).0 as u64;
        }
        look_up(ring, indices);
    }

    /// Takes in the variables after a `step`. If a condition decides which neurons have an event, it replaces those `places`.
    /// It calls `on_nan` with the place of a neuron and the name of what has become NaN for it.
    pub fn follow(
        &mut self,
        step: Step,
        read: &ReadVariable,
        places: &mut Vec<usize>,
        on_nan: &mut dyn FnMut(usize, &str),
    ) {
        let Self { neurons, variables, carried, update, condition, registers, .. } = self;
        for variable in variables.iter_mut() {
            let [last, now] =
                [step.saturating_sub(1), step].map(|step| (step % variable.steps) as usize * *neurons);
            match variable.recordable {
                // Only events carry it.
                Some(recordable) if variable.steps == 1 && update.is_none() && condition.is_none() => {
                    for first in places.iter().map(|place| place / LANES * LANES) {
                        read(recordable, first, &mut variable.values[first..(first + LANES).min(*neurons)]);
                    }
                }
                Some(recordable) => read(recordable, 0, &mut variable.values[now..][..*neurons]),
                None => variable.values.copy_within(last..last + *neurons, now),
            }
        }
        if condition.is_some() {
            places.clear();
        }
        for first in
            (0..*neurons).step_by(LANES).take_while(|_| step > 0 && (update.is_some() || condition.is_some()))
        {
            let len = LANES.min(*neurons - first);
            for program in update.iter().chain(&*condition) {
                program.make_room(registers);
                for &(register, variable) in &program.of_target {
                    registers[register].0[..len]
                        .copy_from_slice(&variables[variable].column(step, *neurons)[first..][..len]);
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
                    if let RecentValues { recordable: None, name, steps, values, .. } =
                        &mut variables[variable]
                    {
                        check(register, name);
                        values[(step % *steps) as usize * *neurons + first..][..len]
                            .copy_from_slice(&registers[register].0[..len]);
                    }
                }
            }
        }
        for &place in places.iter().filter(|_| !variables.is_empty()) {
            carried.push(place, &Vec::from_iter(variables.iter().map(|it| it.column(step, *neurons)[place])));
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

    /// How many numbers a checkpoint has of them, for some `places`.
    pub fn saved_len(&self, places: &Range<usize>) -> usize {
        let events = self.shared.iter().filter(|it| it.is_used).map(|it| &it.notes).chain([&self.carried]);
        let events = events
            .filter(|it| it.width > 0)
            .flat_map(|it| places.clone().map(|place| 1 + it.of(place).len()));
        events.sum::<usize>()
            + places.len() * self.rings().map(|(_, it)| 1 + it.steps as usize).sum::<usize>()
    }

    /// The variables whose last steps are kept, with their indices.
    fn rings(&self) -> impl Iterator<Item = (usize, &RecentValues)> {
        self.variables.iter().enumerate().filter(|it| it.1.steps > 1)
    }

    /// The columns for the neurons' own variables. Their names begin with the `prefix`.
    pub fn save(&self, prefix: &str, places: Range<usize>) -> Vec<StateColumn> {
        let recent = self.rings().map(|(nth, it)| {
            let (steps, mut bytes) =
                (it.steps as usize, vec![0; places.len() * it.steps as usize * size_of::<f64>()]);
            // A few neurons at a time, so that each cache line of the ring is fetched once.
            for (first, lists) in places
                .clone()
                .step_by(NEURONS_TOGETHER)
                .zip(bytes.as_chunks_mut().0.chunks_mut(NEURONS_TOGETHER * steps))
            {
                for (step, column) in it.values.chunks(self.neurons).enumerate() {
                    lists
                        .chunks_mut(steps)
                        .zip(&column[first..])
                        .for_each(|(list, value)| list[step] = value.to_le_bytes());
                }
            }
            let lengths = places.clone().map(|_| it.steps);
            StateColumn::of_lists(&format!("{prefix}recent.{nth}"), ElementType::F64, lengths, bytes)
        });
        let carried = (!self.variables.is_empty()).then(|| {
            let lists = places.clone().map(|place| self.carried.of(place));
            list_column(&format!("{prefix}carried"), ElementType::F64, lists, |it| it.to_le_bytes())
        });
        recent.chain(carried).collect()
    }

    /// Takes over the `states`, whose first neuron has the place `first`.
    pub fn load(&mut self, prefix: &str, first: usize, states: &NeuronStates) -> Result<(), StateError> {
        for (nth, variable) in self.variables.iter_mut().enumerate().filter(|it| it.1.steps > 1) {
            let name = format!("{prefix}recent.{nth}");
            for (place, list) in (first..).zip(read_lists(states, &name, f64::from_le_bytes)?) {
                if list.len() != variable.steps as usize {
                    return Err(missing(states, &name));
                }
                variable.values[place..]
                    .iter_mut()
                    .step_by(self.neurons)
                    .zip(list)
                    .for_each(|(own, value)| *own = value);
            }
        }
        if !self.variables.is_empty() {
            let lists = read_lists(states, &format!("{prefix}carried"), f64::from_le_bytes)?;
            (first..).zip(lists).for_each(|(place, list)| self.carried.replace(place, list));
        }
        Ok(())
    }
}

/// Replaces each of some `indices` by the bits of that item of a `ring`. Nearly each misses the cache, and the shorter this loop is,
/// the more of those misses are under way at once.
#[inline(never)]
fn look_up(ring: &[f64], indices: &mut [u64]) {
    indices.iter_mut().for_each(|index| *index = ring[*index as usize].to_bits());
}

impl RecentValues {
    #[inline]
    fn column(&self, step: Step, neurons: usize) -> &[f64] {
        &self.values[(step.saturating_sub(self.delay_steps) % self.steps) as usize * neurons..][..neurons]
    }
}
