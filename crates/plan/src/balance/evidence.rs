//! Explains what each rank took to compute: by the engine's prices, by its neurons, or by its machine.
//!
//! One plan often cannot tell these apart. So the explanation has to hold for the last few plans and rates together, and
//! of those that do, the least surprising is taken. It begins afresh from the engine's estimate each time, so no error
//! is handed down.

use std::collections::BTreeSet;
use std::iter::zip;
use std::ops::Range;

use ranvier_model::{Network, NeuronId};

use super::profile::{StepProfile, midmean};
use super::regression::{self, Sample};
use crate::cost::{KINDS_OF_WORK, UPDATES, Workload};
use crate::forecast::{Forecaster, greatest};
use crate::graph::PopulationGraph;
use crate::{Costs, Machine, Plan, Rank};

/// The share of a rank's time that no factor explains, however long it is measured.
const UNEXPLAINED: f64 = 0.03;
/// No run is more than this many times as slow as the estimate, unless its neurons are. A solver may take many substeps.
const SLOWEST_RUN: f64 = 10.0;
/// Beyond this factor the cheapest neurons would be lost in the rounding of sums.
const MOST_CORRECTION: f32 = 1000.0;
/// So many events of a neuron in a step are too few for their number to matter.
const FEW_EVENTS: f64 = 0.02;

/// Why a time differs from the engine's estimate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Factor {
    Overall,
    /// The price of one kind of work.
    Price(usize),
    Group(usize),
    Population(usize),
    Machine(usize),
    /// What holds only in the observation with this number, for all machines or for one.
    Spell(u64, Option<usize>),
}

impl regression::Factor for Factor {
    /// Machines are mostly alike and steady, but one that is not may be far off.
    fn variance(self, estimate: f64) -> f64 {
        let (deviation, tail) = match self {
            Self::Overall => (10.0, 0.0),
            Self::Price(_) => (0.6, 0.0),
            Self::Group(_) => (0.08, 0.0),
            Self::Population(_) => (0.06, 0.1),
            Self::Machine(_) => (0.09, 0.5),
            Self::Spell(..) => (0.03, 0.5),
        };
        deviation * deviation + tail * estimate * estimate
    }
}

/// What the ranks of one plan did and took, at one set of rates.
#[derive(Clone)]
pub(super) struct Observation {
    number: u64,
    samples: Vec<Sample<Factor>>,
    /// What the estimates of updates in those have been multiplied by.
    update_factor: f64,
    pieces: Vec<(Range<NeuronId>, Rank)>,
    /// The events of a step: those that the rates give for a neuron of each population, and those that each rank counted.
    events_each: Vec<f64>,
    events: Vec<f64>,
    /// Whether the events may still be spread over the neurons as they were then.
    pub has_present_rates: bool,
}

impl Observation {
    pub fn new(graph: &PopulationGraph, plan: &Plan, profile: &StepProfile, earlier: &[Self]) -> Self {
        let (network, number) = (graph.network, earlier.last().map_or(0, |last| last.number + 1));
        let machines = Vec::from_iter(plan.machines.iter().map(|&it| Machine { speed: 1.0, ..it }));
        let costs = Costs { latency_s: plan.costs.latency_s, ..Costs::at_rates(profile.rates_hz.clone()) };
        let estimate = Forecaster::new(graph, &plan.layout.groups, &machines, &costs);
        let group_of = graph.group_of(plan.layout.groups.iter().map(|it| &it.populations));
        let mut this = Self {
            number,
            samples: Vec::new(),
            update_factor: 1.0,
            pieces: plan.pieces(network),
            events_each: graph.events_each(&profile.rates_hz),
            events: profile.events.clone(),
            has_present_rates: true,
        };
        let mut terms = vec![Vec::new(); profile.busy_s.len()];
        for ((neurons, rank), (_, density)) in zip(&this.pieces, densities(network, &[&this])) {
            let population = network.population_of(neurons.start);
            let parts_s = estimate.workload.parts_s(&(population, neurons.clone()), density);
            let term = |(kind, part_s)| {
                let factors = [
                    Factor::Price(kind),
                    Factor::Group(group_of[population]),
                    Factor::Population(population),
                ];
                (estimate.time_s(*rank, part_s), factors)
            };
            terms[*rank as usize].extend(parts_s.into_iter().enumerate().filter(|it| it.1 > 0.0).map(term));
        }
        let is_update = |term: &(f64, [Factor; 3])| term.1[0] == Factor::Price(UPDATES);
        let [all_s, updates_s] = [false, true].map(|only_updates| {
            terms.iter().flatten().filter(|it| !only_updates || is_update(it)).map(|it| it.0).sum::<f64>()
        });
        let excess_s = (profile.busy_s.iter().sum::<f64>() / SLOWEST_RUN - all_s).max(0.0);
        this.update_factor = earlier.last().map_or(1.0 + excess_s / updates_s, |last| last.update_factor);
        terms.iter_mut().flatten().filter(|it| is_update(it)).for_each(|it| it.0 *= this.update_factor);

        let busiest_s = greatest(profile.busy_s.iter().copied());
        for ((terms, &time_s), &host) in zip(zip(terms, &profile.busy_s), &estimate.hosts) {
            // Overheads that nobody has counted show in a rank with little to do.
            let deviation = profile.noise.hypot(UNEXPLAINED * (busiest_s / time_s / 3.0).max(1.0));
            let common = [
                Factor::Overall,
                Factor::Machine(host),
                Factor::Spell(number, None),
                Factor::Spell(number, Some(host)),
            ];
            let works = time_s > 0.0 && !terms.is_empty();
            this.samples.extend(works.then_some(Sample { time_s, deviation, terms, common }));
        }
        this
    }
}

