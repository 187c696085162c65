//! The range of the weights that a list is given. It decides the list's receptor, and the scale of its targets' sums.
//!
//! A model names most of those weights itself. Only the outcome of a factor depends on the synapses. After a script's factor
//! the ranks are asked for the range, which is stored as [`AssignedWeights::Within`]. The factors of a model file are
//! applied in a pass over the list.

use std::ops::Range;

use crate::error::{ModelError, Result};
use crate::list::Recent;
use crate::{
    AssignedWeights, ConnectionList, LARGEST, Network, Projection, Synapse, Value, WeightAssignment,
    chosen_rows,
};

/// The least and the greatest of some weights.
pub type Extremes = (f64, f64);

/// About so many rows of a list are in memory at a time.
const ROWS_AT_ONCE: f64 = 1e7;

/// The last range that is known of a list's weights, and the assignments that follow it.
pub(crate) struct WeightCourse<'a> {
    /// It includes the initial weights.
    pub start: Extremes,
    /// Whether that is the range of the initial weights alone.
    pub is_initial: bool,
    pub later: Vec<&'a WeightAssignment>,
}

impl<'a> WeightCourse<'a> {
    /// For a `list` that is given these `assignments`.
    pub fn new(list: &Projection, assignments: impl Iterator<Item = &'a WeightAssignment>) -> Self {
        let initial = list.initial_extremes();
        let mut course = Self { start: initial, is_initial: true, later: Vec::new() };
        for assignment in assignments {
            match assignment.weights {
                AssignedWeights::Within(range) => {
                    course = Self { start: hull(initial, range), is_initial: false, later: Vec::new() }
                }
                _ => course.later.push(assignment),
            }
        }
        course
    }

    /// All factors of the later assignments.
    pub fn factors(&self) -> impl Iterator<Item = f64> {
        self.later.iter().flat_map(|it| it.factors())
    }

    /// Whether a factor may make a weight heavier than any that is named.
    pub fn may_grow(&self) -> bool {
        self.factors().any(|factor| factor > 1.0)
    }

    /// The range of the weights that are named, without the effect of factors.
    fn named(&self) -> Extremes {
        self.later.iter().flat_map(|it| it.named_weights()).fold(self.start, |all, it| hull(all, (it, it)))
    }

    /// A range that holds whatever the synapses are. It is too wide if a factor misses the extreme weights.
    pub fn widest(&self) -> Extremes {
        self.later.iter().fold(self.start, |before, assignment| {
            let scaled = assignment.factors().flat_map(|factor| [before.0 * factor, before.1 * factor]);
            let weights = scaled.chain(assignment.named_weights()).map(|it| it.clamp(-LARGEST, LARGEST));
            weights.fold(before, |all, it| hull(all, (it, it)))
        })
    }
}

impl Projection {
    /// The least and the greatest weight at time 0.
    pub(crate) fn initial_extremes(&self) -> Extremes {
        match self.weight {
            Value::Drawn(column) if self.rule.list().is_some_and(|list| list.has_weights) => {
                column.bounds.into()
            }
            other => other.extremes(),
        }
    }

    /// `None` unless it is a list that is set.
    pub(crate) fn weight_course(&self) -> Option<WeightCourse<'_>> {
        self.is_set_list().then(|| WeightCourse::new(self, self.acting_assignments()))
    }

    /// Its `weight`, or for a list that is set one that spans all that its synapses can have.
    pub(crate) fn weight_over_time(&self) -> Value {
        self.weight_course().map(|it| it.widest()).map_or(self.weight, |it| Value::uniform(it.0, it.1))
    }

    /// As [`Self::heaviest_assigned`], for the weights that are named. Factors are left out.
    pub fn heaviest_named(&self) -> Option<f64> {
        self.bound_on(magnitude(self.weight_course()?.named()))
    }

    /// As [`Self::heaviest_assigned`], as if each factor met the heaviest weight. It opens no file.
    pub fn heaviest_possible(&self) -> Option<f64> {
        self.bound_on(magnitude(self.weight_course()?.widest()))
    }

    /// A bound on the magnitudes that a list is given, if they pass its initial ones. It is a power of two, so that weights
    /// which grow bit by bit seldom change the scale of their targets' sums.
    pub fn heaviest_assigned(&self, network: &Network) -> Result<Option<f64>> {
        static KNOWN: Recent<(Projection, crate::Ends), f64> = Recent::new();
        let Some((course, list)) = self.weight_course().filter(WeightCourse::may_grow).zip(self.rule.list())
        else {
            return Ok(self.heaviest_named());
        };
        let key = (self.clone(), network.ends(self));
        let heaviest = match KNOWN.find(|known| *known == key) {
            Some(known) => known,
            None => self.heaviest_in_rows(network, list, &course).inspect(|&it| KNOWN.add(key, it))?,
        };
        if heaviest > LARGEST {
            let problem =
                format!("the factors of projections.{} make a weight larger than {LARGEST:e}", self.number);
            return Err(ModelError::invalid(problem, "give smaller ones"));
        }
        Ok(self.bound_on(heaviest))
    }

    /// Follows each row of its `list` through a `course`. A weight that the row does not give starts at its heaviest.
    fn heaviest_in_rows(
        &self,
        network: &Network,
        list: &ConnectionList,
        course: &WeightCourse,
    ) -> Result<f64> {
        let [sources, targets] = [self.source, self.target].map(|at| &network.populations[at].neurons);
        let at_once = (ROWS_AT_ONCE * targets.len() as f64 / network.expected_synapses(self)).max(1.0) as u32;
        let start = magnitude(course.start);
        let mut heaviest = start;
        for first in targets.clone().step_by(at_once as usize) {
            let neurons = first..first.saturating_add(at_once).min(targets.end);
            let indices: Range<u32> = neurons.start - targets.start..neurons.end - targets.start;
            let mut rows = list.read(network, self, neurons)?;
            rows.sort_unstable_by_key(|it| (it.source, it.target));
            let has_own = course.is_initial && list.has_weights;
            let mut weights = Vec::from_iter(rows.iter().map(|it| if has_own { it.weight } else { start }));
            let ends = |it: &Synapse| [it.source - sources.start, it.target - targets.start];
            for assignment in &course.later {
                // The engine reports a wrong number of weights when their time comes.
                _ = assignment.apply(&indices, |visit| {
                    for at in chosen_rows(&rows, ends, &assignment.sources, &assignment.targets) {
                        visit(ends(&rows[at])[1], &mut weights[at]);
                        heaviest = heaviest.max(weights[at].abs());
                    }
                });
            }
        }
        Ok(heaviest)
    }

    pub(crate) fn bound_on(&self, heaviest: f64) -> Option<f64> {
        (heaviest > magnitude(self.initial_extremes())).then(|| libm::scalbn(1.0, libm::frexp(heaviest).1))
    }
}

/// The least range that includes both.
pub fn hull(a: Extremes, b: Extremes) -> Extremes {
    (a.0.min(b.0), a.1.max(b.1))
}

pub(crate) fn magnitude((least, most): Extremes) -> f64 {
    most.max(-least)
}
