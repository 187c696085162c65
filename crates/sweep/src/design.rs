//! What varies in a sweep, and the names of its runs.

use std::collections::HashMap;
use std::path::PathBuf;

use ranvier_model::Seeds;
use serde_json::{Map, Value};

use crate::folder::short_hash;

/// Longer values and names are replaced by a hash, since a file's name has at most 255 bytes.
const LONGEST_VALUE: usize = 24;
const LONGEST_NAME: usize = 200;

/// Values by name, in the order in which they were given.
pub type PointParameters = Map<String, Value>;

/// Every point is run with every seed and every trial.
#[derive(Clone, Debug, Default)]
pub struct Design {
    /// The variants of the model. With none, the model is run as it is.
    pub points: Vec<SweepPoint>,
    /// The seeds. With none, the seed is 1, or that of the store from which the model was taken.
    pub seeds: Vec<u64>,
    /// The trials. With none, the trial is 0, or that of the store from which the model was taken.
    pub trials: Vec<u32>,
}

/// One variant of the model.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SweepPoint {
    /// The values that name its runs, and that stand in their rows of the table.
    pub parameters: PointParameters,
    /// Its `PATH=VALUE` overrides.
    pub set: Vec<String>,
    /// The model that those apply to, if it is not the sweep's.
    pub model: Option<PathBuf>,
    /// The seed of the run that a script has taken that model from.
    pub seed: Option<u64>,
    /// Whether the names of its runs have whole paths, since their ends would give another point the same names.
    has_long_names: bool,
}

impl SweepPoint {
    /// The keys of `parameters` are paths to override. But if one is `model`, that names a file, and the others
    /// only say how it was made. The Python package may give it as a table of the `file` and its `seed`.
    pub fn new(mut parameters: PointParameters) -> Self {
        let named = parameters.get("model").unwrap_or(&Value::Null);
        let seed = named["seed"].as_u64();
        match named.as_str().or(named["file"].as_str()).map(PathBuf::from) {
            Some(model) => {
                if parameters.len() > 1 {
                    parameters.shift_remove("model");
                }
                Self { parameters, set: Vec::new(), model: Some(model), seed, has_long_names: false }
            }
            None => parameters.iter().fold(Self::default(), |point, (path, value)| point.with(path, value)),
        }
    }

    fn with(mut self, path: &str, value: &Value) -> Self {
        self.set.push(format!("{path}={value}"));
        self.parameters.insert(path.to_owned(), value.clone());
        self
    }

    /// The name of one run, such as `I_e=300_seed=2`. It does not depend on the other points, so a sweep can grow and
    /// keep its runs.
    pub(crate) fn name_of_run(&self, Seeds { seed, trial }: Seeds) -> String {
        let words =
            self.parameters.iter().map(|(path, value)| format!("{}={}_", self.label(path), word(value)));
        let words: String = words.collect();
        let point = if words.len() > LONGEST_NAME { short_hash(&words) + "_" } else { words };
        match trial {
            0 => format!("{point}seed={seed}"),
            _ => format!("{point}seed={seed}_trial={trial}"),
        }
    }

    /// The shortest end of a path with which no other path of this point ends.
    fn label(&self, path: &str) -> String {
        let ends = path.rmatch_indices('.').map(|(dot, _)| &path[dot + 1..]);
        let is_unique =
            |end: &&str| self.parameters.keys().filter(|it| it.ends_with(&format!(".{end}"))).count() == 1;
        let label = ends.into_iter().find(is_unique).filter(|_| !self.has_long_names).unwrap_or(path);
        label.replace(|letter| !is_plain(letter), "-").trim_start_matches(['-', '.']).to_owned()
    }
}

impl Design {
    /// Makes a point of each of the points so far with each of these values.
    pub fn vary(&mut self, path: &str, values: &[Value]) {
        let combine = |point: &SweepPoint| {
            values.iter().map(|value| point.clone().with(path, value)).collect::<Vec<_>>()
        };
        self.points = self.points().iter().flat_map(combine).collect();
    }

    fn points(&self) -> Vec<SweepPoint> {
        if self.points.is_empty() { vec![SweepPoint::default()] } else { self.points.clone() }
    }

