//! What synapses read of their targets' variables: the values of the last steps, and those at each archived event.

use std::ops::Range;

use ranvier_equations::{LANES, OF_TARGET, Register};
use ranvier_model::{ElementType, Network, NeuronStates, Projection, StateColumn, Step};
use ranvier_wiring::Listing;

use super::program::BoundProgram;
use crate::StateError;
use crate::columns::{list_column, missing, read_lists};

/// Fills a column with one of the recordables of a block's neurons.
pub type ReadVariable<'a> = dyn Fn(usize, &mut [f64]) + 'a;

#[derive(Default)]
pub struct TargetVariables {
    neurons: usize,
    variables: Vec<RecentValues>,
    /// By place, the variables as each event in its archive found them, event after event.
    carried: Vec<Vec<f64>>,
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
    steps: Step,
    values: Vec<f64>,
}

impl TargetVariables {
    /// For a block of so many `neurons`, onto which the projections of these `listings` read the same.
    pub fn new(listings: &[Listing], neurons: usize) -> Self {
        let (network, first) = (listings[0].network, &listings[0].network.projections[listings[0].index]);
        let Some(compiled) = first.synapse_equations().map(|it| &it.compiled) else { return Self::default() };
        let reach =
            listings.iter().map(|it| Self::reach(network, &network.projections[it.index])).max().unwrap_or(0);
        let recordables = network.populations[first.target].dynamics.recordables();
        let variables = Vec::from_iter(compiled.target_variables.iter().map(|variable| RecentValues {
            name: format!("{}{OF_TARGET}", variable.name),
            recordable: recordables.iter().position(|it| it.0 == variable.name),
            delay_steps: variable.delay_steps,
            steps: reach + variable.delay_steps,
            values: vec![0.0; neurons * (reach + variable.delay_steps) as usize],
        }));
        Self {
            neurons,
            carried: vec![Vec::new(); if variables.is_empty() { 0 } else { neurons }],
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
        network.steps_to_sums(projection) + network.delay_steps(projection).end()
    }

    /// What a synapse sees of a `variable` together with its target's spikes of a `step`. Before time 0 it was as it began.
    #[inline]
    pub fn at_step(&self, variable: usize, place: usize, step: Step) -> f64 {
        self.variables[variable].column(step, self.neurons)[place]
    }

    /// The same for the event with this `index` in the target's archive, which begins with a sentinel.
    #[inline]
    pub fn at_event(&self, variable: usize, place: usize, index: usize) -> f64 {
        self.carried[place][(index - 1) * self.variables.len() + variable]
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
        let Self { neurons, variables, carried, update, condition, registers } = self;
        for variable in variables.iter_mut() {
            let [last, now] =
                [step.saturating_sub(1), step].map(|step| (step % variable.steps) as usize * *neurons);
            match variable.recordable {
                Some(recordable) => read(recordable, &mut variable.values[now..][..*neurons]),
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
            carried[place].extend(variables.iter().map(|it| it.column(step, *neurons)[place]));
        }
    }

    /// Drops what the oldest so many `events` of a neuron carried.
    pub fn forget(&mut self, place: usize, events: usize) {
        self.carried
            .get_mut(place)
            .into_iter()
            .for_each(|values| drop(values.drain(..events * self.variables.len())));
    }

    /// How many numbers [`Self::save`] gives.
    pub fn saved_len(&self, places: &Range<usize>) -> usize {
        let carried: usize =
            self.carried.get(places.clone()).into_iter().flatten().map(|it| 1 + it.len()).sum();
        carried + places.len() * self.variables.iter().map(|it| 1 + it.steps as usize).sum::<usize>()
    }

    /// The names of its columns begin with the `prefix`.
    pub fn save(&self, prefix: &str, places: Range<usize>) -> Vec<StateColumn> {
        let recent = self.variables.iter().enumerate().map(|(nth, it)| {
            let values = places.clone().flat_map(|place| it.values[place..].iter().step_by(self.neurons));
            let bytes = Vec::from_iter(values.flat_map(|value| value.to_le_bytes()));
            StateColumn::of_lists(
                &format!("{prefix}recent.{nth}"),
                ElementType::F64,
                places.clone().map(|_| it.steps),
                bytes,
            )
        });
        let carried = self.carried.get(places.clone()).filter(|_| !self.variables.is_empty()).map(|lists| {
            list_column(
                &format!("{prefix}carried"),
                ElementType::F64,
                lists.iter().map(Vec::as_slice),
                |it| it.to_le_bytes(),
            )
        });
        recent.chain(carried).collect()
    }

    /// Takes over the `states`, whose first neuron has the place `first`.
    pub fn load(&mut self, prefix: &str, first: usize, states: &NeuronStates) -> Result<(), StateError> {
        for (nth, variable) in self.variables.iter_mut().enumerate() {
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
            self.carried[first..].iter_mut().zip(lists).for_each(|(own, list)| *own = list);
        }
        Ok(())
    }
}

impl RecentValues {
    #[inline]
    fn column(&self, step: Step, neurons: usize) -> &[f64] {
        &self.values[(step.saturating_sub(self.delay_steps) % self.steps) as usize * neurons..][..neurons]
    }
}
