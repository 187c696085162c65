//! Overrides: `PATH=VALUE`.

use std::collections::BTreeSet;

use serde_json::{Map, Value as Json};
use wildmatch::WildMatch;

use super::layout::forget_replaced;
use crate::check::OwnKeys;
use crate::error::{ErrorKind, ModelError, Result};
use crate::list::Summarise;
use crate::node::{Node, name_of};
use crate::{Model, schema, syntax};

fn is_at_time_0(assignment: &Json) -> bool {
    Node::root(assignment).get("time").and_then(|time| time.number().ok()) == Some(0.0)
}

impl Model {
    /// Applies an override such as `dt=0.05`, `populations.A07/*.params.I_e=5` or `projections.*->I.weight=2`.
    ///
    /// An item of a list is chosen by its name, its index, or a pattern with `*` and `?`. Matches that have
    /// no place for the rest of the path are passed over, but if all are, that is an error.
    /// So is any match whose `weight` or `delay` would be overruled by a column of its list.
    /// VALUE is JSON or a bare string, and `null` removes a key. After an error the model is as it was.
    pub fn set(&mut self, assignment: &str) -> Result<()> {
        self.set_all([assignment])
    }

    /// Applies overrides in turn. A new size or new positions are refused if something cannot follow them, unless
    /// that is replaced as well.
    pub fn set_all(&mut self, assignments: impl IntoIterator<Item: AsRef<str>>) -> Result<()> {
        let (mut edited, mut names_assignments) = (None::<Self>, false);
        for assignment in assignments {
            let path = assignment.as_ref().split('=').next().unwrap_or_default();
            names_assignments |= path.trim().split('.').any(|key| key == "assignments");
            edited = Some(edited.as_ref().unwrap_or(self).overridden(assignment.as_ref())?);
        }
        let Some(edited) = edited else { return Ok(()) };
        edited.refuse_outdated(self, &["size", "positions"])?;
        edited.refuse_other_unions(self)?;
        edited.refuse_overruled_initial_values(self, names_assignments)?;
        edited.refuse_overruled_weights(self)?;
        *self = edited;
        Ok(())
    }

    /// Refuses an initial value that differs from the `earlier` one, and that some neurons do not begin with. Overrides
    /// that name the assignments too may mean that for a part of the population.
    fn refuse_overruled_initial_values(&self, earlier: &Self, names_assignments: bool) -> Result<()> {
        for (index, population) in self.tree["populations"].as_array().into_iter().flatten().enumerate() {
            for assignment in population["assignments"].as_array().into_iter().flatten() {
                let name = assignment["variable"].as_str().unwrap_or_default();
                let is_for_all = assignment.get("neurons").is_none();
                if let Some(initial) =
                    Node::root(&self.tree).find(&format!("/populations/{index}/initial/{name}"))
                    && is_at_time_0(assignment)
                    && (is_for_all || !names_assignments)
                    && *initial.json != earlier.tree["populations"][index]["initial"][name]
                {
                    let (whom, fix) = match is_for_all {
                        true => ("all", "change the value of that assignment, or remove it"),
                        false => {
                            ("some", "override that assignment too, with its present value if it is to stay")
                        }
                    };
                    return initial
                        .refuse(format!("an assignment at time 0 gives {whom} neurons another {name}"), fix);
                }
            }
        }
        Ok(())
    }

    /// Refuses a projection's `weight` that differs from the `earlier` one, and that no synapse begins with.
    fn refuse_overruled_weights(&self, earlier: &Self) -> Result<()> {
        let replaces_all_weights = |assignment: &Json| {
            is_at_time_0(assignment)
                && ["weight", "weights"].iter().any(|key| assignment.get(key).is_some())
                && ["sources", "targets"].iter().all(|key| assignment.get(key).is_none())
                && assignment.get("variable").is_none_or(|it| it == "w")
        };
        for (index, projection) in self.tree["projections"].as_array().into_iter().flatten().enumerate() {
            if projection["assignments"].as_array().into_iter().flatten().any(replaces_all_weights)
                && let Some(weight) = Node::root(&self.tree).find(&format!("/projections/{index}/weight"))
                && earlier.tree["projections"][index].get("weight").is_some_and(|it| it != weight.json)
            {
                let problem = "an assignment at time 0 gives all synapses another weight";
                return weight.refuse(problem, "change the value of that assignment, or remove it");
            }
        }
        Ok(())
    }

