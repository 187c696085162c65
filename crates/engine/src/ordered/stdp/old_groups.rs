//! Loading the states of numerics 9 and earlier, for rules with a `post_update` or a `post_event`.
//!
//! Such projections then shared an input if those statements happened to compile alike, and the input's columns were called
//! `projections.P.targets.*` after its first projection. The inputs of today may join several of those, or be parts of one.
//! Alike inputs have seen the same events and values, but each has kept only as much of them as its own synapses need.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use ranvier_equations::CompiledSynapse;
use ranvier_model::{ElementType, Network, NeuronStates, Projection, StateColumn, Step};

use super::saving::{ARCHIVES, TARGET_NOTES, column_prefix, queue_prefix};
use super::target_variables::{CARRIED, RECENT, UNPACKED_RECENT};
use super::{TargetVariables, series};
use crate::StateError;
use crate::columns::{ColumnNames, list_column, missing, read_lists};
use crate::ordered::groups::{Reading, grouped, has_target_statements, share_an_input};
use crate::ordered::pending::PendingEvents;

/// The step of an event, and how many later ones of that step there are. Events are in the order of these.
type EventKey = (i64, Reverse<usize>);

struct OldState<'a> {
    network: &'a Network,
    states: &'a NeuronStates,
    now: Step,
    /// For each projection, the first ones of the old inputs that it may have belonged to. A state does not say which it was.
    origins: BTreeMap<usize, Vec<usize>>,
}

/// The `states` of some neurons of a `population` after the step `now`, with today's columns in the place of such old ones.
pub fn with_present_groups(
    network: &Network,
    population: usize,
    mut states: NeuronStates,
    now: Step,
) -> Result<NeuronStates, StateError> {
    let all = &network.projections;
    let projections =
        (0..all.len()).filter(|&it| all[it].target == population && has_target_statements(&all[it]));
    let is_first = |index: &usize| states.column(&old_name(*index, ARCHIVES[0])).is_some();
    let firsts = Vec::from_iter(projections.clone().filter(is_first));
    if firsts.is_empty() {
        return Ok(states);
    }
    let origins = projections.clone().map(|index| {
        let origins = origins_of(all, index, &firsts);
        Ok((index, origins.ok_or_else(|| missing(&states, &old_name(index, ARCHIVES[0])))?))
    });
    let old = OldState { network, states: &states, now, origins: origins.collect::<Result<_, _>>()? };
    let mut columns = Vec::new();
    for group in grouped(network, projections) {
        columns.extend(old.events(&group)?);
        columns.extend(old.recent_values(&group)?);
    }
    let (queues, taken) = old.queues()?;
    columns.extend(queues);
    // A queue that no input has taken stays, so that the load fails.
    let is_replaced = |name: &str| match firsts.iter().find_map(|&it| name.strip_prefix(&old_name(it, ""))) {
        Some(quantity) => !quantity.contains(PendingEvents::STEM) || taken.contains(name),
        None => columns.iter().any(|it| it.name == name),
    };
    states.columns.retain(|it| !is_replaced(&it.name));
    states.columns.extend(columns);
    Ok(states)
}

fn old_name(first: usize, quantity: &str) -> String {
    ColumnNames(first).of(&format!("targets.{quantity}"))
}

fn compiled(projection: &Projection) -> &CompiledSynapse {
    &projection.synapse_equations().expect("it has statements").compiled
}

/// Those of the `firsts` in whose input the projection with an `index` may have been. `None` if that cannot be told.
fn origins_of(all: &[Projection], index: usize, firsts: &[usize]) -> Option<Vec<usize>> {
    if firsts.contains(&index) {
        return Some(vec![index]);
    }
    let own = &all[index];
    let earlier =
        firsts.iter().copied().filter(|&it| it < index && Reading::of(&all[it]) == Reading::of(own));
    // The order of a routine followed settings that a fork may have changed, so only what it computes can tell.
    let computes_alike = |other| {
        let routines = |it| [&compiled(it).post_update, &compiled(it).post_event];
        zip(routines(other), routines(own)).all(|pair| match pair {
            (Some(theirs), Some(ours)) => theirs.computes_like(ours),
            (theirs, ours) => theirs == ours,
        })
    };
    let alike = earlier.clone().filter(|&it| share_an_input(&all[it], own) || computes_alike(&all[it]));
    let (alike, earlier) = (Vec::from_iter(alike), Vec::from_iter(earlier));
    if alike.is_empty() { (earlier.len() == 1).then_some(earlier) } else { Some(alike) }
}

