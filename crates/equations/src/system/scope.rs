//! What each name stands for.

mod predefined;

use std::collections::{BTreeMap, HashMap};

use super::functions::{self, TypedNode, converted};
use super::sampled;
use crate::definition::Usage;
use crate::error::{DefinitionPart, Result, TextLocation};
use crate::graph::{Graph, Id, Substitution};
use crate::machine::Slot;
use crate::syntax::{self, Equation, EquationKind, Expression, ExpressionKind, Name, NumberKind, Statement};

/// Names that a model cannot give another meaning. It may do that with `e`, `pi`, `inf`, `i`, `N` and the units.
const RESERVED: [&str; 8] = ["t", "dt", "xi", "weight", "I_stim", "not_refractory", "True", "False"];
/// The condition that holds in a receptor for spikes with a delay of 0, unless the model has such a name itself.
pub const UNDELAYED: &str = "undelayed";
const MOST_ITEMS: usize = 127;
const MOST_VARIABLES: usize = 256;
/// Expressions are lowered by recursion, through the subexpressions that they use. This bounds the stack.
const MOST_DEPTH: usize = 400;

/// The index that is being run through, if any, and the item that it is at.
pub type Binding<'a> = Option<(&'a str, usize)>;

/// Variables by their numbers, each with its new value. Each sees the effect of those before it.
pub type Statements = Vec<(usize, Id)>;

/// The items of a list `g` are `g_1`, `g_2` and so on, as in NEST.
pub fn item_name(name: &str, binding: Binding) -> String {
    binding.map_or(name.to_owned(), |(_, item)| format!("{name}_{}", item + 1))
}

/// A sum over all synapses of a projection onto one target.
#[derive(Clone, Copy, PartialEq)]
pub struct TargetSum {
    pub term: Id,
    /// Whether it is the sum of time 0, and not the present one.
    pub is_first: bool,
}

#[derive(Clone, Copy)]
enum Meaning<'a, 'b> {
    Variable(usize),
    Known(TypedNode),
    /// A subexpression that nothing has asked for yet.
    Waiting(&'b Equation<'a>, &'b Expression<'a>),
    /// A subexpression that is being lowered.
    Open,
}

struct ScopeEntry<'a, 'b> {
    index: Option<&'a str>,
    items: Vec<Meaning<'a, 'b>>,
}

pub struct Scope<'a, 'b> {
    pub graph: &'b mut Graph,
    pub not_refractory: Id,
    /// What `weight` stands for, while a receptor is lowered.
    pub weight: Option<Id>,
    /// The place of that receptor, if it is an ordered one.
    pub ordered_receptor: Option<u32>,
    /// What `undelayed` stands for meanwhile.
    pub is_undelayed: bool,
    /// What each [`Slot::Sum`] stands for. It is `None` in a neuron, which has no such sums.
    pub target_sums: Option<Vec<TargetSum>>,
    usage: Usage<'a>,
    equations: TextLocation<'a>,
    /// The equation of each variable.
    variables: Vec<&'b Equation<'a>>,
    declared: BTreeMap<&'a str, ScopeEntry<'a, 'b>>,
    /// The names of all items, which is how populations refer to them.
    item_names: Vec<String>,
    /// How many items the lists with each index have.
    lengths: BTreeMap<&'a str, usize>,
    /// Each white noise, and whether all neurons share it.
    noises: HashMap<&'a str, (Id, bool)>,
    /// Whether what is being lowered belongs to something `(shared)`.
    is_shared: bool,
    random_streams: usize,
    depth: usize,
}

