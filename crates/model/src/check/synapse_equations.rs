//! Synapse models that are made of equations: an entry of `synapse_models`, or a file of the library.

use ranvier_equations::{
    CompiledSynapse, Dimension, OF_SOURCE, OF_TARGET, Parameter, SynapseDefinition, Usage,
};

use super::columns;
use super::definition::{blame_text, method, text_or_number};
use super::equations::check_requirement;
use super::parameters::{Defaults, GivenParameter};
use super::passes::{normalisation, period, periodic_tables};
use super::receptor::{require_unit, weight_dimension};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{
    Dynamics, Network, NeuronValue, PassPeriod, PscShape, Receptor, SynapseEquations, SynapseVariable, Value,
    library, schema,
};

/// Checks each of a model's own definitions with its defaults, so that one that is not used yet is not wrong either.
pub(super) fn check_own(model: Node, dt_ms: f64) -> Result<()> {
    for (name, node) in model.entries_of("synapse_models")? {
        if schema::synapse_models().contains(&name) {
            return node.refuse(format!("there is a model {name} already"), "choose another name");
        }
        let (definition, setting) = (
            SynapseNode::read(node, name, None)?,
            Setting { dt_ms, is_learning: true, has_one_delay: true, trace_params_ms: [1.0; 2] },
        );
        // What the names of a target or a source stand for is known only where it is used.
        let are_own = |names: Vec<&str>| names.iter().all(|it| definition.defaults.names().contains(it));
        if [definition.texts.names_of_target(), definition.texts.names_of_source()]
            .into_iter()
            .all(|it| it.is_ok_and(are_own))
        {
            definition.compile(None, setting)?;
        }
    }
    Ok(())
}

/// Lets `read` see the definition of the synapse model with this `name`. `None` if that is not made of equations.
/// A model's own definition hides one of the library, so that the library can grow without breaking a model.
pub(super) fn with_definition<T>(
    projection: Node,
    name: &str,
    read: impl FnOnce(&SynapseNode) -> Result<T>,
) -> Result<Option<T>> {
    let own = projection.top().get("synapse_models").and_then(|all| all.get(name));
    let of_library = library::synapse_definition(name).filter(|_| own.is_none());
    let Some(node) = own.or(of_library.as_ref().map(Node::root)) else { return Ok(None) };
    read(&SynapseNode::read(node, name, own.is_none().then_some(projection))?).map(Some)
}

/// Lets `read` see the equations of the built-in rule with this `name`. Its parameters have these `values`, and its weights these `bounds`.
pub(super) fn with_built_in_rule<T>(
    projection: Node,
    name: &str,
    values: Vec<(String, Value)>,
    (least, greatest): (f64, f64),
    read: impl FnOnce(&SynapseNode) -> Result<T>,
) -> Result<T> {
    let mut definition = library::built_in_rule(name);
    definition["params"] = values.iter().map(|(name, _)| (name.clone(), 1)).collect();
    definition["weights"] =
        [("min", least), ("max", greatest)].into_iter().filter(|it| it.1.is_finite()).collect();
    let node = SynapseNode::read(Node::root(&definition), name, Some(projection))?;
    read(&SynapseNode { built_in_values: Some(values), ..node })
}

/// Those of a `definition`, unless it is wrong.
pub(crate) fn parameter_names(definition: Node) -> Vec<String> {
    let names = |it: SynapseNode| it.defaults.names().into_iter().map(str::to_owned).collect();
    SynapseNode::read(definition, "", None).map(names).unwrap_or_default()
}

/// How a projection uses a definition, beside its parameters and its target.
#[derive(Clone, Copy)]
pub(super) struct Setting {
    pub dt_ms: f64,
    pub is_learning: bool,
    pub has_one_delay: bool,
    /// The target's values of the [`schema::TRACE_PARAMS`].
    pub trace_params_ms: [f64; 2],
}

/// A definition, with its place for errors.
pub(super) struct SynapseNode<'a> {
    node: Node<'a>,
    name: &'a str,
    texts: SynapseDefinition,
    pub defaults: Defaults<'a>,
    /// The place of errors in the texts, if it is not there: a model of the library is right but for how it is used.
    blamed: Option<Node<'a>>,
    /// The values of all its parameters, if it stands for a built-in rule. They have been checked by the table of that rule.
    built_in_values: Option<Vec<(String, Value)>>,
}

