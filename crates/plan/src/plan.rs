//! The plan itself: little data, from which the rest is derived on demand.

use std::ops::Range;
use std::time::Duration;

use ranvier_model::{Network, NeuronId, PopulationRange};
use serde::{Deserialize, Serialize};

use crate::cost::foreign_values;
use crate::forecast::{Forecaster, greatest};
use crate::graph::PopulationGraph;
use crate::machine::{hosts, rank_ranges};
use crate::placement::{Layout, Line, Ownership, Segment, grouping};
use crate::routes::Scheme;
use crate::search::{Moving, Search};
use crate::vacancy::Vacancy;
use crate::{Costs, ExchangeMode, Machine, Memory, Options, Pattern, Placement, Rank, Routes, Unlimited};

/// Who owns what, and how spikes travel. Its size is of the order of ranks plus populations.
///
/// It also holds what has been learnt about the machines and the network, so that the next leader finds that in the log.
/// Making one uses floating point and may differ between platforms; what is derived from one does not.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub(crate) machines: Vec<Machine>,
    pub(crate) costs: Costs,
    pub(crate) layout: Layout,
    scheme: Scheme,
    /// Those that losses have left since the last plan that was made afresh, the latest last.
    #[serde(default)]
    pub(crate) vacancies: Vec<Vacancy>,
    /// Set if the machines cannot hold their neurons, and only save them for a stop. Each rank then keeps what it builds in a
    /// file, which the kernel pages in and out.
    #[serde(default)]
    pub is_paged: bool,
    /// See [`Self::gain_over_all_machines`].
    #[serde(default)]
    pub(crate) gain_over_all: Option<f64>,
}

/// A plan in figures, for people.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// What was chosen. The pattern is `Auto` if the exchange is direct.
    pub choices: Options,
    /// Those that lie wholly in the same rank count as one.
    pub groups: usize,
    /// The machines that own any neurons. The others would not make the run faster, and stand by.
    pub working_machines: usize,
    /// The ranks that own any neurons.
    pub working_ranks: u32,
    /// By all ranks together. Fewer are sent where channels to one peer share a frame.
    pub messages_per_step: f64,
    /// About how many values of coupled neurons all ranks together receive in a step.
    #[serde(default)]
    pub values_per_step: f64,
    /// The busiest rank's forecast computing time over the mean.
    pub imbalance: f64,
    /// A rough forecast, without commits.
    pub wall_s_per_bio_s: f64,
}

impl Plan {
    /// The fastest plan found that keeps to `options`. A rank may be given nothing.
    ///
    /// # Panics
    /// If there is no rank, a speed is not positive, or `costs` are for another network.
    pub fn new(network: &Network, machines: &[Machine], costs: &Costs, options: &Options) -> Self {
        Self::fitting(network, machines, costs, options, &Unlimited)
    }

    /// The same for plans that fit the `memory`. If none is found, it is one that does not.
    pub fn fitting(
        network: &Network,
        machines: &[Machine],
        costs: &Costs,
        options: &Options,
        memory: &dyn Memory,
    ) -> Self {
        let graph = PopulationGraph::new(network);
        let groups = grouping::groups(&graph, options.placement);
        Self::search(
            &Forecaster::new(&graph, &groups, machines, costs),
            &[],
            Moving::after(0),
            options,
            memory,
        )
    }

    /// A quick plan in which the ranks keep most of the segments that are `held` now.
    pub(crate) fn search(
        forecaster: &Forecaster,
        held: &[Segment],
        moving: Moving,
        options: &Options,
        memory: &dyn Memory,
    ) -> Self {
        assert!(!forecaster.hosts.is_empty(), "a plan needs a rank");
        assert!(forecaster.machines.iter().all(|machine| machine.speed > 0.0), "a machine needs a speed");
        let plan = |layout| Self::of(forecaster, layout, options);
        let fits = |layout: &Layout| memory.fits(&plan(layout.clone()));
        let search = Search { forecaster, placement: options.placement, held, moving, left_out: &[] };
        let too_large = match search.by_speed(&fits) {
            Ok(layout) => return plan(layout),
            Err(layout) => plan(layout),
        };
        let overfull = memory.overfull(&too_large);
        // Another way of sharing can help only if some machine has memory to spare.
        if overfull.len() == too_large.machines.len() {
            return too_large;
        }
        let holds = |layout, machine| {
            let Self { machines, costs, scheme, .. } = &too_large;
            memory.holds(
                &Self {
                    machines: machines.clone(),
                    costs: costs.clone(),
                    layout,
                    scheme: *scheme,
                    vacancies: Vec::new(),
                    is_paged: false,
                    gain_over_all: None,
                },
                machine,
            )
        };
        search.by_memory(&overfull, &fits, &holds).map_or(too_large, plan)
    }

