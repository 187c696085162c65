//! Vectors that record their operations in the place of doing them.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::{Add, Div, Mul, Neg, Sub};

use crate::vector::{Binary, Comparison, Condition, Term, Unary, Vector};

const SIGN: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NodeKind {
    /// What the register with this number holds at the beginning.
    Input(usize),
    /// The bits of a number.
    Constant(u64),
    Unary(Unary),
    Binary(Binary),
    /// `±(a * b) ± c`, rounded once.
    Fused {
        negates_product: bool,
        negates_term: bool,
    },
    /// Compares the first two operands, and gives the third if that holds and else the fourth.
    Choose(Comparison),
    /// Leaves its operand in the register with this number.
    Output(usize),
}

/// An operation. Its operands are the places of earlier nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TraceNode {
    pub kind: NodeKind,
    operands: [usize; 4],
    len: usize,
}

impl TraceNode {
    fn new(kind: NodeKind, operands: impl IntoIterator<Item = usize>) -> Self {
        let mut node = Self { kind, operands: [0; 4], len: 0 };
        for operand in operands {
            node.operands[node.len] = operand;
            node.len += 1;
        }
        node
    }

    pub fn operands(&self) -> &[usize] {
        &self.operands[..self.len]
    }
}

/// The operations that lead from the old contents of some [`Register`](crate::Register)s to new ones. An operation that
/// is repeated on the same operands is recorded once.
#[derive(Default)]
pub struct Trace {
    nodes: RefCell<Vec<TraceNode>>,
    places: RefCell<HashMap<TraceNode, usize>>,
}

/// A vector in a [`Trace`].
#[derive(Clone, Copy)]
pub struct Traced<'a> {
    trace: &'a Trace,
    place: usize,
}

impl Trace {
    /// What a `register` holds at the beginning.
    pub fn input(&self, register: usize) -> Traced<'_> {
        self.record(NodeKind::Input(register), [])
    }

    /// This `value` in each lane.
    pub fn constant(&self, value: f64) -> Traced<'_> {
        self.record(NodeKind::Constant(value.to_bits()), [])
    }

    /// Says what a `register` holds at the end. Call it at most once for each.
    pub fn output(&self, register: usize, value: Traced) {
        self.record(NodeKind::Output(register), [value.place]);
    }

    fn record<const N: usize>(&self, kind: NodeKind, operands: [usize; N]) -> Traced<'_> {
        let (node, mut nodes) = (TraceNode::new(kind, operands), self.nodes.borrow_mut());
        let place = *self.places.borrow_mut().entry(node).or_insert_with(|| {
            nodes.push(node);
            nodes.len() - 1
        });
        Traced { trace: self, place }
    }

    /// The nodes that the outputs need, each repeated for so many `vectors`, and with the number of its vector. One
    /// vector's operations mostly wait for each other, so a core needs several side by side to be busy.
    pub(crate) fn side_by_side(&self, vectors: usize) -> Vec<(TraceNode, usize)> {
        let nodes = self.nodes.borrow();
        // All vectors share one copy of a constant.
        let copies = |place: usize| if let NodeKind::Constant(_) = nodes[place].kind { 1 } else { vectors };
        let (mut repeated, mut first_copies) = (Vec::new(), vec![0; nodes.len()]);
        for place in as_needed(&nodes) {
            let node = nodes[place];
            first_copies[place] = repeated.len();
            for vector in 0..copies(place) {
                let operands = node.operands().iter().map(|&it| first_copies[it] + vector % copies(it));
                repeated.push((TraceNode::new(node.kind, operands), vector));
            }
        }
        repeated
    }
}