impl<'a> SynapseNode<'a> {
    fn read(node: Node<'a>, name: &'a str, blamed: Option<Node<'a>>) -> Result<Self> {
        node.table(schema::SYNAPSE_MODEL)?.require("equations")?;
        let text = |key| Ok(node.optional(key, text_or_number)?.unwrap_or_default());
        let weights = node.optional("weights", |weights| weights.table(schema::WEIGHTS))?;
        let bound = |key| weights.and_then(|it| it.get(key)).map_or(Ok(String::new()), text_or_number);
        let periodic = periodic_tables(node)?.into_iter().map(|it| text_or_number(it.require("statements")?));
        let texts = SynapseDefinition {
            equations: text("equations")?,
            method: node.optional("method", method)?,
            update: text("update")?,
            periodic: periodic.collect::<Result<_>>()?,
            on_pre: text("on_pre")?,
            on_post: text("on_post")?,
            on_modulator: text("on_modulator")?,
            post_update: text("post_update")?,
            post_event: text("post_event")?,
            post_delays: text("post_delays")?,
            ordered_by: text("ordered_by")?,
            initial: text("initial")?,
            requires: text("requires")?,
            is_lazy: node.optional("lazy", Node::flag)?.unwrap_or(false),
            bounds: [bound("min")?, bound("max")?],
        };
        let as_neuron = texts.as_neuron();
        let declarations = texts.names_of_target().and_then(|_| as_neuron.declarations());
        let declarations = declarations.map_err(|error| blame_text(node, &as_neuron, error))?;
        let defaults = Defaults::new(node.entries_of("params")?, &as_neuron, declarations);
        Ok(Self { node, name, texts, defaults, blamed, built_in_values: None })
    }

    /// Those of its periodic statements.
    pub fn periods(&self, network: &Network) -> Result<Vec<PassPeriod>> {
        periodic_tables(self.node)?.into_iter().map(|table| period(table, network)).collect()
    }

