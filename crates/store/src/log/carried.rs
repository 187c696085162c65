//! The beginning of a window, which a change of plan has put into the log ahead of the window's commit.
//!
//! Neurons that move leave their earlier output with another machine. Once the log names that output, no loss can take it
//! away, and each machine again owes all the rest for just the neurons that it has. Readers see none of it before the commit.

use serde::{Deserialize, Serialize};

use ranvier_model::Step;

use crate::{Activity, Author, EditSummary, LogSummary, Part, Share, StretchCounts};

/// All spikes, samples and inputs from the last commit through some step. It has no state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedOutput {
    /// That step.
    pub end: Step,
    /// Each names its [epoch](Part::epoch).
    pub spikes: Vec<Part>,
    /// So does each of these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inputs: Vec<Part>,
    /// The edits among the inputs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edits: Option<EditSummary>,
    /// What all neurons did.
    pub activity: Activity,
    /// The same counts by stretch, if there is a rate limit.
    #[serde(default, skip_serializing_if = "StretchCounts::is_empty")]
    pub stretches: StretchCounts,
}

impl CarriedOutput {
    /// Adds a machine's [share so far](crate::ShareBuilder::so_far), whose enclosed output must have been
    /// [gathered](crate::gather_enclosed_output).
    pub fn with(mut self, share: &Share) -> Self {
        assert!(share.enclosed.is_empty(), "carried output lies in parts");
        let epoch = if let Author::Epoch(number) = share.author { Some(number) } else { None };
        let placed = |part: &Part| Part { epoch: part.epoch.or(epoch), ..part.clone() };
        self.spikes.extend(share.spikes.iter().map(placed));
        self.inputs.extend(share.inputs.iter().map(placed));
        self.activity += &share.activity;
        self.stretches += &share.stretches;
        Self { end: share.end, edits: EditSummary::of_all([self.edits, share.edits]), ..self }
    }

    /// The first `share` of its window, as the commit has it.
    pub(super) fn ahead_of(&self, share: &Share) -> Share {
        let (mut activity, mut stretches) = (self.activity.clone(), self.stretches.clone());
        activity += &share.activity;
        stretches += &share.stretches;
        Share {
            spikes: [&self.spikes[..], &share.spikes].concat(),
            inputs: [&self.inputs[..], &share.inputs].concat(),
            edits: EditSummary::of_all([self.edits, share.edits]),
            activity,
            stretches,
            ..share.clone()
        }
    }

    /// The epoch and the name of each part.
    pub(super) fn names(&self) -> impl Iterator<Item = (u64, &str)> {
        self.spikes.iter().chain(&self.inputs).filter_map(|part| part.epoch.zip(part.name.as_deref()))
    }
}

impl LogSummary {
    /// What the next commit begins with, unless an epoch that carries nothing comes first.
    pub fn carried(&self) -> Option<&CarriedOutput> {
        self.epoch_with_members().filter(|last| last.start == self.committed())?.carried.as_ref()
    }
}
