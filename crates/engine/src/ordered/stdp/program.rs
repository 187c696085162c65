//! A routine of a synapse model, with where its registers get their numbers.

use fearless_simd::Level;
use ranvier_equations::{Executable, LANES, Register, Routine, Slot};
use ranvier_simd::dispatch;
use ranvier_wiring::SynapseRecords;

pub struct BoundProgram {
    executable: Executable,
    registers: usize,
    level: Level,
    /// Those of a synapse's values that it uses, and those that it may change.
    read: Transfers,
    written: Transfers,
    /// The register of each of the latter, with the number of that value.
    pub changed: Vec<(usize, usize)>,
    /// The same for the variables of the target that it reads.
    pub of_target: Vec<(usize, usize)>,
    pub event_step: Option<usize>,
    pub result: Option<usize>,
    pub validity: Option<usize>,
}

/// The synapses that a program is run on together. There is at least one.
pub struct Lanes {
    /// The last is repeated, to fill up a group of four.
    numbers: [u32; LANES + 3],
    pub len: usize,
}

impl Lanes {
    #[inline(always)]
    pub fn new(synapses: impl ExactSizeIterator<Item = u32>) -> Self {
        let (mut numbers, len) = ([0; LANES + 3], synapses.len());
        numbers.iter_mut().zip(synapses).for_each(|(number, synapse)| *number = synapse);
        let last = numbers[len - 1];
        numbers[len..len + 3].fill(last);
        Self { numbers, len }
    }

    /// Any number of `synapses`, as many at a time as a program takes.
    pub fn all(mut synapses: impl Iterator<Item = usize>) -> impl Iterator<Item = Self> {
        let mut some = Vec::new();
        std::iter::from_fn(move || {
            some.splice(.., synapses.by_ref().take(LANES).map(|synapse| synapse as u32));
            (!some.is_empty()).then(|| Self::new(some.iter().copied()))
        })
    }

    /// The number of the synapse in a `lane`.
    pub fn synapse(&self, lane: usize) -> usize {
        self.numbers[lane] as usize
    }

    #[inline(always)]
    fn in_fours(&self) -> &[[u32; 4]] {
        self.numbers[..self.len + 3].as_chunks().0
    }
}

/// How some values move between records and registers.
#[derive(Default)]
struct Transfers {
    /// The registers of consecutive values, with the number of the first.
    groups: Vec<([usize; SynapseRecords::GROUP], usize)>,
    singles: Vec<(usize, usize)>,
}

impl Transfers {
    /// For some `values`, each a register and a number.
    fn new(mut values: Vec<(usize, usize)>) -> Self {
        let mut transfers = Self::default();
        values.sort_by_key(|&(_, number)| number);
        for run in values.chunk_by(|a, b| a.1 + 1 == b.1) {
            let (groups, rest) = run.as_chunks();
            // A group costs no more than a single value, so the last may overlap the one before.
            let overlapping = run.last_chunk().filter(|_| !rest.is_empty());
            transfers.groups.extend(groups.iter().chain(overlapping).map(|it| (it.map(|it| it.0), it[0].1)));
            transfers.singles.extend(rest.iter().filter(|_| overlapping.is_none()));
        }
        transfers
    }
}

impl BoundProgram {
    /// `number_of` gives the number of the synapse's value that a slot stands for.
    pub fn new(level: Level, routine: &Routine, number_of: impl Fn(Slot) -> Option<usize>) -> Self {
        let bound = |find: &dyn Fn(Slot) -> Option<usize>| {
            Vec::from_iter(
                (0..).zip(&routine.slots).filter_map(|(register, &slot)| Some((register, find(slot)?))),
            )
        };
        let changed = bound(&|slot| if let Slot::State(_) = slot { number_of(slot) } else { None });
        Self {
            executable: Executable::new(routine, routine.only_program(), level),
            registers: routine.registers,
            level,
            read: Transfers::new(bound(&number_of)),
            written: Transfers::new(changed.clone()),
            changed,
            of_target: bound(&|slot| if let Slot::OfTarget(nth) = slot { Some(nth) } else { None }),
            event_step: routine.register_of(Slot::EventStep),
            result: routine.register_of(Slot::Result),
            validity: routine.register_of(Slot::Validity),
        }
    }

    /// Call before the `registers` are filled.
    pub fn make_room(&self, registers: &mut Vec<Register>) {
        registers.resize(self.registers.max(registers.len()), Register::default());
    }

    /// Puts the values that it uses of some `synapses` into its `registers`.
    pub fn read(&self, records: &SynapseRecords, synapses: &Lanes, registers: &mut [Register]) {
        for &(own, number) in &self.read.groups {
            let columns =
                registers.get_disjoint_mut(own).expect("each value has a register").map(|it| &mut it.0[..]);
            dispatch!(self.level, simd => records.gather_group(simd, number, synapses.in_fours(), columns));
        }
        for &(register, number) in &self.read.singles {
            records.gather(number, &synapses.numbers[..synapses.len], &mut registers[register].0);
        }
    }

    /// Writes back those that it may have changed.
    pub fn write(&self, records: &mut SynapseRecords, synapses: &Lanes, registers: &[Register]) {
        for &(own, number) in &self.written.groups {
            let columns = own.map(|register| &registers[register].0[..]);
            dispatch!(self.level, simd => records.scatter_group(simd, number, synapses.in_fours(), columns));
        }
        for &(register, number) in &self.written.singles {
            records.scatter(number, &synapses.numbers[..synapses.len], &registers[register].0);
        }
    }

    /// Leaves in the `registers` what its event in the step `at` would make of some `synapses`. It must read nothing of their targets.
    pub fn try_at(&self, at: f64, records: &SynapseRecords, synapses: &Lanes, registers: &mut Vec<Register>) {
        self.make_room(registers);
        self.read(records, synapses, registers);
        registers[self.event_step.expect("an event sets the clock")].0.fill(at);
        self.run(registers, synapses.len);
    }

    /// Whether any of some `values` of a register is NaN.
    #[inline(always)]
    pub fn has_nan(&self, values: &[f64]) -> bool {
        dispatch!(self.level, _ => values.iter().fold(false, |any, value| any | value.is_nan()))
    }

    #[inline]
    pub fn run(&self, registers: &mut Vec<Register>, lanes: usize) {
        self.executable.run(registers, lanes);
    }
}
