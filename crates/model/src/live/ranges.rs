//! The ranges in which an edit leaves the weights of lists, and whether engines can take those in place.

use super::{Answer, Edit, Editor, Query, SynapseChoice};
use crate::check::possible_weights;
use crate::error::Result;
use crate::weight_range::{WeightCourse, magnitude};
use crate::{
    AssignedWeights, Dynamics, EquationModel, Extremes, Network, Projection, Receptor, Step, SynapseVariable,
    Value, View, WeightAssignment, hull,
};

impl Editor {
    /// What the ranks have to be asked before [`Self::with_ranges`] can complete an `edit` of weights after the step `now`.
    pub fn range_query(&self, edit: &Edit, now: Step) -> Result<Option<Query>> {
        let network = self.network();
        let mut unknown = network.list_assignments(edit, now)?;
        unknown.retain(|(index, new)| {
            let list = &network.projections[*index];
            let (course, [least, most]) = (course_until(list, new), network.weights_taken_from(list));
            // Weights that only shrink stay within the bounds of any neuron that takes 0.
            course.may_grow() || !(least..=most).contains(&0.0) && course.factors().next().is_some()
        });
        Ok((!unknown.is_empty()).then_some(Query::Ranges(unknown)))
    }

    /// Adds to an `edit` of weights the range in which it leaves each list, given the `answer` to any
    /// [query](Self::range_query). That range then stands for all that the list has been given, which is forgotten.
    ///
    /// A range includes the one before. So weights that go up and down do not change the scale of the sums each time.
    pub fn with_ranges(&self, edit: Edit, now: Step, answer: Option<&Answer>) -> Result<Edit> {
        let (network, found) =
            (self.network(), if let Some(Answer::Ranges(all)) = answer { &all[..] } else { &[] });
        let ranges = Vec::from_iter(network.list_assignments(&edit, now)?.iter().map(|(index, new)| {
            let course = course_until(&network.projections[*index], new);
            let found = found.iter().find(|it| it.0 == *index);
            (*index, found.map_or_else(|| course.widest(), |it| hull(course.start, it.1)))
        }));
        Ok(if ranges.is_empty() { edit } else { Edit::WithRanges { edit: Box::new(edit), ranges } })
    }

    /// If an `edit` gives lists an array for which their sums lack the scale, the edit that gives them only its ranges.
    ///
    /// Engines are restarted with a whole model for that one. They then take the array in place, so that it does not pass through
    /// the model's file and the store's log.
    pub fn ranges_first(&self, edit: &Edit, now: Step) -> Option<Edit> {
        let Edit::WithRanges { edit: array, ranges } = edit else { return None };
        let lists = || {
            ranges.iter().filter_map(|&(index, range)| Some((self.network().projections.get(index)?, range)))
        };
        let is_in_place = lists().all(|(list, range)| {
            self.network().takes_in_place(list, &self.network().range_assignment(list, now, range))
        });
        // A range that follows factors need not hold the weights from before the array.
        let follows_factors =
            lists().any(|(list, _)| list.weight_course().is_some_and(|it| it.factors().next().is_some()));
        (matches!(**array, Edit::ArrayWeights { .. }) && !is_in_place && !follows_factors).then(|| {
            let synapses = SynapseChoice { projections: Some(Vec::new()), ..SynapseChoice::default() };
            let nothing = Edit::ArrayWeights { synapses, counts: Vec::new(), weights: Vec::new() };
            Edit::WithRanges { edit: Box::new(nothing), ranges: ranges.clone() }
        })
    }
}

/// That of a `list` as far as a `new` assignment.
fn course_until<'a>(list: &'a Projection, new: &'a WeightAssignment) -> WeightCourse<'a> {
    WeightCourse::new(list, list.acting_assignments().take_while(|it| it.step <= new.step).chain([new]))
}

impl Network {
    /// What an `edit` gives to lists, each with its index.
    fn list_assignments(&self, edit: &Edit, now: Step) -> Result<Vec<(usize, WeightAssignment)>> {
        self.check_reaches_all(edit)?;
        let mut all = self.weight_assignments(edit, now)?;
        all.retain(|(index, _)| self.projections[*index].is_static_list());
        Ok(all)
    }

    /// The least and the greatest weight that the targets of a `list` take.
    fn weights_taken_from(&self, list: &Projection) -> [f64; 2] {
        match &self.populations[list.target].dynamics {
            Dynamics::Equations(model) => model.weight_bounds,
            _ => [f64::NEG_INFINITY, f64::INFINITY],
        }
    }

    /// Says that all weights of a `list` lie in a `range` after this `step`.
    pub(crate) fn range_assignment(
        &self,
        list: &Projection,
        step: Step,
        range: Extremes,
    ) -> WeightAssignment {
        let [sources, targets] =
            [list.source, list.target].map(|at| View::slice(0..self.populations[at].neurons.len() as u32, 1));
        let (variable, weights) = (SynapseVariable::Weight, AssignedWeights::Within(range));
        WeightAssignment { step, sources, targets, variable, weights }
    }

    /// Whether a `list` is sure to keep its receptor and its scale if its weights come to lie in a new `range`.
    /// The first weights that a list is given always change its scale.
    pub(super) fn takes_in_place(&self, list: &Projection, range: &WeightAssignment) -> bool {
        let Some(old) = list.weight_course() else { return false };
        let later = list.assignments_within(range.step + 1..Step::MAX);
        let new = WeightCourse::new(list, [range].into_iter().chain(later));
        let keeps_scale = match old.may_grow() {
            false => list.bound_on(magnitude(old.widest())) == list.bound_on(magnitude(new.widest())),
            // Only the rows show what the factors of the model lead to, so those must have the same start.
            true => {
                !old.is_initial
                    && (magnitude(old.start), old.later.len()) == (magnitude(new.start), later.len())
            }
        };
        let (least, most) = new.widest();
        let (least, most) = possible_weights(&list.synapse, Value::uniform(least, most)).extremes();
        let [min, max] = self.weights_taken_from(list);
        let keeps_receptor = match &self.populations[list.target].dynamics {
            Dynamics::Iaf(iaf) => iaf.receptor_for((least, most)) == list.receptor,
            Dynamics::Equations(model) => {
                let is_signed = model.compiled.receptors == EquationModel::SIGNED_RECEPTORS;
                model.takes_any_plain_weights()
                    && (!is_signed || Receptor::by_sign((least, most)) == list.receptor)
            }
            _ => false,
        };
        keeps_scale && keeps_receptor && min <= least && most <= max
    }
}
