//! The plan itself: little data, from which the rest is derived on demand.

use std::ops::Range;

use ranvier_model::{Network, NeuronId};
use serde::{Deserialize, Serialize};

use crate::cost::forecast::{Forecast, Forecaster};
use crate::machine::hosts;
use crate::placement::{Layout, Ownership};
use crate::routes::direct::Direct;
use crate::routes::grouped::Grouped;
use crate::routes::tree::Shape;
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
}

/// How spikes travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Scheme {
    /// `None` for direct exchange.
    pub trees: Option<Shape>,
    /// Whether the tightest links send twice in their lookahead, to hide latency behind work.
    pub overlap: bool,
}

/// A plan in figures, for people.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// What was chosen. The pattern is `Auto` if the exchange is direct.
    pub choices: Options,
    /// Those that lie wholly in the same rank count as one.
    pub groups: usize,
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
        Self::search(&Forecaster::new(&Wiring::new(network), machines, costs), options)
    }

    pub(crate) fn search(forecaster: &Forecaster, options: &Options) -> Self {
        let Forecaster { machines, costs, hosts, .. } = forecaster;
        assert!(!hosts.is_empty(), "a plan needs a rank");
        assert!(machines.iter().all(|machine| machine.speed > 0.0), "a machine needs a speed");
        let (layout, scheme) = Search { forecaster, options }.best();
        Self { machines: machines.to_vec(), costs: (*costs).clone(), layout, scheme }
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
        let Scheme { trees, overlap } = self.scheme;
        match trees {
            Some(shape) => Grouped::new(&wiring, &ownership, &hosts(&self.machines), shape, overlap)
                .routes(&wiring, &ownership, rank),
            None => Direct::new(&wiring, &ownership, overlap).routes(rank),
        }
    }

    /// What was chosen, and what to expect of it.
    pub fn summary(&self, network: &Network) -> Summary {
        let forecast = self.forecast(&Forecaster::new(&Wiring::new(network), &self.machines, &self.costs));
        let ownership = self.ownership(network);
        let working = (0..self.ranks()).filter(|&rank| ownership.pieces(rank).next().is_some());
        Summary {
            choices: Options {
                exchange: self.scheme.trees.map_or(ExchangeMode::Direct, |_| ExchangeMode::Group),
                placement: if self.layout.interleaved { Placement::Interleaved } else { Placement::Area },
                pattern: self.scheme.trees.map_or(Pattern::Auto, |shape| shape.pattern),
            },
            groups: self.layout.groups.len(),
            working_ranks: working.count() as u32,
            messages_per_step: forecast.messages,
            imbalance: forecast.imbalance,
            wall_s_per_bio_s: forecast.time_s * 1000.0 / network.dt_ms,
        }
    }

    /// How it would fare under conditions that may not be those it was made for.
    pub(crate) fn forecast(&self, forecaster: &Forecaster) -> Forecast {
        forecaster.forecast(&self.layout, self.scheme, self.rates_hz())
    }

    pub(crate) fn ownership<'a>(&'a self, network: &'a Network) -> Ownership<'a> {
        Ownership::new(network, &self.layout)
    }
}