impl Plan {
    /// Afterwards the forecast of each rank's time is that of the `profile`, but for its noise.
    pub(super) fn fit_computing(
        &mut self,
        graph: &PopulationGraph,
        profile: &StepProfile,
        earlier: &[Observation],
    ) {
        let (network, now) = (graph.network, Observation::new(graph, self, profile, earlier));
        if now.samples.is_empty() {
            return;
        }
        let all = || earlier.iter().chain([&now]);
        let factors = regression::fit(all().flat_map(|it| &it.samples));
        let factor = |which| factors.get(&which).copied().unwrap_or(1.0);
        let slowness = |machine| {
            factors
                .get(&Factor::Spell(now.number, Some(machine)))
                .map(|it| it * factor(Factor::Machine(machine)))
        };
        let usual = midmean((0..self.machines.len()).filter_map(slowness));
        for (place, machine) in self.machines.iter_mut().enumerate() {
            machine.speed = slowness(place).map_or(machine.speed, |it| usual / it);
        }
        // The prices are scaled so that they change nothing in the mean, and the work factors of two plans compare.
        let terms = || now.samples.iter().flat_map(|sample| &sample.terms);
        let priced_s: f64 = terms().map(|(estimate_s, [price, ..])| estimate_s * factor(*price)).sum();
        let price = priced_s / terms().map(|(estimate_s, _)| estimate_s).sum::<f64>();
        self.costs.work_factor =
            usual * price * factor(Factor::Overall) * factor(Factor::Spell(now.number, None));
        self.costs.price_factors =
            (0..KINDS_OF_WORK).map(|kind| (factor(Factor::Price(kind)) / price) as f32).collect();
        self.costs.price_factors[UPDATES] *= now.update_factor as f32;

        let workload = Workload::new(graph, &self.costs, &self.machines);
        let group_of = graph.group_of(self.layout.groups.iter().map(|it| &it.populations));
        let stretches = densities(network, &Vec::from_iter(all().filter(|it| it.has_present_rates)));
        let corrections = stretches.into_iter().map(|(neurons, density)| {
            let population = network.population_of(neurons.start);
            let own = factor(Factor::Group(group_of[population])) * factor(Factor::Population(population));
            (neurons.end, (own * workload.factor_at(population, density)) as f32)
        });
        self.costs.corrections = corrections.collect();

        // What is left is put down to each rank's neurons.
        let expected_s = self.forecaster(graph).ranks_s(&self.layout);
        for (end, correction) in &mut self.costs.corrections {
            let rank = now.owner(*end - 1);
            let rest = profile.beyond_noise((profile.busy_s[rank] / expected_s[rank]).ln()).exp();
            *correction = (*correction * rest as f32).clamp(1.0 / MOST_CORRECTION, MOST_CORRECTION);
        }
    }
}

impl Observation {
    fn owner(&self, neuron: NeuronId) -> usize {
        self.pieces[self.pieces.partition_point(|(neurons, _)| neurons.end <= neuron)].1 as usize
    }
}

/// For stretches of neurons, their events over the mean of their population. Each rank's count in each of the
/// `observations` says something of that, so a hot patch is known more closely with each plan. The last is fitted exactly.
fn densities(network: &Network, observations: &[&Observation]) -> Vec<(Range<NeuronId>, f64)> {
    let ends =
        BTreeSet::from_iter(observations.iter().flat_map(|it| &it.pieces).map(|(neurons, _)| neurons.end));
    let mut stretches =
        Vec::from_iter(zip([&0].into_iter().chain(&ends), &ends).map(|(&start, &end)| (start..end, 1.0)));
    for observation in observations.iter().cycle().take(observations.len().pow(2)) {
        let mut ranks = vec![(0.0, 0.0); observation.events.len()];
        for (neurons, density) in &stretches {
            let (expected, few) = &mut ranks[observation.owner(neurons.start)];
            *expected += neurons.len() as f64
                * density
                * observation.events_each[network.population_of(neurons.start)];
            *few += neurons.len() as f64 * FEW_EVENTS;
        }
        for (neurons, density) in &mut stretches {
            let rank = observation.owner(neurons.start);
            let (expected, few) = ranks[rank];
            *density *= (observation.events[rank] + few) / (expected + few);
        }
    }
    // The borders of earlier plans stay only where they make a difference.
    let last = &observations[observations.len() - 1].pieces;
    stretches.dedup_by(|(next, next_density), (neurons, density)| {
        let is_alike = (*next_density / *density).ln().abs() < 0.1
            && last.binary_search_by_key(&next.start, |(piece, _)| piece.start).is_err();
        if is_alike {
            neurons.end = next.end;
            *density += (*next_density - *density) * next.len() as f64 / neurons.len() as f64;
        }
        is_alike
    });
    stretches
}
