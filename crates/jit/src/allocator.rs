//! Chooses which values are in the CPU's registers, and emits a trace's instructions in order.
//!
//! When no register is free, the value that is needed last gives way (Belady's rule). It is *spilled* to memory, unless it
//! is there already. An instruction can take one operand straight from memory, so many values never come back.

use std::collections::HashMap;

use crate::register::{Constant, Register};
use crate::trace::{NodeKind, TraceNode};
use crate::vector::Binary;
use crate::x86::{Address, Area, Assembler, FusedForm, InstructionSet, Location};

#[derive(Clone, Default)]
struct LiveValue {
    register: Option<usize>,
    address: Option<Address>,
    /// The places of the nodes that have yet to read it, the soonest last.
    readers: Vec<usize>,
}

struct RegisterAllocator<'a> {
    assembler: &'a mut Assembler,
    vector_bytes: usize,
    /// By the place of the node that gives each.
    values: Vec<LiveValue>,
    /// The value in each of the CPU's registers.
    held: Vec<Option<usize>>,
    /// The bytes for spills so far, and the offsets among them that are free again.
    spilled_bytes: usize,
    free_offsets: Vec<usize>,
    /// Those that are free once this node's instruction has read them.
    last_read_offsets: Vec<usize>,
    /// The place of the node that is being emitted.
    now: usize,
}

/// Emits the `nodes`, each of which comes with the number of its vector. It adds what is missing to the `constants`.
pub fn emit(
    set: InstructionSet,
    nodes: &[(TraceNode, usize)],
    assembler: &mut Assembler,
    constants: &mut Vec<u64>,
) {
    let mut values = vec![LiveValue::default(); nodes.len()];
    for (place, (node, _)) in nodes.iter().enumerate().rev() {
        node.operands().iter().for_each(|&operand| values[operand].readers.push(place));
    }
    let (held, vector_bytes) = (vec![None; set.registers()], set.vector_bytes());
    let (spilled_bytes, free_offsets, last_read_offsets, now) = Default::default();
    let mut this = RegisterAllocator {
        assembler,
        vector_bytes,
        values,
        held,
        spilled_bytes,
        free_offsets,
        last_read_offsets,
        now,
    };

    let lanes_of = |register, vector| (Area::Lanes, register * size_of::<Register>() + vector * vector_bytes);
    let mut inputs = HashMap::new();
    for (place, &(node, vector)) in nodes.iter().enumerate() {
        if let NodeKind::Input(register) = node.kind {
            this.values[place].address = Some(lanes_of(register, vector));
            inputs.insert((register, vector), place);
        }
    }
    for (place, &(node, vector)) in nodes.iter().enumerate() {
        this.now = place;
        this.free_offsets.append(&mut this.last_read_offsets);
        match node.kind {
            NodeKind::Input(_) => {}
            NodeKind::Constant(bits) => {
                let nth = constants.iter().position(|&known| known == bits).unwrap_or_else(|| {
                    constants.push(bits);
                    constants.len() - 1
                });
                this.values[place].address = Some((Area::Constants, nth * size_of::<Constant>()));
            }
            NodeKind::Output(register) => {
                this.output(node.operands()[0], lanes_of(register, vector), inputs.get(&(register, vector)));
            }
            _ => this.operation(&node),
        }
    }
}

