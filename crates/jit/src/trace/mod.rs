//! Vectors that record their operations in the place of doing them.

mod profile;
mod shortcuts;

use std::cell::{Cell, Ref, RefCell};
use std::collections::{HashMap, HashSet};
use std::ops::{Add, Div, Mul, Neg, Sub};

pub use self::profile::{Assumptions, FinishedTrace, Profile};
use crate::vector::{Binary, Comparison, Condition, Term, Unary, Vector};

const SIGN: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NodeKind {
    /// What the register with this number holds at the beginning.
    Input(usize),
    /// The bits of a number.
    Constant(u64),
    /// The number at this place among those that the caller of a loop gives for all lanes.
    Shared(usize),
    Unary(Unary),
    Binary(Binary),
    /// `±(a * b) ± c`, rounded once.
    Fused {
        negates_product: bool,
        negates_term: bool,
    },
    /// Compares the first two operands, and gives the third if that holds and else the fourth.
    Choose(Comparison),
    /// A guard: the lanes in which the comparison of the first two operands has this outcome, among those of any earlier
    /// guard, which is the third.
    Require(Comparison, bool),
    /// Leaves its first operand in the register with this number. If a guard is the second, only its lanes change.
    Output(usize),
    /// Tells the caller which lanes have passed a guard.
    Report,
}

impl NodeKind {
    /// Whether it is the same in all vectors and in all turns of a loop.
    pub fn is_invariant(self) -> bool {
        matches!(self, Self::Constant(_) | Self::Shared(_))
    }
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
    /// The place of the guard that stands for all requirements so far.
    guard: Cell<Option<usize>>,
    /// Each of those requirements, so that none is tested twice.
    required: RefCell<HashSet<(Comparison, [usize; 2], bool)>>,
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