    fn overridden(&self, assignment: &str) -> Result<Self> {
        let in_override = |error: ModelError| {
            let problem = format!("in the override {assignment:?}: {}", error.problem);
            ModelError::new(error.kind, problem, error.fix)
        };
        let Some((path, value)) = assignment.split_once('=') else {
            let fix = "write PATH=VALUE, as in populations.*.params.I_e=5";
            return Err(in_override(ModelError::new(ErrorKind::Syntax, "there is no \"=\"", fix)));
        };
        let value = parse_value(value.trim()).map_err(in_override)?;
        let path: Vec<_> = path.trim().split('.').collect();

        let mut edited = self.clone();
        Walk { value: &value, keys: Vec::new(), model: "", before: Node::root(&self.tree), population: None }
            .assign(&mut edited.tree, &path)
            .map_err(in_override)?;
        edited.summarise_lists(Summarise::New)?;
        edited.refuse_new_ignored_keys(self)?;
        Ok(edited)
    }
}

fn parse_value(text: &str) -> Result<Json> {
    match (syntax::parse_json(text), text.parse::<f64>()) {
        (Ok(json), _) => Ok(json),
        (Err(error), _) if text.starts_with(['{', '[', '"']) => Err(error),
        (_, Ok(number)) if number.is_finite() => Ok(number.into()),
        _ => Ok(text.into()),
    }
}

/// Whether the synapse model of a `projection` has a place for this `path`, if that depends on it.
fn synapses_have(tree: &Json, projection: &Json, path: &[&str]) -> bool {
    let model = projection["synapse_model"].as_str().unwrap_or(schema::STATIC_SYNAPSE);
    match path {
        ["learning" | "record", ..] => schema::learns(model),
        ["params", name, ..] => match tree["synapse_models"]
            .get(model)
            .cloned()
            .or_else(|| crate::library::synapse_definition(model))
        {
            Some(definition) => {
                crate::check::synapse_parameter_names(Node::root(&definition)).iter().any(|it| it == name)
            }
            None => schema::synapse_params(model).contains(name),
        },
        _ => true,
    }
}

/// An override on its way down the tree.
#[derive(Clone)]
struct Walk<'a> {
    value: &'a Json,
    /// The keys passed so far.
    keys: Vec<&'a str>,
    /// Of the population that was entered.
    model: &'a str,
    /// The model and that population, as they were before the override.
    before: Node<'a>,
    population: Option<Node<'a>>,
}

impl<'a> Walk<'a> {
    fn assign(&self, tree: &mut Json, path: &[&'a str]) -> Result<()> {
        match (tree, path) {
            (tree, []) => {
                *tree = self.value.clone();
                Ok(())
            }
            (Json::Object(table), [key, rest @ ..]) => self.assign_in_table(table, key, rest),
            (Json::Array(items), _) => self.assign_in_list(items, path),
            (scalar, [key, ..]) => {
                let problem =
                    format!("{} is {scalar}, which has no {key:?}", self.keys.last().unwrap_or(&"the model"));
                Err(ModelError::invalid(problem, "end the path there, and give the whole value"))
            }
        }
    }

    fn assign_in_table(&self, table: &mut Map<String, Json>, key: &'a str, rest: &[&'a str]) -> Result<()> {
        let own_keys = self.own_keys();
        let own_keys: Option<Vec<_>> =
            own_keys.as_ref().map(|keys| keys.iter().map(String::as_str).collect());
        let allowed = own_keys.as_deref().unwrap_or(schema::keys_at(&self.keys, self.model));
        // A new signal may have any name.
        let is_term = |key: &str| rest == [key] || rest.is_empty() && self.value.get(key).is_some();
        let is_signal = self.keys == ["populations", "record"] && (is_term("mean") || is_term("sum"));
        if !table.contains_key(key) && !allowed.contains(&key) && !is_signal {
            let present: Vec<_> = table.keys().map(String::as_str).collect();
            let valid = if allowed.is_empty() { &present } else { allowed };
            return Err(match own_keys {
                Some(_) => ModelError::unknown("key", key, valid),
                None => schema::unknown_key(&self.keys, self.model, key, valid),
            });
        }
        if self.keys == ["populations"] {
            forget_replaced(table, &[&[key], rest].concat());
        }
        if rest.is_empty() && self.value.is_null() {
            table.shift_remove(key);
            return Ok(());
        }

        let mut deeper = self.clone();
        deeper.keys.push(key);
        if let Some(child) = table.get_mut(key) {
            return deeper.assign(child, rest);
        }
        let mut child = match key {
            "params" | "initial" | "record" => Json::Object(Map::new()),
            _ if self.keys.last() == Some(&"record") && key != "spikes" => Json::Object(Map::new()),
            _ if rest.is_empty() => Json::Null,
            _ => {
                return Err(ModelError::invalid(
                    format!("there is no {key:?} to change"),
                    "set it as a whole",
                ));
            }
        };
        deeper.assign(&mut child, rest)?;
        table.insert(key.to_owned(), child);
        Ok(())
    }

