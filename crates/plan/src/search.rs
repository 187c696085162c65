//! Tries layouts and schemes, and keeps the pair with the best forecast.

use std::iter::successors;

use crate::cost::forecast::Forecaster;
use crate::cost::neuron_bytes;
use crate::placement::cutting::Cutter;
use crate::placement::grouping::{self, Grouping};
use crate::placement::{Layout, Ownership};
use crate::plan::Scheme;
use crate::routes::tree::Shape;
use crate::{ExchangeMode, Options, Pattern, Placement};

/// On more ranks than this, direct exchange could give one too many peers.
const MAX_DIRECT_RANKS: usize = 40;
/// Beyond this many machines a mesh was measured to be slower than a hub.
const MAX_MESH_MACHINES: usize = 8;
/// With more ranks x populations than this, interleaving leaves only crumbs.
const MAX_INTERLEAVED_PIECES: usize = 1 << 16;
/// Forecasts are rough, so leaving a machine idle has to win by this factor.
const IDLE_MACHINE_HANDICAP: f64 = 1.25;
/// Messages disturb more than their own rank: their mean time counts this much again.
const MESSAGE_HANDICAP: f64 = 0.5;
/// The layouts that go on to be tried with every scheme.
const FINALISTS: usize = 3;

pub(crate) struct Search<'a> {
    pub forecaster: &'a Forecaster<'a>,
    pub options: &'a Options,
}