    /// The model as it is `used` by a projection from a source onto a target. Without those, it has its defaults.
    pub fn compile(
        &self,
        used: Option<(Node, [&Dynamics; 2])>,
        setting: Setting,
    ) -> Result<SynapseEquations> {
        let projection = used.map(|(projection, _)| projection);
        let params = projection.and_then(|it| it.get("params")).filter(|_| self.built_in_values.is_none());
        let mut as_neuron = self.texts.as_neuron();
        let blame = |error: ranvier_equations::DefinitionError| match self.blamed {
            Some(place) => place.blame(ModelError::invalid(error.problem_with_line(), error.fix)),
            None => blame_text(self.node, &self.texts.as_neuron(), error),
        };
        let is_list = |name: &str| {
            self.node.json["params"]
                .as_object()
                .is_some_and(|all| all.keys().any(|it| it.starts_with(&format!("{name}["))))
        };
        for (name, node) in projection.map_or(Ok(Vec::new()), |it| it.entries_of("params"))? {
            if !(node.json.is_array() && is_list(name)) {
                columns::refuse_array(node)?;
            }
        }
        let (mut given, listed) =
            (self.defaults.given(params, 1)?, projection.map_or(Ok(Vec::new()), columns::listed)?);
        let others = listed.iter().map(|(name, column)| (*name, column.value));
        for (name, value) in others.chain(self.built_in_values.iter().flatten().map(|it| (&*it.0, it.1))) {
            let parameter = given.numbers.iter_mut().find(|it| it.declared == name);
            parameter.into_iter().for_each(|it| it.items = vec![NeuronValue::Common(value)]);
        }
        let mut values = Vec::new();
        let mut parameters = Vec::from_iter(given.numbers.iter().map(|it| {
            values.extend(it.item_names().zip(it.items.iter().map(|item| item.of(0))));
            Parameter {
                name: it.declared.clone(),
                items: it.items.iter().map(NeuronValue::as_constant).collect(),
            }
        }));

        let (mut variables, mut params_of_target, own_names) =
            (Vec::new(), Vec::new(), self.defaults.names());
        for name in
            self.texts.names_of_target().map_err(blame)?.into_iter().filter(|it| !own_names.contains(it))
        {
            let (projection, [_, target]) =
                used.expect("a model that reads its target is compiled only for one");
            let found = match (
                find_in_target(projection, target, name, setting),
                self.texts.updated_names().map_err(blame)?.contains(&name),
            ) {
                (Ok(_), true) => {
                    return projection.refuse(
                        format!("its synapses would set {name}, which is their target's own"),
                        "choose another name in post_update",
                    );
                }
                (Err(_), true) => Found::Variable(""),
                (found, false) => found?,
            };
            match found {
                Found::Variable(unit) => {
                    variables.push(name);
                    as_neuron.equations.extend((!unit.is_empty()).then(|| format!("\n{name} : {unit}")));
                }
                Found::Parameter(value) => {
                    params_of_target.push(name.strip_suffix(OF_TARGET).unwrap_or(name).to_owned());
                    values.push((name.to_owned(), Value::Constant(value)));
                    parameters.push(Parameter { name: name.to_owned(), items: vec![Some(value)] });
                }
            }
        }
        let mut params_of_source = Vec::new();
        for name in
            self.texts.names_of_source().map_err(blame)?.into_iter().filter(|it| !own_names.contains(it))
        {
            let (projection, [source, _]) =
                used.expect("a model that reads its source is compiled only for one");
            match find_in_neuron(projection, (source, "source"), name, OF_SOURCE)? {
                Found::Variable(unit) => {
                    variables.push(name);
                    as_neuron.equations.extend((!unit.is_empty()).then(|| format!("\n{name} : {unit}")));
                }
                Found::Parameter(value) => {
                    params_of_source.push(name.strip_suffix(OF_SOURCE).unwrap_or(name).to_owned());
                    values.push((name.to_owned(), Value::Constant(value)));
                    parameters.push(Parameter { name: name.to_owned(), items: vec![Some(value)] });
                }
            }
        }
        let (Setting { dt_ms, is_learning, has_one_delay, .. }, functions) = (setting, &given.functions);
        let initialised = &Vec::from_iter(listed.iter().map(|it| it.0));
        let usage = Usage { dt_ms, size: 1, parameters: &parameters, functions, initialised };
        let mut texts = self.texts.clone();
        texts.periodic.extend(projection.map_or(Ok(None), normalisation)?.map(|it| it.to_string()));
        let compiled = texts.compile(usage, &variables, is_learning, has_one_delay).map_err(blame)?;
        let units = used.into_iter().flat_map(|(_, [_, target])| target.recordables());
        for (name, unit) in
            units.filter(|&(name, unit)| Some(name) == compiled.added_to.as_deref() && !unit.is_empty())
        {
            as_neuron.equations += &format!("\n{name}{OF_TARGET} : {unit}");
        }
        self.defaults.check_dimensions(&as_neuron, params).map_err(blame)?;
        if let Some(projection) = projection {
            self.check_columns(projection, &given.numbers, &compiled)?;
        }
        let is_listed = |item: usize| {
            matches!(values[item].1, Value::Drawn(_)) && initialised.contains(&&*values[item].0)
        };
        // The ranks check the others, synapse by synapse.
        for requirement in compiled.requirements.iter().filter(|it| !it.parameters().any(is_listed)) {
            check_requirement(projection.unwrap_or(self.node), requirement, &given.numbers, 1)?;
        }
        let weight = self.defaults.declaration_of_variable("w").expect("it has been compiled");
        if let Some(node) = projection.and_then(|it| it.get("weight")) {
            match node.written_unit() {
                Some(unit) if unit.dimension != weight.dimension && weight.dimension != Dimension::PURE => {
                    let problem = format!(
                        "this is {}, but w is {}",
                        unit.dimension.described(),
                        weight.dimension.described()
                    );
                    return node.refuse(problem, "give a unit of that kind");
                }
                None if !weight.fits_plain_numbers && node.json.as_f64() != Some(0.0) => {
                    let fix = "write them with the unit of w, as in \"0.5*nA\" for \"w : nA\"";
                    projection.map_or(Ok(()), |it| require_unit(it, fix))?
                }
                _ => {}
            }
        }
        let passed_dimension =
            self.defaults.with_known_units(params, |known| self.texts.passed_dimension(known));
        let (name, definition, functions) = (self.name.to_owned(), self.texts.clone(), given.functions);
        Ok(SynapseEquations {
            has_weight: self.node.optional("has_weight", Node::flag)?.unwrap_or(true),
            pairing_ms: self.node.optional("pairing_times", |names| self.longest_of(names, &values))?,
            name,
            definition,
            compiled,
            params: values,
            params_of_target,
            params_of_source,
            is_of_library: self.blamed.is_some(),
            functions,
            passed_dimension,
            is_built_in: self.built_in_values.is_some(),
        })
    }

    /// The greatest among the `values` of the parameters that have these `names`.
    fn longest_of(&self, names: Node, values: &[(String, Value)]) -> Result<f64> {
        if !self.texts.is_lazy {
            return names.refuse("only a lazy model waits for its source", "remove this, or add lazy = true");
        }
        let known = Vec::from_iter(values.iter().map(|it| &*it.0));
        names.text()?.split(',').map(str::trim).try_fold(0.0, |longest: f64, name| {
            let found = values.iter().find(|it| it.0 == name);
            let (_, value) =
                found.ok_or_else(|| names.blame(ModelError::unknown("parameter", name, &known)))?;
            Ok(longest.max(value.extremes().1))
        })
    }

