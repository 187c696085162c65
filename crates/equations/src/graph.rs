//! Expressions, as one graph in which equal parts are shared and constant parts are already worked out.
//!
//! A node's operands are always older than the node, so going through nodes in order needs no recursion.

use std::collections::{BTreeSet, HashMap};

use crate::machine::{Arithmetic, Operation, Slot};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(usize);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum GraphNode {
    /// The bits of a number.
    Constant(u64),
    Slot(Slot),
    Apply(Operation, Vec<Id>),
}

/// How often a node's value has to be worked out.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Varies {
    Never,
    ByNeuron,
    InTime,
}

/// Nodes, and what is to stand in their place.
pub type Substitution = HashMap<Id, Id>;

/// A node, or a number that stands for one.
pub trait Term: Copy {
    fn id(self, graph: &mut Graph) -> Id;
}

impl Term for Id {
    fn id(self, _: &mut Graph) -> Id {
        self
    }
}

impl Term for f64 {
    fn id(self, graph: &mut Graph) -> Id {
        graph.constant(self)
    }
}

#[derive(Clone, Default)]
pub struct Graph {
    nodes: Vec<(GraphNode, Varies)>,
    ids: HashMap<GraphNode, Id>,
    /// Those of all sampled functions, one after the other.
    pub samples: Vec<f64>,
    /// Matrices that differ by neuron. Each [`Slot::MatrixEntry`] is one of the integrals of their exponentials.
    pub matrices: Vec<Vec<Id>>,
}

macro_rules! builders {
    ($($name:ident($($operand:ident),*) = $operation:ident;)*) => {
        $(pub fn $name(&mut self, $($operand: impl Term),*) -> Id {
            let operands = [$($operand.id(self)),*];
            self.apply(Operation::$operation, &operands)
        })*
    };
}

impl Graph {
    builders! {
        seldom(a) = Seldom;
        negate(a) = Negate;
        abs(a) = Abs;
        sqrt(a) = Sqrt;
        floor(a) = Floor;
        exp(a) = Exp;
        expm1(a) = Expm1;
        exprel(a) = Exprel;
        log(a) = Log;
        sin(a) = Sin;
        cos(a) = Cos;
        arctan(a) = Arctan;
        sample(place) = Sample;
        add(a, b) = Add;
        subtract(a, b) = Subtract;
        multiply(a, b) = Multiply;
        divide(a, b) = Divide;
        remainder(a, b) = Remainder;
        power(a, b) = Power;
        min(a, b) = Min;
        max(a, b) = Max;
        less(a, b) = Less;
        less_or_equal(a, b) = LessOrEqual;
        equal(a, b) = Equal;
        is_finite(a) = IsFinite;
        if_else(condition, a, b) = If;
        select(condition, a, b) = Select;
        fused_multiply_add(a, b, c) = FusedMultiplyAdd;
        fused_exp(a) = FusedExp;
        fused_log(a) = FusedLog;
    }

    pub fn constant(&mut self, value: f64) -> Id {
        // CPUs differ in the sign that they give a NaN.
        let value = if value.is_nan() { f64::NAN } else { value };
        self.intern(GraphNode::Constant(value.to_bits()), Varies::Never)
    }

    pub fn slot(&mut self, slot: Slot) -> Id {
        let varies = match slot {
            Slot::Parameter(_) | Slot::Index | Slot::MatrixEntry(_) => Varies::ByNeuron,
            _ => Varies::InTime,
        };
        self.intern(GraphNode::Slot(slot), varies)
    }

    /// `a * b + c`
    pub fn multiply_add(&mut self, a: impl Term, b: impl Term, c: impl Term) -> Id {
        let product = self.multiply(a, b);
        self.add(product, c)
    }

    pub fn sum(&mut self, terms: impl IntoIterator<Item = Id>) -> Id {
        let zero = self.constant(0.0);
        terms.into_iter().fold(zero, |sum, term| self.add(sum, term))
    }

    /// The sum of the products of some pairs.
    pub fn dot(&mut self, pairs: impl IntoIterator<Item = (impl Term, impl Term)>) -> Id {
        let zero = self.constant(0.0);
        pairs.into_iter().fold(zero, |sum, (a, b)| self.multiply_add(a, b, sum))
    }