impl RegisterAllocator<'_> {
    fn operation(&mut self, node: &TraceNode) {
        match (node.kind, node.operands()) {
            (NodeKind::Unary(operation), &[a]) => {
                let (from, to) = (self.load(a), self.result_after(&[a]));
                self.assembler.unary(operation, to, from);
            }
            (NodeKind::Binary(operation), &[a, b]) => {
                let commutes = !matches!(
                    operation,
                    Binary::Subtract | Binary::Divide | Binary::Lesser | Binary::Greater
                );
                let (first, second) = self.pair([a, b], commutes && self.is_better_in_memory(a, b));
                let to = self.result_after(&[a, b]);
                self.assembler.binary(operation, to, first, second);
            }
            (NodeKind::Choose(comparison), &[a, b, then, otherwise]) => {
                let (swapped, inverted) =
                    (self.is_better_in_memory(a, b), self.is_better_in_memory(otherwise, then));
                let (first, second) = self.pair([a, b], swapped);
                self.assembler.compare(comparison, swapped, inverted, first, second);
                self.have_read(&[a, b]);
                let (outside, inside) = self.pair([otherwise, then], inverted);
                let to = self.result_after(&[then, otherwise]);
                self.assembler.blend(to, outside, inside);
            }
            (NodeKind::Fused { negates_product, negates_term }, &[a, b, c]) => {
                self.fused([negates_product, negates_term], [a, b, c]);
            }
            _ => unreachable!("a node has the operands of its kind"),
        }
    }

    /// A fused instruction overwrites an operand. Best is one that is not needed again, and next one that has to be loaded anyway.
    fn fused(&mut self, negates: [bool; 2], operands @ [a, b, c]: [usize; 3]) {
        let is_last_read = |value: &LiveValue| value.readers[0] == self.now;
        let cost = |nth: &usize| match &self.values[operands[*nth]] {
            value @ LiveValue { register: Some(_), .. } if is_last_read(value) => (0, 0),
            LiveValue { register: Some(_), .. } => (2, 0),
            _ => (1, usize::MAX - self.next_read(operands[*nth])),
        };
        let nth = (0..3).min_by_key(cost).expect("there are three");
        let (overwritten, others) = (operands[nth], [[b, c], [a, c], [a, b]][nth]);
        let may_overwrite = is_last_read(&self.values[overwritten]);
        let swapped = self.is_better_in_memory(others[0], others[1]);
        let (second, third) = self.pair(others, swapped);
        let to = match self.location(overwritten) {
            Location::Cpu(register) if may_overwrite => register,
            from => {
                let to = self.free_register();
                self.assembler.load(to, from);
                to
            }
        };
        let form = match (nth, swapped) {
            (2, _) => FusedForm::TermByFactor,
            (_, false) => FusedForm::FactorByTerm,
            (_, true) => FusedForm::FactorByFactor,
        };
        self.assembler.fused(negates, form, to, second, third);
        self.have_read(&operands);
        self.hold(self.now, to);
    }

    /// Stores a `value`. If the `old` one at that `address` is still needed, it is taken out first.
    fn output(&mut self, value: usize, address: Address, old: Option<&usize>) {
        let from = self.load(value);
        if let Some(&old) = old.filter(|&&old| !self.values[old].readers.is_empty()) {
            self.load(old);
            self.values[old].address = None;
        }
        self.assembler.store(address, from);
        self.values[value].address.get_or_insert(address);
        self.have_read(&[value]);
    }

    /// The place of the first node after this one that reads a `value`.
    fn next_read(&self, value: usize) -> usize {
        self.values[value].readers.iter().copied().rfind(|&reader| reader > self.now).unwrap_or(usize::MAX)
    }

    /// Whether `a` rather than `b` should be the one operand that need not be in a register.
    fn is_better_in_memory(&self, a: usize, b: usize) -> bool {
        let rank = |value: usize| self.values[value].register.is_none().then(|| self.next_read(value));
        rank(a) > rank(b)
    }

    /// Loads the first of two operands, which may be `swapped`, and finds the second.
    fn pair(&mut self, [a, b]: [usize; 2], swapped: bool) -> (usize, Location) {
        let [a, b] = if swapped { [b, a] } else { [a, b] };
        (self.load(a), self.location(b))
    }

    fn location(&self, value: usize) -> Location {
        let LiveValue { register, address, .. } = self.values[value];
        register
            .map(Location::Cpu)
            .or(address.map(Location::Memory))
            .expect("a value is kept while it is needed")
    }

    /// Makes sure that a `value` is in a register, and says which.
    fn load(&mut self, value: usize) -> usize {
        self.values[value].register.unwrap_or_else(|| {
            let (to, from) = (self.free_register(), self.location(value));
            self.assembler.load(to, from);
            self.hold(value, to)
        })
    }

    /// The register for this node's result, which may be that of one of its `operands`.
    fn result_after(&mut self, operands: &[usize]) -> usize {
        self.have_read(operands);
        let register = self.free_register();
        self.hold(self.now, register)
    }

    fn hold(&mut self, value: usize, register: usize) -> usize {
        (self.held[register], self.values[value].register) = (Some(value), Some(register));
        register
    }

    /// Frees the room of those of this node's `operands` that no other will read.
    fn have_read(&mut self, operands: &[usize]) {
        for &operand in operands {
            let LiveValue { register, address, readers } = &mut self.values[operand];
            readers.pop();
            if readers.is_empty() {
                register.take().into_iter().for_each(|register| self.held[register] = None);
                if let Some((Area::Spills, offset)) = address.take() {
                    self.last_read_offsets.push(offset);
                }
            }
        }
    }

    /// The operands that this node has yet to read are needed soonest of all, so they stay where they are.
    fn free_register(&mut self) -> usize {
        let needed_at = |register: &usize| match self.held[*register] {
            Some(value) => *self.values[value].readers.last().expect("only what is needed is held"),
            None => usize::MAX,
        };
        let register = (0..self.held.len()).rev().max_by_key(needed_at).expect("a CPU has registers");
        if let Some(value) = self.held[register].take().map(|value| &mut self.values[value]) {
            value.register = None;
            if value.address.is_none() {
                let offset = self.free_offsets.pop().unwrap_or(self.spilled_bytes);
                self.spilled_bytes = self.spilled_bytes.max(offset + self.vector_bytes);
                self.assembler.store(*value.address.insert((Area::Spills, offset)), register);
            }
        }
        register
    }
}