impl<'a, 'b> Scope<'a, 'b> {
    /// `parameters` are the lines that only give a parameter its unit, and `equations` are the others.
    pub fn new(
        graph: &'b mut Graph,
        usage: Usage<'a>,
        origin: TextLocation<'a>,
        parameters: &[Equation],
        equations: &'b [Equation<'a>],
    ) -> Result<Self> {
        let mut scope = Self {
            not_refractory: graph.slot(Slot::Local(0)),
            graph,
            weight: None,
            ordered_receptor: None,
            is_undelayed: false,
            target_sums: None,
            usage,
            equations: origin,
            variables: Vec::new(),
            declared: BTreeMap::new(),
            item_names: Vec::new(),
            lengths: BTreeMap::new(),
            noises: HashMap::new(),
            is_shared: false,
            random_streams: 0,
            depth: 0,
        };
        scope.graph.samples.extend(usage.functions.iter().flat_map(|function| &function.values));
        scope.declare_parameters(parameters)?;
        for equation in equations {
            let (origin, mut items) = (origin.at(equation.line), Vec::new());
            for _ in scope.bindings(origin, equation.name.index)? {
                if let EquationKind::Subexpression(expression) = &equation.kind {
                    items.push(Meaning::Waiting(equation, expression));
                } else {
                    items.push(Meaning::Variable(scope.variables.len()));
                    scope.variables.push(equation);
                }
            }
            if scope.variables.len() > MOST_VARIABLES {
                return origin.refuse(format!("there are more than {MOST_VARIABLES} variables"), "use fewer");
            }
            scope.declare(origin, equation.name, items)?;
        }
        Ok(scope)
    }

    fn declare_parameters(&mut self, lines: &[Equation]) -> Result<()> {
        let mut first_item = 0;
        for (at, parameter) in self.usage.parameters.iter().enumerate() {
            let (origin, len) =
                (TextLocation::new(DefinitionPart::Parameter(at), &parameter.name), parameter.items.len());
            let name = syntax::declared_name(origin)?;
            let wanted = name.index.map_or(1, |index| *self.lengths.entry(index).or_insert(len));
            if len != wanted {
                let alike = self.declared.iter().find(|(_, other)| other.index == name.index);
                let other = alike.map_or("a number", |(other, _)| other);
                let problem = format!("{} has the length {len}, and {other} the length {wanted}", name.name);
                return origin.refuse(problem, "give lists that belong together the same length");
            }
            if len > MOST_ITEMS {
                return origin.refuse(format!("this has more than {MOST_ITEMS} items"), "make it shorter");
            }
            let line = lines.iter().find(|line| line.name.name == name.name);
            let items = (first_item..).zip(&parameter.items).map(|(item, value)| {
                let id = match *value {
                    Some(value) => self.graph.constant(value),
                    None => self.graph.slot(Slot::Parameter(item)),
                };
                Meaning::Known(converted(
                    self.graph,
                    id.into(),
                    line.map_or(NumberKind::Real, |line| line.unit.kind),
                ))
            });
            let items = items.collect();
            self.declare(origin, name, items)?;
            first_item += len;
        }
        Ok(())
    }

    fn declare(
        &mut self,
        origin: TextLocation,
        Name { name, index }: Name<'a>,
        items: Vec<Meaning<'a, 'b>>,
    ) -> Result<()> {
        if RESERVED.contains(&name) || name.starts_with("xi_") {
            return origin
                .refuse(format!("{name:?} already has a meaning in every model"), "choose another name");
        }
        let names: Vec<_> =
            (0..items.len()).map(|item| item_name(name, index.map(|index| (index, item)))).collect();
        let is_repeated = self.declared.insert(name, ScopeEntry { index, items }).is_some();
        if is_repeated || names.iter().any(|name| self.item_names.contains(name)) {
            let fix = "keep one meaning for it, in the params or in the equations";
            return origin.refuse(format!("{name:?} is defined twice"), fix);
        }
        self.item_names.extend(names);
        Ok(())
    }

    /// One binding for each item of the lists with this `index`, or the empty one if there is no index.
    pub fn bindings(&self, origin: TextLocation, index: Option<&'a str>) -> Result<Vec<Binding<'a>>> {
        let Some(index) = index else { return Ok(vec![None]) };
        match self.lengths.get(index) {
            Some(&len) => Ok((0..len).map(|item| Some((index, item))).collect()),
            None => origin.refuse(
                format!("no parameter is a list with the index {index}"),
                format!("add one to the params, such as \"tau[{index}]\" = [2, 5]"),
            ),
        }
    }

    /// The number of the [`Slot::Sum`] for a `sum`, in the scope of a synapse.
    pub fn sum_over_target(&mut self, sum: TargetSum) -> usize {
        let all = self.target_sums.as_mut().expect("it is a synapse");
        all.iter().position(|it| *it == sum).unwrap_or_else(|| {
            all.push(sum);
            all.len() - 1
        })
    }

    /// The sum with such a number.
    pub fn target_sum(&self, nth: usize) -> TargetSum {
        self.target_sums.as_ref().expect("it is a synapse")[nth]
    }

    /// What stands for a variable's value at the beginning of the step.
    pub fn previous(&mut self, variable: usize) -> Id {
        self.graph.slot(Slot::Local(1 + variable))
    }

    /// A statement about the items of a list is repeated for each, unless `outer` is at one of them.
    pub fn statements(
        &mut self,
        origin: TextLocation<'a>,
        statements: &[Statement<'a>],
        outer: Binding<'a>,
    ) -> Result<Statements> {
        let mut lowered = Vec::new();
        for Statement { line, target, value } in statements {
            let origin = origin.at(*line);
            let bindings = if outer.is_some() { vec![outer] } else { self.bindings(origin, target.index)? };
            for binding in bindings {
                let variable = self.variable(origin, *target, binding)?;
                let equation = self.variables[variable];
                check_assignment(origin, equation)?;
                let value = self.lower_for(equation, origin, value, binding)?;
                lowered.push((variable, converted(self.graph, value, equation.unit.kind).id));
            }
        }
        Ok(lowered)
    }

    /// Whether the model has a parameter, a variable or an expression with this `name`.
    pub fn declares(&self, name: &str) -> bool {
        self.declared.contains_key(name)
    }

    /// Lowers an `expression` that gives the name of an `equation` its value or its derivative.
    pub fn lower_for(
        &mut self,
        equation: &Equation,
        origin: TextLocation<'a>,
        expression: &Expression<'a>,
        binding: Binding<'a>,
    ) -> Result<TypedNode> {
        let was_shared = std::mem::replace(&mut self.is_shared, equation.flags.shared);
        let value = self.lower(origin, expression, binding)?;
        self.is_shared = was_shared;
        let may_differ = |slot| match slot {
            Slot::State(nth) => !self.variables[nth].flags.shared,
            Slot::Local(nth @ 1..) => !self.variables[nth - 1].flags.shared,
            _ => !matches!(slot, Slot::Time | Slot::StepStart | Slot::SharedUniform(_)),
        };
        if equation.flags.shared && self.graph.reads(value.id, may_differ) {
            let problem = format!("{} is shared, but this may differ between neurons", equation.name.name);
            return origin.refuse(problem, "remove the flag, or use only what is shared too");
        }
        Ok(value)
    }

    /// A `value` as it was when the step began.
    fn at_start_of_step(&mut self, value: Id) -> Id {
        let mut then = Substitution::from([(self.graph.slot(Slot::Time), self.graph.slot(Slot::StepStart))]);
        then.extend(
            (0..self.variables.len()).map(|nth| (self.graph.slot(Slot::State(nth)), self.previous(nth))),
        );
        self.graph.substitute(value, &then)
    }

    pub fn lower(
        &mut self,
        origin: TextLocation<'a>,
        expression: &Expression<'a>,
        binding: Binding<'a>,
    ) -> Result<TypedNode> {
        let origin = origin.at(expression.line);
        if self.depth == MOST_DEPTH {
            return origin
                .refuse("subexpressions are nested too deeply", "write each before those that use it");
        }
        self.depth += 1;
        let value = match &expression.form {
            ExpressionKind::Number(number) => self.graph.constant(*number).into(),
            ExpressionKind::Name(name) => self.name(origin, *name, binding)?,
            ExpressionKind::Call(function, arguments) => self.call(origin, function, arguments, binding)?,
        };
        self.depth -= 1;
        Ok(value)
    }

    fn call(
        &mut self,
        origin: TextLocation<'a>,
        function: &str,
        arguments: &[Expression<'a>],
        binding: Binding<'a>,
    ) -> Result<TypedNode> {
        let id = match (function, arguments) {
            ("rand", []) => self.uniform(self.draws()),
            ("randn", []) => self.normal(self.draws()),
            ("rand" | "randn", [name, first, every]) => {
                let mut values = [None; 3];
                for (value, argument) in values.iter_mut().zip([name, first, every]) {
                    let id = self.lower(origin, argument, binding)?.id;
                    *value = self.graph.value(id);
                }
                self.draw_from_named(origin, function, values)?
            }
            ("previous", [Expression { form: ExpressionKind::Name(name), .. }]) => {
                let variable = self.variable(origin, *name, binding)?;
                self.previous(variable)
            }
            ("sum", [term]) if term.index().is_some() && binding.is_none() => {
                let bindings = self.bindings(origin, term.index())?.into_iter();
                let terms = bindings.map(|binding| self.lower(origin, term, binding));
                let terms = terms.collect::<Result<Vec<_>>>()?;
                return Ok(functions::sum(self.graph, &terms));
            }
            ("sum" | "first_sum", [term]) if self.target_sums.is_some() => {
                let term = self.lower(origin, term, binding)?.id;
                let nth = self.sum_over_target(TargetSum { term, is_first: function == "first_sum" });
                self.graph.slot(Slot::Sum(nth))
            }
            ("sum", [_]) if binding.is_some() => {
                let fix = "give the sum a name of its own, in the equations";
                return origin.refuse("a sum cannot stand in something that is repeated for each item", fix);
            }
            _ => {
                let values = arguments.iter().map(|argument| self.lower(origin, argument, binding));
                let values = values.collect::<Result<Vec<_>>>()?;
                let sampled = self.usage.functions;
                let Some(at) = sampled.iter().position(|it| it.name == function) else {
                    return functions::call(self.graph, origin, function, &values);
                };
                let first = sampled[..at].iter().map(|it| it.values.len()).sum();
                sampled::call(
                    self.graph,
                    origin,
                    &sampled[at],
                    first,
                    self.usage.dt_ms,
                    &Vec::from_iter(values.iter().map(|it| it.id)),
                )?
            }
        };
        Ok(id.into())
    }

    pub fn name(
        &mut self,
        origin: TextLocation<'a>,
        name: Name<'a>,
        binding: Binding<'a>,
    ) -> Result<TypedNode> {
        if !self.declared.contains_key(name.name) {
            return self.predefined(origin, name);
        }
        match *self.meaning(origin, name, binding)? {
            Meaning::Variable(variable) => Ok(TypedNode {
                is_condition: self.variables[variable].unit.kind == NumberKind::Boolean,
                ..self.graph.slot(Slot::State(variable)).into()
            }),
            Meaning::Known(value) => Ok(value),
            Meaning::Open => origin.refuse(
                format!("{:?} is defined in terms of itself", name.name),
                "make it a variable, which a derivative or \"update\" changes",
            ),
            Meaning::Waiting(equation, expression) => {
                *self.meaning(origin, name, binding)? = Meaning::Open;
                let value = self.lower_for(
                    equation,
                    self.equations.at(equation.line),
                    expression,
                    name.index.and(binding),
                )?;
                let mut value = converted(self.graph, value, equation.unit.kind);
                if equation.flags.constant_over_dt {
                    value.id = self.at_start_of_step(value.id);
                    value.margin = value.margin.map(|margin| self.at_start_of_step(margin));
                }
                *self.meaning(origin, name, binding)? = Meaning::Known(value);
                Ok(value)
            }
        }
    }

    fn variable(&mut self, origin: TextLocation, name: Name<'a>, binding: Binding) -> Result<usize> {
        match *self.meaning(origin, name, binding)? {
            Meaning::Variable(variable) => Ok(variable),
            _ => origin.refuse(
                format!("{:?} is not a variable, so it has no state", name.name),
                format!("declare it in the equations as \"{} : unit\", and nowhere else", name.name),
            ),
        }
    }

    fn meaning(
        &mut self,
        origin: TextLocation,
        used: Name,
        binding: Binding,
    ) -> Result<&mut Meaning<'a, 'b>> {
        let name = used.name;
        if !self.declared.contains_key(name) {
            let fix = format!("declare it in the equations, as in \"{name} : mV\"");
            return origin.unknown(
                "variable",
                name,
                &self.declared.keys().copied().collect::<Vec<_>>(),
                &fix,
            );
        }
        let declaration = self.declared.get_mut(name).expect("it was just looked up");
        match (declaration.index, binding) {
            (None, _) if used.index.is_none() => Ok(&mut declaration.items[0]),
            (None, _) => origin.refuse(format!("{name:?} is not a list"), "remove its index"),
            (Some(index), _) if used.index != Some(index) => {
                origin.refuse(format!("{name:?} is a list"), format!("write {name}[{index}]"))
            }
            (Some(index), Some((bound, item))) if bound == index => Ok(&mut declaration.items[item]),
            (Some(index), _) => origin.refuse(
                format!("nothing says which item of {name:?} is meant"),
                format!("add them up, as in sum({name}[{index}])"),
            ),
        }
    }
}

/// Refuses a statement that the flags of its variable's `equation` do not allow where it stands.
fn check_assignment(origin: TextLocation, equation: &Equation) -> Result<()> {
    let name = equation.name.name;
    match origin.part {
        DefinitionPart::Field("initial") => Ok(()),
        _ if equation.flags.constant => origin.refuse(format!("{name} is constant"), "remove its flag"),
        DefinitionPart::Field("reset") | DefinitionPart::Receptor(_) if equation.flags.shared => origin
            .refuse(format!("{name} is shared, so one neuron's spikes cannot change it"), "remove its flag"),
        _ => Ok(()),
    }
}