    pub(crate) fn of(forecaster: &Forecaster, layout: Layout, options: &Options) -> Self {
        let &Forecaster { graph, machines, costs, .. } = forecaster;
        let scheme = Scheme::choose(graph, machines, &layout, options);
        Self {
            machines: machines.to_vec(),
            costs: costs.clone(),
            layout,
            scheme,
            vacancies: Vec::new(),
            is_paged: false,
            gain_over_all: None,
        }
    }

    /// The same, [paged](Self::is_paged) or not.
    pub fn with_paging(self, is_paged: bool) -> Self {
        Self { is_paged, ..self }
    }

    /// Adds a machine without neurons after the others, whose ranks and routes stay as they are.
    pub fn add_idle_machine(&mut self, machine: Machine) {
        self.machines.push(machine);
    }

    /// How many ranks there are, idle ones included.
    pub fn ranks(&self) -> u32 {
        self.machines.iter().map(|machine| machine.ranks).sum()
    }

    /// The machines that it was made for, at the speeds that it assumes.
    pub fn machines(&self) -> &[Machine] {
        &self.machines
    }

    /// The index of the machine that runs `rank`.
    pub fn machine_of(&self, rank: Rank) -> usize {
        let mut end = 0;
        let host = self.machines.iter().position(|machine| {
            end += machine.ranks;
            rank < end
        });
        host.expect("the rank is in the plan")
    }

    /// The same for each rank.
    pub fn hosts(&self) -> Vec<usize> {
        hosts(&self.machines)
    }

    /// The ranks that a machine runs.
    pub fn ranks_of(&self, machine: usize) -> Range<Rank> {
        let first = self.machines[..machine].iter().map(|machine| machine.ranks).sum();
        first..first + self.machines[machine].ranks
    }

    /// The same for each machine.
    pub fn ranks_of_each(&self) -> Vec<Range<Rank>> {
        rank_ranges(&self.machines)
    }

    /// For each machine, whether it owns any neurons. One that does not stands by, and nobody waits for it.
    pub fn working_machines(&self) -> Vec<bool> {
        self.layout.working_machines(&self.machines)
    }

    pub(crate) fn working_machine_count(&self) -> usize {
        self.layout.working_machine_count(&self.machines)
    }

    /// How long the answer to a message takes between its working machines. It is zero if there is only one.
    pub fn round_trip(&self) -> Duration {
        if self.working_machine_count() > 1 {
            Duration::from_secs_f64(2.0 * self.costs.latency_s)
        } else {
            Duration::ZERO
        }
    }

    /// How long it takes a usual message between two machines to be on its way.
    pub fn latency_s(&self) -> f64 {
        self.costs.latency_s
    }

    /// How many times as long the rest of the run was forecast to take on all machines, if this is a launch's first plan and
    /// has chosen among them by their measured delays.
    pub fn gain_over_all_machines(&self) -> Option<f64> {
        self.gain_over_all
    }

    /// How the machines of a group exchange spikes, unless each rank sends its own to all that need them.
    pub(crate) fn pattern(&self) -> Option<Pattern> {
        self.scheme.top_pattern()
    }

    /// The rate that it assumes for each population.
    pub fn rates_hz(&self) -> &[f64] {
        &self.costs.rates_hz
    }

    /// The populations of each group.
    pub fn groups(&self) -> Vec<Vec<usize>> {
        self.layout.groups.iter().map(|group| group.populations.clone()).collect()
    }

    /// The neurons of `rank`: ascending, none empty, and each range inside one population.
    pub fn owned(&self, network: &Network, rank: Rank) -> Vec<Range<NeuronId>> {
        let mut owned = Vec::new();
        for segment in self.layout.segments().filter(|segment| segment.rank == rank) {
            let line = Line::new(network, &self.layout.groups[segment.group]);
            owned.extend(line.pieces(segment.span).map(|(_, neurons)| neurons));
        }
        owned.sort_unstable_by_key(|neurons| neurons.start);
        owned
    }

