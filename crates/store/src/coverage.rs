//! Which steps of which neurons some output stands for, so that a commit can tell that it has each exactly once.
//!
//! A piece covers rectangles in the plane of neurons by steps. Each counts as the hashes of its four corners, with signs:
//!
//! ```text
//!           steps ─►
//!  neurons  +───────────−+──────−        +──────────────────−
//!     │     │  a piece  ││ the  │    =   │                  │
//!     ▼     │           ││ next │        │                  │
//!           −───────────+−──────+        −──────────────────+
//! ```
//!
//! Where rectangles meet, their corners cancel. So the sum is that of the window's own corners just if the pieces tile the
//! window, without a gap or an overlap. It has the same size for any number of ranks, moves and losses.

use std::ops::{Add, Range};

use ranvier_model::{Digest, NeuronId, Step};
use serde::{Deserialize, Serialize};

use crate::{LogSummary, LogViolation, RankOutput, Share};

/// What some output stands for. It can be summed over ranks and over time, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// That of the spikes, counts, samples and signals.
    events: Area,
    /// That of a controller's inputs, as if they were the events of one neuron.
    inputs: Area,
}

/// Some rectangles of neurons by steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Area {
    corners: Digest,
    /// How many events have come with a rectangle that they do not lie in.
    strays: u64,
}

impl Area {
    /// The steps after `steps.start` and through `steps.end` of these `neurons`.
    fn of(neurons: &Range<NeuronId>, steps: &Range<Step>) -> Self {
        let corner = |neuron: NeuronId, step: Step| Digest::of(&[u64::from(step) << 32 | u64::from(neuron)]);
        let added = corner(neurons.start, steps.start) + corner(neurons.end, steps.end);
        let subtracted = corner(neurons.start, steps.end) + corner(neurons.end, steps.start);
        Self { corners: added + subtracted.times(-1), strays: 0 }
    }

    fn with_strays(self, strays: usize) -> Self {
        Self { strays: strays as u64, ..self }
    }
}

impl Add for Area {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { corners: self.corners + other.corners, strays: self.strays.saturating_add(other.strays) }
    }
}

impl Coverage {
    pub(crate) fn without_inputs(self) -> Self {
        Self { inputs: Area::default(), ..self }
    }
}

impl Add for Coverage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { events: self.events + other.events, inputs: self.inputs + other.inputs }
    }
}

impl RankOutput {
    /// What it says that it stands for, and how many of its events disagree.
    pub fn coverage(&self) -> Coverage {
        let has_step = |step| self.start < step && step <= self.step;
        let has_neuron = |neuron| {
            let next = self.neurons.partition_point(|neurons| neurons.end <= neuron);
            self.neurons.get(next).is_some_and(|neurons| neurons.start <= neuron)
        };
        let spikes = self.spikes.iter().filter(|spike| !has_step(spike.step) || !has_neuron(spike.neuron));
        // A signal's sums bear the first neuron of their population, whichever rank has that.
        let samples = self.samples.iter().flatten().filter(|sample| !has_step(sample.step));
        let inputs = self.inputs.iter().filter(|input| !self.input_steps.contains(&input.step));
        let rectangles = self.neurons.iter().map(|neurons| Area::of(neurons, &(self.start..self.step)));
        Coverage {
            events: rectangles.fold(Area::default(), Add::add).with_strays(spikes.count() + samples.count()),
            inputs: Area::of(&(0..1), &self.input_steps).with_strays(inputs.count()),
        }
    }
}

impl LogSummary {
    /// Whether these `shares` hold each step of each neuron exactly once, from the end of what is committed or carried through
    /// the step `end`. If a controller `is_steering`, the same goes for its inputs.
    pub fn check_coverage<'a>(
        &self,
        shares: impl IntoIterator<Item = &'a Share>,
        end: Step,
        is_steering: bool,
    ) -> Result<(), LogViolation> {
        let steps = self.carried().map_or(self.committed(), |carried| carried.end)..end;
        let found = shares.into_iter().map(|share| share.coverage).fold(Coverage::default(), Add::add);
        let fault = if found.events.strays > 0 || found.inputs.strays > 0 {
            "has events that belong to other steps or neurons"
        } else if found.events != Area::of(&(0..self.header().neuron_count()), &steps) {
            "does not have each step of each neuron exactly once"
        } else if found.inputs != Area::of(&(0..is_steering.into()), &steps) {
            "does not have each of the script's inputs exactly once"
        } else {
            return Ok(());
        };
        let [start_ms, end_ms] = [steps.start, end].map(|step| self.header().time_grid().ms(step));
        Err(LogViolation(format!("the output from {start_ms} to {end_ms} ms {fault}")))
    }
}
