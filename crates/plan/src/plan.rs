//! The plan itself: little data, from which the rest is derived on demand.

use std::ops::Range;

use ranvier_engine::CostModel;
use ranvier_model::{Network, NeuronId};
use serde::{Deserialize, Serialize};

use crate::cost::Workload;
use crate::forecast::{Forecast, Forecaster};
use crate::machine::hosts;
use crate::placement::{Layout, Ownership};
use crate::routes::Scheme;
use crate::routes::direct::Direct;
use crate::routes::grouped::Grouped;
use crate::search::Search;
use crate::wiring::Wiring;
use crate::{Costs, ExchangeMode, Machine, Options, Pattern, Placement, Rank, Routes};

/// Who owns what, and how spikes travel. Its size is of the order of ranks plus populations.
///
/// Making one uses floating point and may differ between platforms; what is derived from one does not.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    machines: Vec<Machine>,
    costs: Costs,
    layout: Layout,
    scheme: Scheme,
    /// How many windows in a row must speak against this plan before it is replaced, or 0 if the balancer has not
    /// replaced any yet. Like all else that the balancer has learnt it is kept here, where the next leader finds it.
    #[serde(default)]
    pub(crate) patience: usize,
}

/// Says whether the ranks of a plan fit in the memory of their machines.
pub type Fits<'a> = &'a dyn Fn(&Plan) -> bool;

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
        Self::fitting(network, machines, costs, options, &|_| true)
    }

    /// The same, but machines stand by only in a plan that `fits`.
    pub fn fitting(
        network: &Network,
        machines: &[Machine],
        costs: &Costs,
        options: &Options,
        fits: Fits,
    ) -> Self {
        let (wiring, model) = (Wiring::new(network), CostModel::new(network));
        Self::search(&Forecaster::new(&wiring, &model, machines, costs), options, fits)
    }

    pub(crate) fn search(forecaster: &Forecaster, options: &Options, fits: Fits) -> Self {
        let Forecaster { machines, costs, hosts, .. } = forecaster;
        assert!(!hosts.is_empty(), "a plan needs a rank");
        assert!(machines.iter().all(|machine| machine.speed > 0.0), "a machine needs a speed");
        let plan = |layout, scheme| Self {
            machines: machines.to_vec(),
            costs: (*costs).clone(),
            layout,
            scheme,
            patience: 0,
        };
        let (layout, scheme) =
            Search { forecaster, options }.best(|layout, scheme| fits(&plan(layout.clone(), scheme)));
        plan(layout, scheme)
    }

    /// How many ranks there are, idle ones included.
    pub fn ranks(&self) -> u32 {
        self.layout.ranks()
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

    /// The ranks that a machine runs.
    pub fn ranks_of(&self, machine: usize) -> Range<Rank> {
        let first = self.machines[..machine].iter().map(|machine| machine.ranks).sum();
        first..first + self.machines[machine].ranks
    }

    /// For each machine, whether it owns any neurons. One that does not stands by, and nobody waits for it.
    pub fn working_machines(&self) -> Vec<bool> {
        self.layout.working_machines(&self.machines)
    }

    pub(crate) fn working_machine_count(&self) -> usize {
        self.layout.working_machine_count(&self.machines)
    }

    /// Whether it uses several machines, and a message between them takes longer than a thread should spin.
    pub fn has_slow_network(&self) -> bool {
        self.costs.has_slow_network() && self.working_machine_count() > 1
    }

    /// Whether `rank` has neurons of a group that also lies on other machines.
    pub fn splits_between_machines(&self, network: &Network, rank: Rank) -> bool {
        let local = self.ranks_of(self.machine_of(rank));
        let ownership = self.ownership(network);
        let mut own_groups = ownership.group_ranks().iter().filter(|ranks| ranks.contains(&rank));
        own_groups.any(|ranks| ranks.start < local.start || ranks.end > local.end)
    }

    /// The costs that it assumes.
    pub fn costs(&self) -> &Costs {
        &self.costs
    }

    /// The rate that it assumes for each population.
    pub fn rates_hz(&self) -> &[f64] {
        &self.costs.rates_hz
    }

    /// The populations of each group.
    pub fn groups(&self) -> &[Vec<usize>] {
        &self.layout.groups
    }

    /// The neurons of `rank`: ascending, none empty, and each range inside one population.
    pub fn owned(&self, network: &Network, rank: Rank) -> Vec<Range<NeuronId>> {
        let mut owned: Vec<_> = self.ownership(network).pieces(rank).map(|(_, neurons)| neurons).collect();
        owned.sort_unstable_by_key(|neurons| neurons.start);
        owned
    }

    /// The channels of `rank`.
    pub fn routes(&self, network: &Network, rank: Rank) -> Routes {
        let (wiring, ownership) = (Wiring::new(network), self.ownership(network));
        let Scheme { pattern, overlap } = self.scheme;
        match pattern {
            Some(pattern) => Grouped::new(&wiring, &ownership, &hosts(&self.machines), pattern, overlap)
                .routes(&wiring, &ownership, rank),
            None => Direct::new(&wiring, &ownership, overlap).routes(rank),
        }
    }

    /// What was chosen, and what to expect of it.
    pub fn summary(&self, network: &Network) -> Summary {
        let wiring = Wiring::new(network);
        let forecaster = Forecaster::new(&wiring, &CostModel::new(network), &self.machines, &self.costs);
        let forecast = self.forecast(&forecaster, &forecaster.workload);
        let ownership = self.ownership(network);
        let working = (0..self.ranks()).filter(|&rank| ownership.pieces(rank).next().is_some());
        Summary {
            choices: Options {
                exchange: self.scheme.pattern.map_or(ExchangeMode::Direct, |_| ExchangeMode::Group),
                placement: if self.layout.interleaved { Placement::Interleaved } else { Placement::Area },
                pattern: self.scheme.pattern.unwrap_or(Pattern::Auto),
            },
            groups: self.layout.groups.len(),
            working_machines: self.working_machine_count(),
            working_ranks: working.count() as u32,
            messages_per_step: forecast.messages,
            imbalance: forecast.imbalance,
            wall_s_per_bio_s: forecast.time_s * 1000.0 / network.dt_ms,
        }
    }

    /// The time of its summary, if computing takes `work_factor` times the engine's estimate. Messages cost the same.
    pub fn wall_s_per_bio_s(&self, network: &Network, work_factor: f64) -> f64 {
        let costs = Costs { work_factor, ..self.costs.clone() };
        Self { costs, ..self.clone() }.summary(network).wall_s_per_bio_s
    }

    /// How it would fare under conditions that may not be those it was made for, which gave the `planned` workload.
    pub(crate) fn forecast(&self, forecaster: &Forecaster, planned: &Workload) -> Forecast {
        forecaster.forecast(&self.layout, self.scheme, planned)
    }

    pub(crate) fn ownership<'a>(&'a self, network: &'a Network) -> Ownership<'a> {
        Ownership::new(network, &self.layout)
    }
}