/// The keys of the events of some ascending `steps`.
fn keys(steps: &[i64]) -> impl Iterator<Item = EventKey> {
    steps.chunk_by(i64::eq).flat_map(|same| (0..same.len()).rev().map(|later| (same[0], Reverse(later))))
}

fn f64_lists(name: &str, lists: &[Vec<f64>]) -> StateColumn {
    list_column(name, ElementType::F64, lists.iter().map(Vec::as_slice), |it| it.to_le_bytes())
}

impl OldState<'_> {
    fn firsts_of(&self, group: &[usize]) -> BTreeSet<usize> {
        group.iter().flat_map(|it| &self.origins[it]).copied().collect()
    }

    fn f64s(&self, name: &str) -> Result<Vec<Vec<f64>>, StateError> {
        read_lists(self.states, name, f64::from_le_bytes)
    }

    /// The columns of a `group` with all events that any of its old inputs has kept, and its projections' notes of those.
    fn events(&self, group: &[usize]) -> Result<Vec<StateColumn>, StateError> {
        let width = compiled(&self.network.projections[group[0]]).target_variables.len();
        // For each neuron, the two traces of each event and then what it carries.
        let mut events = vec![BTreeMap::<EventKey, Vec<f64>>::new(); self.states.neurons.len()];
        for first in self.firsts_of(group) {
            let steps =
                read_lists(self.states, &old_name(first, ARCHIVES[0]), |it| u32::from_le_bytes(it).into())?;
            let parts =
                [(ARCHIVES[1], 1), (ARCHIVES[2], 1), (CARRIED, width)].into_iter().filter(|it| it.1 > 0);
            let mut own = Vec::from_iter(steps.iter().map(|it| vec![Vec::new(); it.len()]));
            for (name, width) in parts.map(|(quantity, width)| (old_name(first, quantity), width)) {
                for (own, list) in own.iter_mut().zip(self.f64s(&name)?) {
                    if list.len() != own.len() * width {
                        return Err(missing(self.states, &name));
                    }
                    own.iter_mut().zip(list.chunks(width)).for_each(|(own, values)| own.extend(values));
                }
            }
            events
                .iter_mut()
                .zip(steps.iter().zip(own))
                .for_each(|(all, (steps, own))| all.extend(keys(steps).zip(own)));
        }
        let name = |quantity: &str| column_prefix(self.network, group[0]) + quantity;
        let steps =
            Vec::from_iter(events.iter().map(|it| Vec::from_iter(it.keys().map(|key| key.0 as Step))));
        let mut columns =
            vec![list_column(&name(ARCHIVES[0]), ElementType::U32, steps.iter().map(Vec::as_slice), |it| {
                it.to_le_bytes()
            })];
        for (quantity, part) in [(ARCHIVES[1], 0..1), (ARCHIVES[2], 1..2), (CARRIED, 2..2 + width)] {
            let lists =
                events.iter().map(|it| it.values().flat_map(|it| &it[part.clone()]).copied().collect());
            columns.extend((!part.is_empty()).then(|| f64_lists(&name(quantity), &Vec::from_iter(lists))));
        }
        for &index in group.iter().filter(|_| self.firsts_of(group).len() > 1) {
            columns.extend(self.notes(group, index, &events)?);
        }
        Ok(columns)
    }

    /// The notes of the projection with an `index`, if it has any, with one for each of the `events` of its `group`. Where it had
    /// none, its synapses read none, so a copy of the nearest will do. But the projections that share its notes may read that.
    fn notes(
        &self,
        group: &[usize],
        index: usize,
        events: &[BTreeMap<EventKey, Vec<f64>>],
    ) -> Result<Option<StateColumn>, StateError> {
        let name = |index: usize| ColumnNames(index).of(TARGET_NOTES);
        let form_of = |index: usize| {
            compiled(&self.network.projections[index])
                .shared
                .as_ref()
                .filter(|_| self.states.column(&name(index)).is_some())
        };
        let Some(form) = form_of(index) else { return Ok(None) };
        let is_common = |it: usize| {
            form_of(it).is_some_and(|it| form.ignores_delays && it.ignores_delays && it.target == form.target)
        };
        let mut known = vec![BTreeMap::<EventKey, Vec<f64>>::new(); events.len()];
        for other in group.iter().copied().filter(|&it| it == index || is_common(it)) {
            for (known, list) in known.iter_mut().zip(self.f64s(&name(other))?) {
                let notes = list.chunks(1 + 2 * form.target.variables.len());
                let steps = Vec::from_iter(notes.clone().map(|note| note[0] as i64));
                known.extend(keys(&steps).zip(notes.map(<[f64]>::to_vec)));
            }
        }
        let lists = known.iter().zip(events).map(|(known, events)| {
            let Some(((_, earliest), (last, _))) = known.first_key_value().zip(known.last_key_value()) else {
                return Vec::new();
            };
            let before_all = known.iter().rfind(|it| events.keys().next().is_none_or(|first| it.0 < first));
            let of_events =
                events.keys().take_while(|key| *key <= last).map(|key| known.range(..=key).next_back());
            [before_all]
                .into_iter()
                .chain(of_events)
                .flat_map(|it| it.map_or(earliest, |it| it.1))
                .copied()
                .collect()
        });
        Ok(Some(f64_lists(&name(index), &Vec::from_iter(lists))))
    }

    /// The columns of a `group` with the last steps of its targets' variables. What no old input has kept, no synapse reads.
    fn recent_values(&self, group: &[usize]) -> Result<Vec<StateColumn>, StateError> {
        let (network, mut columns) = (self.network, Vec::new());
        let members = Vec::from_iter(group.iter().map(|&it| &network.projections[it]));
        for nth in 0..compiled(members[0]).target_variables.len() {
            let steps = TargetVariables::kept_steps(network, &members, nth);
            if steps == 1 {
                continue;
            }
            let name = format!("{}{RECENT}.{nth}", column_prefix(network, group[0]));
            let rings =
                self.firsts_of(group).into_iter().filter_map(|first| self.ring(first, nth).transpose());
            let rings = rings.collect::<Result<Vec<_>, _>>()?;
            let lists = (0..self.states.neurons.len()).map(|place| {
                let readings = Vec::from_iter(rings.iter().map(|ring| ring.readings(place, self.now)));
                let newest_first = longest_agreed(&readings).ok_or_else(|| missing(self.states, &name))?;
                let mut ring = vec![0.0; steps as usize];
                for (step, &value) in (0..=self.now).rev().zip(newest_first).take(ring.len()) {
                    ring[(step % steps) as usize] = f64::from_bits(value);
                }
                Ok(ring)
            });
            let lists = lists.collect::<Result<Vec<_>, _>>()?;
            columns.push(list_column(&name, ElementType::U64, lists.iter().map(Vec::as_slice), |it| {
                it.to_le_bytes()
            }));
        }
        Ok(columns)
    }

    /// The ring that the old input of the projection `first` has for its `nth` variable, if it has one.
    fn ring(&self, first: usize, nth: usize) -> Result<Option<OldRing>, StateError> {
        let mut names =
            [RECENT, UNPACKED_RECENT].into_iter().map(|it| old_name(first, &format!("{it}.{nth}")));
        let Some(name) = names.find(|it| self.states.column(it).is_some()) else { return Ok(None) };
        let delay_steps = compiled(&self.network.projections[first]).target_variables[nth].delay_steps;
        let length = |index: usize| {
            TargetVariables::reach(self.network, &self.network.projections[index]) + delay_steps
        };
        let members = self.origins.iter().filter(|it| it.1.contains(&first));
        let least = members.clone().filter(|it| it.1.len() == 1).map(|it| length(*it.0)).fold(0, Step::max);
        let lengths = members.map(|it| length(*it.0).max(least)).collect();
        Ok(Some(OldRing { lists: read_lists(self.states, &name, std::convert::identity)?, lengths }))
    }

    /// The queues of all present inputs, and the names of the old columns that have gone into them. An event is added to the same
    /// sum from any queue for its receptor, so it goes to the one that has room for the longest wait.
    fn queues(&self) -> Result<(Vec<StateColumn>, BTreeSet<String>), StateError> {
        let (network, all) = (self.network, &self.network.projections);
        // By the receptor's part of a name, the first projection of each input that has such a queue, and its longest wait.
        let mut queues = BTreeMap::<String, BTreeMap<usize, Step>>::new();
        for group in grouped(network, self.origins.keys().copied()) {
            for projection in group.iter().map(|&it| &all[it]) {
                let wait =
                    queues.entry(queue_prefix(network, projection)).or_default().entry(group[0]).or_default();
                *wait = (network.spike_delay_steps(projection).end() + 1)
                    .saturating_sub(network.steps_to_sums(projection))
                    .max(*wait);
            }
        }
        let (mut columns, mut taken, neurons) = (Vec::new(), BTreeSet::new(), self.states.neurons.len());
        for (queue, waits) in queues {
            let (mut steps, mut weights) = (vec![Vec::new(); neurons], vec![Vec::new(); neurons]);
            let names = self.origins.keys().map(|&it| PendingEvents::names(&old_name(it, &queue)));
            for names in names.filter(|it| self.states.column(&it[0]).is_some()) {
                let own = read_lists(self.states, &names[0], u32::from_le_bytes)?;
                steps.iter_mut().zip(own).for_each(|(all, own)| all.extend(own));
                weights.iter_mut().zip(self.f64s(&names[1])?).for_each(|(all, own)| all.extend(own));
                taken.extend(names);
            }
            let mut longest_first = Vec::from_iter(waits);
            longest_first.sort_by_key(|it| Reverse(it.1));
            for (first, _) in longest_first {
                let names = PendingEvents::names(&(column_prefix(network, first) + &queue));
                columns.push(list_column(
                    &names[0],
                    ElementType::U32,
                    steps.iter().map(Vec::as_slice),
                    |it| it.to_le_bytes(),
                ));
                columns.push(f64_lists(&names[1], &weights));
                (steps, weights) = (vec![Vec::new(); neurons], vec![Vec::new(); neurons]);
            }
        }
        Ok((columns, taken))
    }
}