    pub fn ceil(&mut self, a: Id) -> Id {
        let negative = self.negate(a);
        let floor = self.floor(negative);
        self.subtract(0.0, floor)
    }

    pub fn clip(&mut self, a: Id, low: impl Term, high: impl Term) -> Id {
        let raised = self.max(a, low);
        self.min(raised, high)
    }

    /// Without the digits after the point.
    pub fn truncate(&mut self, a: Id) -> Id {
        let (negative, up, down) = (self.less(a, 0.0), self.ceil(a), self.floor(a));
        self.if_else(negative, up, down)
    }

    /// The nearest whole number.
    pub fn round(&mut self, a: Id) -> Id {
        let raised = self.add(a, 0.5);
        self.floor(raised)
    }

    pub fn node(&self, id: Id) -> &GraphNode {
        &self.nodes[id.0].0
    }

    pub fn operands(&self, id: Id) -> &[Id] {
        if let GraphNode::Apply(_, operands) = self.node(id) { operands } else { &[] }
    }

    pub fn varies(&self, id: Id) -> Varies {
        self.nodes[id.0].1
    }

    /// Its value, if it is a constant.
    pub fn value(&self, id: Id) -> Option<f64> {
        if let GraphNode::Constant(bits) = *self.node(id) { Some(f64::from_bits(bits)) } else { None }
    }

    /// The `roots` and all that they are made of, with operands first.
    pub fn reachable(&self, roots: impl IntoIterator<Item = Id>) -> BTreeSet<Id> {
        let (mut found, mut open) = (BTreeSet::new(), Vec::from_iter(roots));
        while let Some(id) = open.pop() {
            if found.insert(id) {
                open.extend(self.operands(id));
            }
        }
        found
    }

    /// Whether `root` depends on any slot of which `holds` is true.
    pub fn reads(&self, root: Id, holds: impl Fn(Slot) -> bool) -> bool {
        self.reachable([root])
            .into_iter()
            .any(|id| matches!(*self.node(id), GraphNode::Slot(slot) if holds(slot)))
    }

    /// The `roots` with all of a substitution made at once.
    pub fn substitute_all(&mut self, roots: &[Id], substitution: &Substitution) -> Vec<Id> {
        let mut new = Substitution::new();
        for id in self.reachable(roots.iter().copied()) {
            let replacement = match (substitution.get(&id), self.node(id)) {
                (Some(&replacement), _) => replacement,
                (None, GraphNode::Apply(operation, operands)) => {
                    let operands: Vec<_> = operands.iter().map(|operand| new[operand]).collect();
                    self.apply(*operation, &operands)
                }
                (None, _) => id,
            };
            new.insert(id, replacement);
        }
        roots.iter().map(|root| new[root]).collect()
    }

    pub fn substitute(&mut self, root: Id, substitution: &Substitution) -> Id {
        self.substitute_all(&[root], substitution)[0]
    }

    /// `root` as `slope * x + offset`, where neither depends on `x`. `None` if it is not linear in `x`.
    pub fn linear(&mut self, root: Id, x: Id) -> Option<(Id, Id)> {
        self.split(root, x, false)
    }

    /// The slope of `root` in `x` while all functions of `x` are held fixed, such as the `m` in `m*(x - E)` where
    /// `m = exp(x)`. Of `min` and `max`, only the choice is held fixed. `None` if `x` is multiplied by itself.
    pub fn slope_with_fixed_functions(&mut self, root: Id, x: Id) -> Option<Id> {
        self.split(root, x, true).map(|(slope, _)| slope)
    }