/// The places of the nodes that the outputs need, each as late as can be. The longest chain of operands goes first, so
/// that few values have to be kept meanwhile.
fn as_needed(nodes: &[TraceNode]) -> Vec<usize> {
    let mut depths = Vec::new();
    for node in nodes {
        depths.push(node.operands().iter().map(|&operand| depths[operand] + 1).max().unwrap_or(0));
    }
    let outputs = (0..nodes.len()).rev().filter(|&place| matches!(nodes[place].kind, NodeKind::Output(_)));
    let (mut open, mut is_done, mut order) = (Vec::from_iter(outputs), vec![false; nodes.len()], Vec::new());
    while let Some(&place) = open.last() {
        let lacking = nodes[place].operands().iter().filter(|&&operand| !is_done[operand]);
        if let Some(&deepest) = lacking.max_by_key(|&&operand| depths[operand]) {
            open.push(deepest);
        } else {
            is_done[place] = true;
            order.extend(open.pop());
        }
    }
    order
}

impl Traced<'_> {
    fn node(self) -> TraceNode {
        self.trace.nodes.borrow()[self.place]
    }

    fn operand(self, nth: usize) -> Self {
        Self { place: self.node().operands()[nth], ..self }
    }

    fn value(self) -> Option<f64> {
        if let NodeKind::Constant(bits) = self.node().kind { Some(f64::from_bits(bits)) } else { None }
    }

    /// What it is the negative of, or else itself, and which of these.
    fn without_negation(self) -> (usize, bool) {
        let is_negation = self.node().kind == NodeKind::Binary(Binary::Xor)
            && self.operand(1).node().kind == NodeKind::Constant(SIGN);
        (if is_negation { self.operand(0).place } else { self.place }, is_negation)
    }

    /// The outcome of a `test` of it, if it is one of a few constants that all have the same.
    fn known(self, test: &impl Fn(f64) -> bool) -> Option<bool> {
        match self.node().kind {
            NodeKind::Choose(_) => {
                let outcome = test(self.operand(2).value()?);
                (self.operand(3).known(test)? == outcome).then_some(outcome)
            }
            _ => self.value().map(test),
        }
    }
}

impl Vector for Traced<'_> {
    fn constant(self, value: f64) -> Self {
        self.trace.constant(value)
    }

    fn unary(self, operation: Unary) -> Self {
        self.trace.record(NodeKind::Unary(operation), [self.place])
    }

    fn binary(self, operation: Binary, other: impl Term<Self>) -> Self {
        self.trace.record(NodeKind::Binary(operation), [self.place, other.like(self).place])
    }

    fn fused(self, factor: impl Term<Self>, term: impl Term<Self>) -> Self {
        let [a, b, c] = [self, factor.like(self), term.like(self)].map(Self::without_negation);
        self.trace.record(NodeKind::Fused { negates_product: a.1 != b.1, negates_term: c.1 }, [a.0, b.0, c.0])
    }

    fn choose(Condition(comparison, [a, b]): Condition<Self>, then: Self, otherwise: Self) -> Self {
        let is_number = |it: Self| it.known(&f64::is_nan) == Some(false);
        let is_true = |it: Self| it.known(&|value| value.abs() > 0.0);
        match (comparison, a.node().kind) {
            (Comparison::Unordered, _) if is_number(a) && is_number(b) => otherwise,
            // A condition that was made into 1 or 0 need not be compared with 0 again.
            (Comparison::Unequal, NodeKind::Choose(inner))
                if b.value() == Some(0.0)
                    && [2, 3].map(|nth| is_true(a.operand(nth))) == [Some(true), Some(false)] =>
            {
                Self::choose(Condition(inner, [a.operand(0), a.operand(1)]), then, otherwise)
            }
            _ => a.trace.record(NodeKind::Choose(comparison), [a, b, then, otherwise].map(|it| it.place)),
        }
    }
}

impl Neg for Traced<'_> {
    type Output = Self;

    fn neg(self) -> Self {
        self.binary(Binary::Xor, f64::from_bits(SIGN))
    }
}

macro_rules! operators {
    ($($operator:ident $method:ident $operation:ident),*) => {
        $(impl<'a, T: Term<Traced<'a>>> $operator<T> for Traced<'a> {
            type Output = Self;

            fn $method(self, other: T) -> Self {
                self.binary(Binary::$operation, other)
            }
        })*
    };
}
operators!(Add add Add, Sub sub Subtract, Mul mul Multiply, Div div Divide);