    /// The keys that the table at hand may hold, if they follow from a model of neurons or of synapses.
    fn own_keys(&self) -> Option<Vec<String>> {
        let of_population = || OwnKeys::of(self.population?);
        match self.keys[..] {
            ["populations", "params"] => Some(of_population()?.params),
            // Whether the projection's own model has it is checked later, since an override may change that too.
            ["projections", "params"] => {
                let names = schema::synapse_models().into_iter().flat_map(schema::synapse_params);
                let own = self.before.json["synapse_models"]
                    .as_object()
                    .into_iter()
                    .flat_map(|all| all.values().cloned());
                let definitions =
                    own.chain(crate::library::synapse_names().filter_map(crate::library::synapse_definition));
                let of_equations =
                    definitions.flat_map(|it| crate::check::synapse_parameter_names(Node::root(&it)));
                Some(BTreeSet::from_iter(names.map(str::to_owned).chain(of_equations)).into_iter().collect())
            }
            ["populations", "initial"] => Some(of_population()?.initial),
            ["populations", "record"] => {
                Some([vec!["spikes".to_owned()], of_population()?.recordables].concat())
            }
            _ => None,
        }
    }

    fn assign_in_list(&self, items: &mut [Json], path: &[&'a str]) -> Result<()> {
        let names: Vec<_> =
            items.iter().enumerate().map(|(i, item)| name_of(item).unwrap_or(i.to_string())).collect();
        // A name may hold dots, so it runs up to the first key that an item can have.
        let item_keys = schema::keys_at(&self.keys, "");
        let next_key = path.iter().skip(1).position(|part| item_keys.contains(part));
        let (selector, rest) = path.split_at(next_key.filter(|_| self.keys.len() == 1).unwrap_or(0) + 1);
        let selector = selector.join(".");

        let pattern = WildMatch::new(&selector);
        let mut chosen: Vec<_> = (0..items.len()).filter(|&i| pattern.matches(&names[i])).collect();
        if chosen.is_empty() {
            chosen.extend(selector.parse::<usize>().ok().filter(|&index| index < items.len()));
        }
        // If none has the key, a later override may still change their synapse model.
        if self.keys == ["projections"]
            && chosen.iter().any(|&i| synapses_have(self.before.json, &items[i], rest))
        {
            chosen.retain(|&i| synapses_have(self.before.json, &items[i], rest));
        }

        let outcomes = chosen.into_iter().map(|i| {
            let own_model = schema::POPULATION_MODELS.iter().find(|model| items[i]["model"] == **model);
            let population = self.population.or_else(|| self.before.find(&format!("/populations/{i}")));
            Self { model: own_model.unwrap_or(&self.model), population, ..self.clone() }
                .assign(&mut items[i], rest)
        });
        outcomes.reduce(|first, next| if next.is_ok() { next } else { first }).unwrap_or_else(|| {
            let list = self.keys.last().unwrap_or(&"the model");
            let names: Vec<_> = names.iter().map(String::as_str).collect();
            let unknown = ModelError::unknown("name", &selector, &names);
            let fix = if names.is_empty() { "set the list as a whole".to_owned() } else { unknown.fix };
            Err(ModelError::new(unknown.kind, format!("nothing in {list} matches {selector:?}"), fix))
        })
    }
}