impl Search<'_> {
    pub fn best(&self) -> (Layout, Scheme) {
        let schemes = self.schemes();
        // One scheme with few messages, one with few hops and one in between are enough to rank the layouts.
        let probes = [0, schemes.len() / 4 * 2 + 1, schemes.len() - 1].map(|at| schemes[at]);
        let mut layouts: Vec<_> =
            self.layouts().into_iter().map(|it| (self.fit(&it, &probes).0, it)).collect();
        layouts.sort_by(|a, b| a.0.total_cmp(&b.0));
        let finalists = layouts.into_iter().take(FINALISTS).map(|(_, it)| (self.fit(&it, &schemes), it));
        let ((_, scheme), layout) =
            finalists.min_by(|a, b| a.0.0.total_cmp(&b.0.0)).expect("one always fits");
        (layout, scheme)
    }

    /// The best of `schemes` for this layout, after its score.
    fn fit(&self, layout: &Layout, schemes: &[Scheme]) -> (f64, Scheme) {
        let Forecaster { costs, hosts, .. } = self.forecaster;
        let handicap = if self.idles_a_machine(layout) { IDLE_MACHINE_HANDICAP } else { 1.0 };
        let scored = schemes.iter().map(|&scheme| {
            let forecast = self.forecaster.forecast(layout, scheme, &costs.rates_hz);
            let messages_s = forecast.messages * costs.message_s / hosts.len() as f64;
            (handicap * (forecast.time_s + MESSAGE_HANDICAP * messages_s), scheme)
        });
        scored.min_by(|a, b| a.0.total_cmp(&b.0)).expect("the options always allow a scheme")
    }

    /// From the fewest messages to the fewest hops.
    fn schemes(&self) -> Vec<Scheme> {
        let Options { exchange, pattern, .. } = *self.options;
        let mut ways = Vec::new();
        if exchange.allows(ExchangeMode::Group) {
            let wide_mesh = pattern == Pattern::Mesh || self.forecaster.machines.len() == 1;
            let shapes = [
                (Pattern::Hub, 8),
                (Pattern::Hub, 4),
                (Pattern::Hub, 32),
                (Pattern::Butterfly, 32),
                (Pattern::Mesh, if wide_mesh { 32 } else { 2 }),
                (Pattern::Mesh, 4),
                (Pattern::Mesh, MAX_MESH_MACHINES),
            ];
            let allowed = shapes.into_iter().filter(|&(choice, _)| pattern.allows(choice));
            ways.extend(allowed.map(|(pattern, width)| Some(Shape { pattern, width })));
        }
        let few = self.forecaster.hosts.len() <= MAX_DIRECT_RANKS
            && self.forecaster.machines.len() <= MAX_MESH_MACHINES;
        if exchange == ExchangeMode::Direct
            || (exchange == ExchangeMode::Auto && pattern == Pattern::Auto && few)
        {
            ways.insert(ways.len().min(1), None);
        }
        ways.into_iter().flat_map(|trees| [false, true].map(|overlap| Scheme { trees, overlap })).collect()
    }

    fn layouts(&self) -> Vec<Layout> {
        let Forecaster { wiring, machines, workload, hosts, .. } = self.forecaster;
        if wiring.populations() == 0 {
            return vec![Layout { groups: Vec::new(), cuts: vec![0; hosts.len() + 1], interleaved: false }];
        }
        let groupings = grouping::candidates(wiring);
        let mut strongest: Vec<usize> = (0..machines.len()).collect();
        strongest.sort_by(|&a, &b| machines[b].power().total_cmp(&machines[a].power()));

        let mut layouts: Vec<Layout> = Vec::new();
        for used in successors(Some(machines.len()), |&used| (used > 1).then(|| used.div_ceil(2))) {
            let mut powers = vec![0.0; machines.len()];
            strongest[..used].iter().for_each(|&host| powers[host] = machines[host].rank_power());
            let powers: Vec<f64> = hosts.iter().map(|&host| powers[host]).collect();
            for layout in self.cut(&Cutter { wiring, workload, powers: &powers }, &groupings) {
                // The first is plain balance over all machines, which is all that can be done if none fits.
                if layouts.is_empty() || (!layouts.contains(&layout) && self.is_admissible(&layout)) {
                    layouts.push(layout);
                }
            }
            if self.options.placement != Placement::Auto {
                break;
            }
        }
        layouts
    }

    fn cut(&self, cutter: &Cutter, groupings: &[Grouping]) -> Vec<Layout> {
        let Forecaster { wiring, machines, hosts, .. } = self.forecaster;
        if !self.options.placement.allows(Placement::Area) {
            return vec![cutter.interleaved()];
        }
        let by_machine: Vec<usize> = machines.iter().map(|machine| machine.ranks as usize).collect();
        let mut layouts = Vec::new();
        for grouping in groupings {
            layouts.push(cutter.packed(grouping, &[hosts.len()]));
            if grouping.len() > 1 && machines.len() > 1 {
                layouts.push(cutter.packed(grouping, &by_machine));
            }
            if grouping.len() >= hosts.len() {
                layouts.push(cutter.packed(grouping, &vec![1; hosts.len()]));
            }
        }
        if self.options.placement == Placement::Auto
            && self.options.exchange != ExchangeMode::Direct
            && hosts.len() * wiring.populations() <= MAX_INTERLEAVED_PIECES
        {
            layouts.push(cutter.interleaved());
        }
        layouts
    }

    /// A layout may crowd a machine only if its memory is sure to suffice.
    fn is_admissible(&self, layout: &Layout) -> bool {
        let Forecaster { wiring, machines, hosts, .. } = self.forecaster;
        let (ownership, neuron_bytes) =
            (Ownership::new(wiring.network, layout), neuron_bytes(wiring.network));
        let mut bytes = vec![0.0; machines.len()];
        for (rank, &host) in (0..).zip(hosts) {
            for (population, neurons) in ownership.pieces(rank) {
                bytes[host] += neuron_bytes[population] * neurons.len() as f64;
            }
        }
        let fits =
            || machines.iter().zip(&bytes).all(|(machine, &bytes)| bytes <= machine.memory_bytes as f64);
        !self.idles_a_machine(layout) || (self.options.placement == Placement::Auto && fits())
    }

    /// Among very many ranks, rounding leaves the last few without work. That does not count.
    fn idles_a_machine(&self, layout: &Layout) -> bool {
        let mut first = 0;
        let idle = self.forecaster.machines.iter().filter(|machine| {
            let start = layout.cuts[first];
            first += machine.ranks as usize;
            machine.ranks > 0 && layout.cuts[first] == start
        });
        idle.count() > self.forecaster.machines.len() / 64
    }
}