    /// The same for each rank, in a single pass over the plan.
    pub fn owned_by_each(&self, network: &Network) -> Vec<Vec<Range<NeuronId>>> {
        let mut owned = vec![Vec::new(); self.ranks() as usize];
        self.pieces(network).into_iter().for_each(|(neurons, rank)| owned[rank as usize].push(neurons));
        owned
    }

    /// The most that any machine has of something, of which one neuron of `each` population has so much.
    pub fn largest_share(&self, network: &Network, each: &[f64]) -> f64 {
        let (hosts, mut sums) = (self.hosts(), vec![0.0; self.machines.len()]);
        for (neurons, rank) in self.pieces(network) {
            sums[hosts[rank as usize]] += neurons.len() as f64 * each[network.population_of(neurons.start)];
        }
        greatest(sums.into_iter())
    }

    /// The channels of `rank`.
    pub fn routes(&self, network: &Network, rank: Rank) -> Routes {
        self.scheme.routes(&PopulationGraph::new(network), &self.ownership(network), &self.machines, rank)
    }

    /// About how many values of coupled neurons a `rank` receives in a step.
    pub fn received_values(&self, network: &Network, rank: Rank) -> f64 {
        if !network.is_coupled() {
            return 0.0;
        }
        let pieces = self.owned(network, rank).into_iter().map(|it| (network.population_of(it.start), it));
        received_values(&PopulationGraph::new(network), pieces)
    }

    /// What was chosen, and what to expect of it.
    pub fn summary(&self, network: &Network) -> Summary {
        let (graph, ownership) = (PopulationGraph::new(network), self.ownership(network));
        let Self { machines, layout, scheme, .. } = self;
        let forecaster = self.forecaster(&graph);
        let (ranks_s, working_ranks) = (forecaster.ranks_s(layout), ownership.working_ranks().len());
        let mean_s = ranks_s.iter().sum::<f64>() / working_ranks as f64;
        let is_interleaved = matches!(&layout.groups[..], [only] if only.is_interleaved);
        Summary {
            choices: Options {
                exchange: scheme.pattern.map_or(ExchangeMode::Direct, |_| ExchangeMode::Group),
                placement: if is_interleaved { Placement::Interleaved } else { Placement::Area },
                pattern: scheme.top_pattern().unwrap_or(Pattern::Auto),
            },
            groups: ownership.groups().len(),
            working_machines: self.working_machine_count(),
            working_ranks: working_ranks as u32,
            messages_per_step: scheme.messages_per_step(&graph, &ownership, machines),
            values_per_step: (ownership.working_ranks().into_iter())
                .fold(0.0, |sum, rank| sum + received_values(&graph, ownership.pieces(rank))),
            imbalance: (greatest(ranks_s.into_iter()) / mean_s).max(1.0),
            wall_s_per_bio_s: forecaster.step_s(layout) * 1000.0 / network.dt_ms,
        }
    }

    pub(crate) fn forecaster<'a>(&'a self, graph: &'a PopulationGraph) -> Forecaster<'a> {
        Forecaster::new(graph, &self.layout.groups, &self.machines, &self.costs)
    }

    /// What [`owned`](Self::owned) gives for all ranks, ascending and with the owners.
    pub(crate) fn pieces(&self, network: &Network) -> Vec<(Range<NeuronId>, Rank)> {
        let lines = Vec::from_iter(self.layout.groups.iter().map(|group| Line::new(network, group)));
        let pieces = self.layout.segments().flat_map(|Segment { group, span, rank }| {
            lines[group].pieces(span).map(move |(_, neurons)| (neurons, rank))
        });
        let mut pieces = Vec::from_iter(pieces);
        pieces.sort_unstable_by_key(|(neurons, _)| neurons.start);
        pieces
    }

    pub(crate) fn ownership(&self, network: &Network) -> Ownership {
        Ownership::new(network, &self.layout)
    }
}

/// About how many values the owner of some `pieces` receives in a step.
fn received_values(graph: &PopulationGraph, pieces: impl Iterator<Item = PopulationRange>) -> f64 {
    let mut shares = vec![0.0; graph.populations()];
    for (population, neurons) in pieces {
        shares[population] += neurons.len() as f64 / f64::from(graph.size(population));
    }
    let edges = graph.value_edges().map(|edge| (edge, shares[edge.target]));
    foreign_values(graph.network, edges, |population| shares[population].min(1.0))
}
