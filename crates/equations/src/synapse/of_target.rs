//! What a synapse model has its targets compute in each step, spelt so that two models can be compared.
//!
//! Projections whose targets compute the same share that work, and one part of the saved state. So the comparison follows from
//! the texts and from what is fixed for a run. Compiled routines would not do: they differ with `learning` and with any rate of 0.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::SynapseDefinition;
use crate::definition::Usage;
use crate::error::{Result, TextLocation};
use crate::syntax::{self, Equation, EquationKind, Expression, ExpressionKind, Name};

/// The `post_update` and the `post_event` of a model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TargetStatements {
    /// With the expressions that they use, and with the values of fixed parameters in the place of their names. It is empty if
    /// the model has neither.
    pub spelling: String,
    /// The other parameters that they read, whose values the spelling does not tell.
    pub other_parameters: BTreeSet<String>,
}

struct Speller<'a> {
    equations: &'a [Equation<'a>],
    usage: Usage<'a>,
    fixed_names: &'a [String],
    /// The named expressions that have been met.
    named: BTreeMap<&'a str, String>,
    other_parameters: BTreeSet<String>,
}

impl SynapseDefinition {
    /// Those of a model with these `equations`, whose parameters with the `fixed_names` cannot change.
    pub(super) fn target_statements(
        &self,
        equations: &[Equation],
        usage: Usage,
        fixed_names: &[String],
    ) -> Result<TargetStatements> {
        let statements = syntax::statements(TextLocation::field("post_update", &self.post_update))?;
        let condition = syntax::expression(TextLocation::field("post_event", &self.post_event))?;
        let (named, other_parameters) = Default::default();
        let mut speller = Speller { equations, usage, fixed_names, named, other_parameters };
        let mut lines = Vec::from_iter(
            statements.iter().map(|it| format!("{} = {}", it.target.name, speller.spell(&it.value))),
        );
        lines.extend(condition.iter().map(|it| speller.spell(it)));
        lines.extend(speller.named.into_values());
        Ok(TargetStatements { spelling: lines.join("\n"), other_parameters: speller.other_parameters })
    }
}

impl<'a> Speller<'a> {
    fn spell(&mut self, expression: &Expression<'a>) -> String {
        match &expression.form {
            ExpressionKind::Number(number) => format!("{number:?}"),
            ExpressionKind::Name(name) => self.spell_name(*name),
            ExpressionKind::Call(function, arguments) => {
                if self.usage.functions.iter().any(|it| it.name == *function) {
                    self.other_parameters.insert((*function).to_owned());
                }
                format!(
                    "{function}({})",
                    Vec::from_iter(arguments.iter().map(|it| self.spell(it))).join(", ")
                )
            }
        }
    }

    fn spell_name(&mut self, Name { name, index }: Name<'a>) -> String {
        for parameter in self.usage.parameters {
            let is_read = match (parameter.name.split_once('['), &parameter.items[..]) {
                (None, &[Some(value)])
                    if parameter.name == name && self.fixed_names.contains(&parameter.name) =>
                {
                    return format!("{value:?}");
                }
                (None, _) => parameter.name == name,
                // An item of a list, such as `g[k]`, may be written `g_1`.
                (Some((list, _)), _) => {
                    name.strip_prefix(list).is_some_and(|it| it.is_empty() || it.starts_with('_'))
                }
            };
            self.other_parameters.extend(is_read.then(|| parameter.name.clone()));
        }
        if let Some(Equation { kind: EquationKind::Subexpression(value), unit, .. }) =
            self.equations.iter().find(|it| it.name.name == name && !self.named.contains_key(name))
        {
            let line = format!("{name} = {} : {:?}", self.spell(value), unit.kind);
            self.named.insert(name, line);
        }
        index.map_or(name.to_owned(), |index| format!("{name}[{index}]"))
    }
}