    fn split(&mut self, root: Id, x: Id, fixes_functions: bool) -> Option<(Id, Id)> {
        use Operation::{Add, Divide, If, Max, Min, Multiply, Negate, Subtract};
        let (zero, one) = (self.constant(0.0), self.constant(1.0));
        // The slope and the offset of each node that depends on `x`.
        let mut parts = HashMap::from([(x, [one, zero])]);
        let mut nonlinear = BTreeSet::new();
        for id in self.reachable([root]) {
            let GraphNode::Apply(mut operation, mut operands) = self.node(id).clone() else { continue };
            if fixes_functions && matches!(operation, Min | Max) {
                // The condition is a new node, so it counts as fixed.
                let is_first = self.equal(id, operands[0]);
                (operation, operands) = (If, vec![is_first, operands[0], operands[1]]);
            }
            let depends =
                Vec::from_iter(operands.iter().map(|it| parts.contains_key(it) || nonlinear.contains(it)));
            // The operand that must not depend on `x`, and goes into both parts whole.
            let whole = match (operation, &depends[..]) {
                _ if !depends.contains(&true) => continue,
                (Add | Subtract | Negate, _) => Some(None),
                (Multiply | If, [false, ..]) => Some(Some(0)),
                (Multiply | Divide, [true, false]) => Some(Some(1)),
                _ if fixes_functions && operation != Multiply => continue,
                _ => None,
            };
            let Some(whole) = whole.filter(|_| !operands.iter().any(|operand| nonlinear.contains(operand)))
            else {
                nonlinear.insert(id);
                continue;
            };
            let split = [0, 1].map(|part| {
                let part_of = |(at, &operand): (usize, &Id)| match Some(at) == whole {
                    true => operand,
                    false => parts.get(&operand).unwrap_or(&[zero, operand])[part],
                };
                self.apply(operation, &operands.iter().enumerate().map(part_of).collect::<Vec<_>>())
            });
            parts.insert(id, split);
        }
        let [slope, offset] = parts.get(&root).copied().unwrap_or([zero, root]);
        (!nonlinear.contains(&root)).then_some((slope, offset))
    }

    /// `a / b`, perhaps wrong in the last bit. If only `a` changes, this multiplies it by the inverse of `b`, which is
    /// many times quicker.
    pub fn divide_roughly(&mut self, a: Id, b: Id) -> Id {
        if self.varies(a) < Varies::InTime || self.varies(b) == Varies::InTime {
            return self.divide(a, b);
        }
        let inverse = self.divide(1.0, b);
        self.multiply(a, inverse)
    }

    /// The `roots` with [rough](Self::divide_roughly) divisions, where the last bit [cannot matter](Self::roughen).
    pub fn with_rough_divisions(&mut self, roots: &[Id]) -> Vec<Id> {
        self.roughen(roots, |graph, operation, operands| {
            (operation == Operation::Divide).then(|| graph.divide_roughly(operands[0], operands[1]))
        })
    }

    /// The same with the fused `exp`, and with one division in the place of two in `a / exprel(x)`.
    pub fn with_fused_functions(&mut self, roots: &[Id]) -> Vec<Id> {
        self.roughen(roots, |graph, operation, operands| {
            let last = *operands.last().filter(|&&last| graph.varies(last) == Varies::InTime)?;
            match (operation, graph.node(last).clone()) {
                (Operation::Exp, _) => Some(graph.fused_exp(last)),
                (Operation::Divide, GraphNode::Apply(Operation::Exprel, x)) => {
                    let inverse = graph.apply(Operation::FusedInverseExprel, &x);
                    Some(graph.multiply(operands[0], inverse))
                }
                _ => None,
            }
        })
    }

    /// The same with the fused `exp` and `log` for each power with a constant exponent that is not whole.
    pub fn with_fused_powers(&mut self, roots: &[Id]) -> Vec<Id> {
        self.roughen(roots, |graph, operation, operands| {
            let exponent = graph.value(*operands.last()?).filter(|it| it.fract().is_normal());
            let exponent = exponent.filter(|_| operation == Operation::Power)?;
            let logarithm = graph.apply(Operation::FusedLog, &operands[..1]);
            let product = graph.multiply(logarithm, exponent);
            Some(graph.fused_exp(product))
        })
    }