/// A packed ring for each neuron. Such a list does not tell its length to the step, and that follows from the input's projections.
struct OldRing {
    lists: Vec<Vec<[u8; 8]>>,
    lengths: BTreeSet<Step>,
}

impl OldRing {
    /// The bits of the values at a `place` from the step `now` backwards, for each length that fits.
    fn readings(&self, place: usize, now: Step) -> Vec<Vec<u64>> {
        let rings = self.lengths.iter().filter_map(|&it| series::unpack(&self.lists[place], it as usize));
        let read = |ring: Vec<f64>| {
            (0..=now as usize).rev().take(ring.len()).map(|it| ring[it % ring.len()].to_bits()).collect()
        };
        rings.map(read).collect()
    }
}

/// The longest of the `readings` of some rings that agrees with a reading of each ring. A wrong length turns a ring, so the rings
/// then contradict each other. `None` if there is none, or if two such readings differ.
fn longest_agreed(readings: &[Vec<Vec<u64>>]) -> Option<&Vec<u64>> {
    let agree = |a: &Vec<u64>, b: &Vec<u64>| a.iter().zip(b).all(|(a, b)| a == b);
    let agreed = readings
        .iter()
        .flatten()
        .filter(|it| readings.iter().all(|ring| ring.iter().any(|other| agree(it, other))));
    agreed.clone().max_by_key(|it| it.len()).filter(|longest| agreed.clone().all(|it| agree(it, longest)))
}