    /// The `nth` of the numbers that the caller of a [`ColumnLoop`](crate::ColumnLoop) gives for all lanes.
    pub fn shared(&self, nth: usize) -> Traced<'_> {
        self.record(NodeKind::Shared(nth), [])
    }

    /// Rejects the lanes in which `value` is anything but 0: they keep the old contents of all registers.
    ///
    /// Call it before any [`Self::output`]. Only a [`ColumnLoop`](crate::ColumnLoop) can run a trace with requirements.
    pub fn require_zero(&self, value: Traced) {
        let is_zero = |it: Traced| it.value() == Some(0.0);
        match value.node().kind {
            NodeKind::Binary(Binary::Add) if is_zero(value.operand(0)) => self.require_zero(value.operand(1)),
            _ => self.require(value.opposite_comparison().unwrap_or(value.equals(0.0)), true),
        }
    }

    /// Rejects the lanes in which a condition has not this `outcome`.
    fn require(&self, Condition(comparison, [a, b]): Condition<Traced>, outcome: bool) {
        let sides = [a.place, b.place];
        let is_outcome = |a: Traced| Some(comparison.holds(a.value()?, b.value()?) == outcome);
        if let Some((inner, branches)) = a.choice()
            && let [Some(then), Some(otherwise)] = branches.map(is_outcome)
            && then != otherwise
        {
            return self.require(inner, then);
        }
        if is_outcome(a) != Some(true) && self.required.borrow_mut().insert((comparison, sides, outcome)) {
            let operands = sides.into_iter().chain(self.guard.get());
            self.guard.set(Some(self.record(NodeKind::Require(comparison, outcome), operands).place));
        }
    }

    /// Says what a `register` holds at the end. Call it at most once for each.
    pub fn output(&self, register: usize, value: Traced) {
        if value.node().kind != NodeKind::Input(register) {
            self.record(NodeKind::Output(register), [value.place].into_iter().chain(self.guard.get()));
        }
    }

    /// Whether it has requirements or shared numbers.
    pub(crate) fn needs_loop(&self) -> bool {
        self.guard.get().is_some()
            || self.nodes.borrow().iter().any(|it| matches!(it.kind, NodeKind::Shared(_)))
    }

    fn record(&self, kind: NodeKind, operands: impl IntoIterator<Item = usize>) -> Traced<'_> {
        let (node, mut nodes) = (TraceNode::new(kind, operands), self.nodes.borrow_mut());
        let place = *self.places.borrow_mut().entry(node).or_insert_with(|| {
            nodes.push(node);
            nodes.len() - 1
        });
        Traced { trace: self, place }
    }

    fn finished_nodes(&self) -> Ref<'_, Vec<TraceNode>> {
        if let Some(guard) = self.guard.get() {
            self.record(NodeKind::Report, [guard]);
        }
        self.nodes.borrow()
    }

    /// The nodes that the outputs need, each repeated for so many `vectors`, and with the number of its vector. One
    /// vector's operations mostly wait for each other, so a core needs several side by side to be busy.
    pub(crate) fn side_by_side(&self, vectors: usize) -> Vec<(TraceNode, usize)> {
        let nodes = self.finished_nodes();
        let copies = |place: usize| if nodes[place].kind.is_invariant() { 1 } else { vectors };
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
    let is_output = |&place: &usize| matches!(nodes[place].kind, NodeKind::Output(_) | NodeKind::Report);
    let outputs = (0..nodes.len()).rev().filter(is_output);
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

    /// If it is a choice: its condition, and what it is if that holds and if not.
    fn choice(self) -> Option<(Condition<Self>, [Self; 2])> {
        let NodeKind::Choose(comparison) = self.node().kind else { return None };
        let [a, b, then, otherwise] = [0, 1, 2, 3].map(|nth| self.operand(nth));
        Some((Condition(comparison, [a, b]), [then, otherwise]))
    }

    /// If it is `a < b` or `a <= b` as 1, 0 or NaN: the one comparison that holds just where it is 0.
    fn opposite_comparison(self) -> Option<Condition<Self>> {
        let opposite = match self.node().kind {
            NodeKind::Choose(Comparison::Less) => Comparison::LessOrEqual,
            NodeKind::Choose(Comparison::LessOrEqual) => Comparison::Less,
            _ => return None,
        };
        let [a, b, then, otherwise] = [0, 1, 2, 3].map(|nth| self.operand(nth));
        let nan_or_zero = [a, b, self.constant(f64::NAN), self.constant(0.0)].map(|it| it.place);
        let is_truth = then.value() == Some(1.0)
            && otherwise.node() == TraceNode::new(NodeKind::Choose(Comparison::Unordered), nan_or_zero);
        is_truth.then_some(Condition(opposite, [b, a]))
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
        let other = other.like(self);
        match (operation, self.value(), other.value()) {
            (Binary::Add, Some(a), Some(b)) => self.constant(a + b),
            _ => self.trace.record(NodeKind::Binary(operation), [self.place, other.place]),
        }
    }

    fn fused(self, factor: impl Term<Self>, term: impl Term<Self>) -> Self {
        let [a, b, c] = [self, factor.like(self), term.like(self)].map(Self::without_negation);
        self.trace.record(NodeKind::Fused { negates_product: a.1 != b.1, negates_term: c.1 }, [a.0, b.0, c.0])
    }

    fn choose(Condition(comparison, [a, b]): Condition<Self>, then: Self, otherwise: Self) -> Self {
        let is_number = |it: Self| it.known(&f64::is_nan) == Some(false);
        if let (Some(a), Some(b)) = (a.value(), b.value()) {
            return if comparison.holds(a, b) { then } else { otherwise };
        }
        if then.place == otherwise.place
            || comparison == Comparison::Unordered && is_number(a) && is_number(b)
        {
            return otherwise;
        }
        // A choice within a choice by the same condition has been made already.
        let [then, otherwise] = [(then, 0), (otherwise, 1)].map(|(branch, nth)| match branch.choice() {
            Some((Condition(inner, sides), branches))
                if inner == comparison && sides.map(|it| it.place) == [a.place, b.place] =>
            {
                branches[nth]
            }
            _ => branch,
        });
        // A condition that was made into 1 or 0 need not be compared with 0 again.
        if let (Some((inner, branches)), Some(b)) = (a.choice(), b.value())
            && let [Some(first), Some(second)] = branches.map(|it| it.known(&|a| comparison.holds(a, b)))
        {
            let [first, second] = [first, second].map(|holds| if holds { then } else { otherwise });
            return Self::choose(inner, first, second);
        }
        a.trace.record(NodeKind::Choose(comparison), [a, b, then, otherwise].map(|it| it.place))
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
