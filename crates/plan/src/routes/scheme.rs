//! Which kind of routes a plan has.

use ranvier_model::Step;
use serde::{Deserialize, Serialize};

use super::Routes;
use super::direct::Direct;
use super::grouped::Grouped;
use super::values::ValueRouter;
use crate::graph::PopulationGraph;
use crate::machine::hosts;
use crate::placement::{Layout, Ownership};
use crate::{ExchangeMode, Machine, Options, Pattern, Rank};

/// On more ranks than this, direct exchange could give one too many peers.
const MOST_DIRECT_RANKS: usize = 40;
/// The messages of a mesh grow with the square of its members, so more ranks of one machine than this use a hub.
/// So do any that take turns on the cores, where each message is a waking.
const MOST_MESHED_RANKS: u32 = 16;

/// How spikes travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Scheme {
    /// Of the groups' trees. `Auto` is a mesh between machines and a hub within each. `None` for direct exchange.
    pub pattern: Option<Pattern>,
    /// Whether the tightest links send twice in their lookahead, to hide latency behind work.
    pub overlap: bool,
}

impl Scheme {
    /// Keeps to the `options`.
    pub fn choose(graph: &PopulationGraph, machines: &[Machine], layout: &Layout, options: &Options) -> Self {
        let is_working = layout.working_machines(machines);
        let working: Vec<_> =
            machines.iter().zip(is_working).filter_map(|(it, works)| works.then_some(it)).collect();
        let ranks: usize = working.iter().map(|machine| machine.ranks as usize).sum();
        let must_be_woken = working.iter().any(|machine| machine.ranks > machine.cores);
        let is_forwarding_slow = if working.len() == 1 {
            // Through shared memory, a message to a rank that is looking costs less than forwarding one does.
            !must_be_woken
        } else {
            // Spikes from other groups take up to three hops, for which short delays leave no time.
            let lookaheads = graph.lookaheads(layout.groups.iter().map(|group| &group.populations));
            let tightest = lookaheads.inside.iter().min();
            // If several groups lie on all machines, each machine sends to each other anyway.
            let hosts = hosts(machines);
            let everywhere =
                (0..layout.groups.len()).filter(|&it| layout.machine_count(it, &hosts) == working.len());
            // On a network that is not quiet, each hop is a further chance to be late.
            let is_noisy = working.iter().any(|machine| machine.delays.is_some());
            ranks == working.len()
                && (is_noisy
                    || tightest.is_some_and(|&inside| lookaheads.between / 2 < inside)
                    || everywhere.count() > 1)
        };
        // On a sheet a rank has only its neighbours as peers, however many ranks there are.
        let is_local = || {
            let ownership = Ownership::new(graph.network, layout);
            let (direct, ranks) =
                (Direct::new(graph, &ownership, working.len() > 1), ownership.working_ranks());
            direct.messages_a_tick(ranks[ranks.len() / 2]) <= MOST_DIRECT_RANKS as f64
        };
        let is_direct = match options.exchange {
            ExchangeMode::Auto => {
                options.pattern == Pattern::Auto
                    && (ranks <= MOST_DIRECT_RANKS && is_forwarding_slow || graph.has_space() && is_local())
            }
            exchange => exchange == ExchangeMode::Direct,
        };
        let are_meshed = !must_be_woken && working.iter().all(|it| it.ranks <= MOST_MESHED_RANKS);
        let pattern = match options.pattern {
            Pattern::Auto if are_meshed => Pattern::Mesh,
            Pattern::Auto if working.len() == 1 => Pattern::Hub,
            chosen => chosen,
        };
        Self { pattern: (!is_direct).then_some(pattern), overlap: working.len() > 1 }
    }

    /// The pattern between the machines of a group, or between its ranks if only one machine works.
    pub fn top_pattern(self) -> Option<Pattern> {
        self.pattern.map(|it| if it == Pattern::Auto { Pattern::Mesh } else { it })
    }

    pub fn routes(
        self,
        graph: &PopulationGraph,
        ownership: &Ownership,
        machines: &[Machine],
        rank: Rank,
    ) -> Routes {
        let of_spikes = match self.grouped(graph, ownership, machines) {
            Some(grouped) => grouped.routes(graph, ownership, rank),
            None => Direct::new(graph, ownership, self.overlap).routes(rank),
        };
        let values = ValueRouter::new(graph, ownership, self.overlap);
        Routes { inbound_values: values.inbound(rank), outbound_values: values.outbound(rank), ..of_spikes }
    }

    /// By all ranks together. Direct routes can have ranks x ranks channels, so of many ranks only a sample is counted.
    pub fn messages_per_step(
        self,
        graph: &PopulationGraph,
        ownership: &Ownership,
        machines: &[Machine],
    ) -> f64 {
        let working = ownership.working_ranks();
        let sample = working.iter().copied().step_by(1 + working.len() / (2 * MOST_DIRECT_RANKS));
        let scale = working.len() as f64 / sample.len().max(1) as f64;
        let add = |sum: f64, period: Step| sum + scale / f64::from(period);
        let of_spikes = match self.grouped(graph, ownership, machines) {
            Some(grouped) => grouped.messages_per_step(),
            None => {
                let direct = Direct::new(graph, ownership, self.overlap);
                let channels = sample.clone().flat_map(|rank| direct.routes(rank).outbound);
                channels.map(|channel| channel.period).fold(0.0, add)
            }
        };
        let values = ValueRouter::new(graph, ownership, self.overlap);
        sample.flat_map(|rank| values.outbound(rank)).map(|channel| channel.period).fold(of_spikes, add)
    }

    fn grouped(
        self,
        graph: &PopulationGraph,
        ownership: &Ownership,
        machines: &[Machine],
    ) -> Option<Grouped> {
        Some(Grouped::new(graph, ownership, &hosts(machines), self.pattern?, self.overlap))
    }
}