    /// Refuses a column of the list of a `projection` unless it is for one of these `parameters`, or for a variable of the `compiled`
    /// model, and that takes plain numbers.
    fn check_columns(
        &self,
        projection: Node,
        parameters: &[GivenParameter],
        compiled: &CompiledSynapse,
    ) -> Result<()> {
        let variables =
            compiled.variables.iter().map(String::as_str).filter(|&it| it != SynapseVariable::WEIGHT);
        let names = parameters.iter().filter(|it| !it.is_list()).map(GivenParameter::name).chain(variables);
        columns::check_names(projection, &Vec::from_iter(names))?;
        let plain = self.defaults.plain_names(parameters, &compiled.variables);
        match columns::listed(projection)?.into_iter().find(|it| plain.iter().all(|name| name != it.0)) {
            Some((name, column)) => column.node.refuse(
                format!("the column {name} has plain real numbers, and {} takes none for that", self.name),
                "declare it in ms, mV, pA, nS or without a unit, and multiply it by its unit where it is used",
            ),
            None => Ok(()),
        }
    }
}

enum Found<'a> {
    /// With its unit.
    Variable(&'a str),
    Parameter(f64),
}

/// What a `name` with its suffix is in the `target` of a `projection`.
fn find_in_target<'a>(
    projection: Node,
    target: &'a Dynamics,
    name: &str,
    setting: Setting,
) -> Result<Found<'a>> {
    let own_name = name.strip_suffix(OF_TARGET).unwrap_or(name);
    match schema::TRACE_PARAMS.iter().position(|&it| it == own_name) {
        Some(nth) if target.recordables().iter().all(|it| it.0 != own_name) => {
            Ok(Found::Parameter(setting.trace_params_ms[nth]))
        }
        _ => find_in_neuron(projection, (target, "target"), name, OF_TARGET),
    }
}

/// What a `name` with its `suffix` is in the `neurons` at one `end` of a `projection`.
fn find_in_neuron<'a>(
    projection: Node,
    (neurons, end): (&'a Dynamics, &str),
    name: &str,
    suffix: &str,
) -> Result<Found<'a>> {
    let (own_name, variables) = (name.strip_suffix(suffix).unwrap_or(name), neurons.recordables());
    if let Some(&(_, unit)) = variables.iter().find(|it| it.0 == own_name) {
        if neurons.takes_input_late(own_name) {
            let problem = format!("its synapses read {name}, which this {end} knows only a step later");
            return projection
                .refuse(problem, format!("write the {end} as equations, or use iaf_psc_exp_multisynapse"));
        }
        return Ok(Found::Variable(unit));
    }
    let known = Vec::from_iter(variables.iter().map(|it| it.0)).join(", ");
    match neurons.named_params().into_iter().find(|it| it.0 == own_name).map(|it| it.1.as_constant()) {
        Some(Some(value)) => Ok(Found::Parameter(value)),
        Some(None) => projection.refuse(
            format!("its synapses read {name}, and {own_name} differs between their {end}s"),
            "give those one number, or a population for each",
        ),
        None => projection.refuse(
            format!("its synapses read {name}, but their {end} has no {own_name}"),
            format!(
                "choose a {end} that has it; this one has {}",
                if known.is_empty() { "no variables" } else { &known }
            ),
        ),
    }
}

/// Checks that the `receptor` of a `target` does with a weight what the `equations` of a `projection` say.
pub(super) fn check_receptor(
    projection: Node,
    equations: &SynapseEquations,
    target: &Dynamics,
    receptor: Receptor,
) -> Result<()> {
    for nth in [false, true].map(|is_negative| receptor.index(is_negative)) {
        let statement = match target {
            Dynamics::Equations(model) => {
                let text = &model.definition.receptors[model.compiled.receptor_texts[nth]].1;
                let item = model.compiled.receptors[nth].rsplit('_').next().unwrap_or_default();
                match text.split_once('[').and_then(|(list, rest)| Some((list, rest.split_once(']')?.1))) {
                    Some((list, rest)) => format!("{list}_{item}{rest}"),
                    None => text.clone(),
                }
            }
            _ if weight_dimension(target, nth) == Some(Dimension::VOLTAGE) => "V_m += weight".to_owned(),
            Dynamics::Iaf(iaf) if iaf.shape == PscShape::Exp => {
                format!("I_syn_{} += weight", ["ex", "in"][nth])
            }
            _ => "an alpha function".to_owned(),
        };
        if let Some(variable) = &equations.compiled.added_to
            && statement.replace(char::is_whitespace, "") != format!("{variable}+=weight")
        {
            return projection.refuse(
                format!("its synapses add to {variable}{OF_TARGET}, but their receptor has {:?}", statement.trim()),
                "choose the receptor that adds to it, or write \"weight = ...\" in on_pre and leave the rest to the receptor",
            );
        }
        if let Some((ours, theirs)) = equations.passed_dimension.zip(weight_dimension(target, nth))
            && ours != theirs
            && ours != Dimension::PURE
        {
            return projection.refuse(
                format!(
                    "what its synapses pass on is {}, but a weight at this receptor is {}",
                    ours.described(),
                    theirs.described()
                ),
                "give w a unit of that kind",
            );
        }
    }
    Ok(())
}