    /// The `roots` with what is `quicker` in the place of some operations, except where the last bit could matter since
    /// it leads to a comparison, a rounding or the edge of a function's domain.
    fn roughen(&mut self, roots: &[Id], quicker: fn(&mut Self, Operation, &[Id]) -> Option<Id>) -> Vec<Id> {
        use Operation::{Equal, Floor, If, Less, LessOrEqual, Log, Power, Remainder, Sample, Sqrt};
        let nodes = self.reachable(roots.iter().copied());
        let exact = self.reachable(nodes.iter().flat_map(|&id| match self.node(id) {
            GraphNode::Apply(
                Less | LessOrEqual | Equal | Floor | Sqrt | Log | Power | Remainder | Sample,
                operands,
            ) => operands.clone(),
            GraphNode::Apply(If, operands) => vec![operands[0]],
            _ => Vec::new(),
        }));
        let mut new = Substitution::new();
        for id in nodes {
            let GraphNode::Apply(operation, operands) = self.node(id).clone() else { continue };
            let operands: Vec<_> = operands.iter().map(|old| *new.get(old).unwrap_or(old)).collect();
            let rough = if exact.contains(&id) { None } else { quicker(self, operation, &operands) };
            new.insert(id, rough.unwrap_or_else(|| self.apply(operation, &operands)));
        }
        roots.iter().map(|old| *new.get(old).unwrap_or(old)).collect()
    }

    fn apply(&mut self, operation: Operation, operands: &[Id]) -> Id {
        let varies = operands.iter().map(|&operand| self.varies(operand)).max().unwrap_or(Varies::Never);
        if varies == Varies::Never {
            let value_at = |at| operands.get(at).and_then(|&operand| self.value(operand)).unwrap_or(0.0);
            return self.constant(operation.apply(std::array::from_fn(value_at), &self.samples));
        }
        self.simplified(operation, operands)
            .unwrap_or_else(|| self.intern(GraphNode::Apply(operation, operands.to_vec()), varies))
    }

    /// A cheaper node for an operation. These rules decide the bits of results, so they are part of the numerics.
    fn simplified(&mut self, operation: Operation, operands: &[Id]) -> Option<Id> {
        use Operation::{Add, Divide, If, Multiply, Negate, Select, Subtract};
        let is = |id: Id, value: f64| self.value(id) == Some(value);
        let is_steady = |id: Id| self.varies(id) < Varies::InTime;
        let is_negation = |id: Id| matches!(self.node(id), GraphNode::Apply(Negate, _));
        Some(match (operation, operands) {
            (Add | Subtract, &[a, b]) if is(b, 0.0) => a,
            (Add, &[a, b]) if is(a, 0.0) => b,
            (Add, &[a, b]) if is_negation(a) => self.subtract(b, self.operands(a)[0]),
            (Multiply, &[a, b] | &[b, a]) if is(b, 1.0) => a,
            (Multiply, &[zero, _] | &[_, zero]) if is(zero, 0.0) => zero,
            (Multiply, &[a, b]) if is_negation(a) && !is_steady(a) && is_steady(b) => {
                let negative = self.negate(b);
                self.multiply(self.operands(a)[0], negative)
            }
            (Operation::FusedMultiplyAdd, &[zero, _, c] | &[_, zero, c]) if is(zero, 0.0) => c,
            (Operation::FusedMultiplyAdd, &[a, b, zero]) if is(zero, 0.0) => self.multiply(a, b),
            (Divide, &[a, _]) if is(a, 0.0) => a,
            (Divide, &[a, b]) if self.value(b).is_some_and(is_power_of_two) => {
                let inverse = self.divide(1.0, b);
                self.multiply(a, inverse)
            }
            (If | Select, &[_, a, b]) if a == b => a,
            (If | Select, &[condition, a, b]) => match self.value(condition).filter(|it| !it.is_nan())? {
                0.0 => b,
                _ => a,
            },
            _ => return None,
        })
    }

    fn intern(&mut self, node: GraphNode, varies: Varies) -> Id {
        *self.ids.entry(node).or_insert_with_key(|node| {
            self.nodes.push((node.clone(), varies));
            Id(self.nodes.len() - 1)
        })
    }
}

impl Arithmetic for Graph {
    type Number = Id;

    fn number(&mut self, value: f64) -> Id {
        self.constant(value)
    }

    fn product_plus(&mut self, a: Id, b: Id, c: Id) -> Id {
        self.multiply_add(a, b, c)
    }
}

/// Whether it is one, or the negative of one. Then its inverse is exact.
fn is_power_of_two(number: f64) -> bool {
    number.is_normal() && number.to_bits().trailing_zeros() >= f64::MANTISSA_DIGITS - 1
}
