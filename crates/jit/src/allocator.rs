//! Chooses which values are in the CPU's registers, and emits a trace's instructions in order.
//!
//! When no register is free, the value that is needed last gives way (Belady's rule). It is *spilled* to memory, unless it
//! is there already. An instruction can take one operand straight from memory, so many values never come back.

use std::cmp::Reverse;
use std::collections::HashMap;

use crate::register::Constant;
use crate::trace::{NodeKind, TraceNode};
use crate::vector::{Binary, Comparison};
use crate::x86::{Address, Area, Assembler, FusedForm, Guard, InstructionSet, Location};

#[derive(Clone, Default)]
struct LiveValue {
    register: Option<usize>,
    address: Option<Address>,
    /// The places of the nodes that have yet to read it, the soonest last.
    readers: Vec<usize>,
}

struct RegisterAllocator<'a> {
    assembler: &'a mut Assembler,
    set: InstructionSet,
    /// By the place of the node that gives each.
    values: Vec<LiveValue>,
    /// The place of the node that reads each address of the trace's registers.
    inputs: HashMap<Address, usize>,
    /// The value in each of the CPU's registers, and how many of those have ever had one.
    held: Vec<Option<usize>>,
    most_held: usize,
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
    RegisterAllocator::new(set, nodes, assembler, constants).emit(nodes);
}

/// The same as the body of a loop over so many `vectors` at a time. The registers that the body does not need get its
/// most used constants and shared numbers, ahead of the loop.
pub fn emit_loop(
    set: InstructionSet,
    nodes: &[(TraceNode, usize)],
    vectors: usize,
    assembler: &mut Assembler,
    constants: &mut Vec<u64>,
) {
    let mut discarded = Assembler::new(set);
    discarded.begin_loop();
    let needed = RegisterAllocator::new(set, nodes, &mut discarded, constants).emit(nodes);

    let mut this = RegisterAllocator::new(set, nodes, assembler, constants);
    let is_constant = |&place: &usize| nodes[place].0.kind.is_invariant();
    let mut places = Vec::from_iter((0..nodes.len()).filter(is_constant));
    places.sort_by_key(|&place| Reverse(this.values[place].readers.len()));
    for (register, place) in (needed..set.registers()).rev().zip(places) {
        this.assembler.load(register, this.location(place));
        this.values[place].register = Some(register);
        // The next turn of the loop will read it too.
        this.values[place].readers.insert(0, usize::MAX);
        this.held.truncate(register);
    }
    this.assembler.begin_loop();
    this.emit(nodes);
    assembler.end_loop(vectors);
}

impl<'a> RegisterAllocator<'a> {
    fn new(
        set: InstructionSet,
        nodes: &[(TraceNode, usize)],
        assembler: &'a mut Assembler,
        constants: &mut Vec<u64>,
    ) -> Self {
        let mut values = vec![LiveValue::default(); nodes.len()];
        for (place, (node, _)) in nodes.iter().enumerate().rev() {
            node.operands().iter().for_each(|&operand| values[operand].readers.push(place));
        }
        let mut inputs = HashMap::new();
        for (place, &(node, vector)) in nodes.iter().enumerate() {
            if let NodeKind::Input(register) = node.kind {
                let address = (Area::Lanes(register), vector * set.vector_bytes());
                values[place].address = Some(address);
                inputs.insert(address, place);
            } else if let NodeKind::Shared(nth) = node.kind {
                values[place].address = Some((Area::Shared, nth * size_of::<Constant>()));
            } else if let NodeKind::Constant(bits) = node.kind {
                let nth = constants.iter().position(|&known| known == bits).unwrap_or_else(|| {
                    constants.push(bits);
                    constants.len() - 1
                });
                values[place].address = Some((Area::Constants, nth * size_of::<Constant>()));
            }
        }
        let held = vec![None; set.registers()];
        let (most_held, spilled_bytes, free_offsets, last_read_offsets, now) = Default::default();
        Self {
            assembler,
            set,
            values,
            inputs,
            held,
            most_held,
            spilled_bytes,
            free_offsets,
            last_read_offsets,
            now,
        }
    }

    /// Gives how many of the CPU's registers it has used. They are the first ones.
    fn emit(mut self, nodes: &[(TraceNode, usize)]) -> usize {
        for (place, &(node, vector)) in nodes.iter().enumerate() {
            self.now = place;
            self.free_offsets.append(&mut self.last_read_offsets);
            match node.kind {
                NodeKind::Input(_) | NodeKind::Constant(_) | NodeKind::Shared(_) => {}
                NodeKind::Output(register) => self.output(register, vector, node.operands()),
                NodeKind::Require(comparison, outcome) => {
                    self.require((comparison, outcome), vector, node.operands())
                }
                NodeKind::Report => {
                    let guard = self.guard(node.operands()[0], vector);
                    self.assembler.report(vector, guard);
                    self.have_read(node.operands());
                }
                _ => self.operation(&node),
            }
        }
        self.most_held
    }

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

    /// Stores a value in one `vector` of a trace's `register`. If the old one there is still needed, it is taken out first.
    fn output(&mut self, register: usize, vector: usize, operands: &[usize]) {
        let (value, address) = (operands[0], (Area::Lanes(register), vector * self.set.vector_bytes()));
        let (from, guard) = (self.load(value), operands.get(1).map(|&guard| self.guard(guard, vector)));
        if let Some(&old) = self.inputs.get(&address).filter(|&&old| !self.values[old].readers.is_empty()) {
            self.load(old);
            self.values[old].address = None;
        }
        match guard {
            Some(guard) => self.assembler.store_guarded(address, from, guard),
            None => self.assembler.store(address, from),
        }
        // After a guarded store the rejected lanes there are wrong, but nothing that follows from those is stored.
        self.values[value].address.get_or_insert(address);
        self.have_read(operands);
    }

    fn require(&mut self, test: (Comparison, bool), vector: usize, operands: &[usize]) {
        let swapped = self.is_better_in_memory(operands[0], operands[1]);
        let sides = self.pair([operands[0], operands[1]], swapped);
        let earlier = operands.get(2).map(|&earlier| self.guard(earlier, vector));
        let guard = match self.set {
            InstructionSet::Avx2 => Guard::Rejected(self.result_after(operands)),
            InstructionSet::Avx512 => {
                self.have_read(operands);
                Guard::Passed(vector)
            }
        };
        self.assembler.require(test, swapped, sides, earlier, guard);
    }

    /// Makes sure that a guard is in a register. With AVX-512 a vector has a mask register to itself, for its newest guard.
    fn guard(&mut self, value: usize, vector: usize) -> Guard {
        match self.set {
            InstructionSet::Avx2 => Guard::Rejected(self.load(value)),
            InstructionSet::Avx512 => Guard::Passed(vector),
        }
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
        self.most_held = self.most_held.max(register + 1);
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
                self.spilled_bytes = self.spilled_bytes.max(offset + self.set.vector_bytes());
                self.assembler.store(*value.address.insert((Area::Spills, offset)), register);
            }
        }
        register
    }
}