    /// The same, each with names of its own as far as their parameters differ.
    pub(crate) fn named_points(&self) -> Vec<SweepPoint> {
        let name = |point: &SweepPoint| point.name_of_run(Seeds { seed: 0, trial: 0 });
        let (mut points, mut uses) = (self.points(), HashMap::<String, usize>::new());
        points.iter().for_each(|point| *uses.entry(name(point)).or_default() += 1);
        points.iter_mut().for_each(|point| point.has_long_names = uses[&name(point)] > 1);
        points
    }

    /// Whether a run of this `point` may have this `name`, whatever the default seed is.
    pub(crate) fn may_have(&self, point: &SweepPoint, name: &str) -> bool {
        let Some((_, seeds)) = name.rsplit_once("seed=") else { return false };
        let (seed, trial) = seeds.split_once("_trial=").unwrap_or((seeds, "0"));
        let (Ok(seed), Ok(trial)) = (seed.parse(), trial.parse()) else { return false };
        (self.seeds.is_empty() || self.seeds.contains(&seed))
            && point.name_of_run(Seeds { seed, trial }) == name
    }

    /// The seed and trial of each run of one point.
    pub(crate) fn all_seeds(&self, default: Seeds) -> Vec<Seeds> {
        let seeds = if self.seeds.is_empty() { &[default.seed] } else { &self.seeds[..] };
        let trials = if self.trials.is_empty() { &[default.trial] } else { &self.trials[..] };
        seeds.iter().flat_map(|&seed| trials.iter().map(move |&trial| Seeds { seed, trial })).collect()
    }
}

/// A value as a part of a name, in which `300` and `300.0` are the same.
fn word(value: &Value) -> String {
    let text = match value {
        Value::String(text) => text.clone(),
        Value::Number(number) if number.is_f64() => number.as_f64().unwrap_or_default().to_string(),
        other => other.to_string(),
    };
    if text.len() <= LONGEST_VALUE && text.chars().all(is_plain) { text } else { short_hash(&text) }
}

fn is_plain(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || "._-".contains(letter)
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    fn name(parameters: Value, trial: u32) -> String {
        SweepPoint::new(from_value(parameters).unwrap()).name_of_run(Seeds { seed: 2, trial })
    }

    #[test]
    fn a_name_is_as_short_as_tells_the_parameters_apart() {
        assert_eq!(name(json!({}), 0), "seed=2");
        assert_eq!(
            name(json!({"populations.E.params.I_e": 300.0, "dt": 0.05}), 3),
            "I_e=300_dt=0.05_seed=2_trial=3"
        );
        let weights = json!({"projections.E->I.weight": 2, "projections.I->E.weight": -4});
        assert_eq!(name(weights, 0), "E--I.weight=2_I--E.weight=-4_seed=2");
    }

    #[test]
    fn points_that_change_one_parameter_of_different_populations_have_names_of_their_own() {
        let points = json!([{"populations.E.I_e": 5}, {"populations.I.I_e": 5}, {"populations.I.I_e": 6}]);
        let points = from_value::<Vec<_>>(points).unwrap().into_iter().map(SweepPoint::new).collect();
        let points = Design { points, ..Design::default() }.named_points();
        let names: Vec<_> = points.iter().map(|it| it.name_of_run(Seeds { seed: 1, trial: 0 })).collect();
        assert_eq!(names, ["populations.E.I_e=5_seed=1", "populations.I.I_e=5_seed=1", "I_e=6_seed=1"]);
    }

    #[test]
    fn no_value_leads_out_of_the_folder_or_makes_a_name_too_long() {
        let awkward =
            [json!("../up"), json!("../down"), json!({"uniform": {"min": 0, "max": 1}}), json!(1e300)];
        let mut names = awkward.map(|value| name(json!({"../a/b": value}), 0)).to_vec();
        names.push(name((0..100).map(|key| (format!("key{key}"), 1)).collect(), 0));
        assert!(names.iter().all(|name| !name.contains('/') && name.len() < 30), "{names:?}");
        names.dedup();
        assert_eq!(names.len(), 5);
    }
}
