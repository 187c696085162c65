//! A routine of a synapse model, with where its registers get their numbers.

use fearless_simd::Level;
use ranvier_equations::{Executable, LANES, Register, Routine, Slot};
use ranvier_simd::dispatch;
use ranvier_wiring::SynapseRecords;

pub struct BoundProgram {
    executable: Executable,
    registers: usize,
    level: Level,
    /// The register and the number of each value that it reads...
    pub read: Vec<(usize, usize)>,
    /// ...and of each that it may change.
    pub changed: Vec<(usize, usize)>,
    /// The register and the index of each variable of the target that it reads or sets.
    pub of_target: Vec<(usize, usize)>,
    pub event_step: Option<usize>,
    pub result: Option<usize>,
    pub validity: Option<usize>,
}

/// Some `items`, as many at a time as a program takes.
pub fn in_lanes<T>(mut items: impl Iterator<Item = T>) -> impl Iterator<Item = Vec<T>> {
    std::iter::from_fn(move || Some(Vec::from_iter(items.by_ref().take(LANES))).filter(|it| !it.is_empty()))
}

impl BoundProgram {
    /// `number_of` gives the number of the value that a slot stands for.
    pub fn new(level: Level, routine: &Routine, number_of: impl Fn(Slot) -> Option<usize>) -> Self {
        let bound = |find: &dyn Fn(usize, Slot) -> Option<usize>| {
            let slots = (0..).zip(&routine.slots);
            Vec::from_iter(slots.filter_map(|(register, &slot)| Some((register, find(register, slot)?))))
        };
        Self {
            executable: Executable::new(routine, routine.only_program(), level),
            registers: routine.registers,
            level,
            read: bound(&|register, slot| number_of(slot).filter(|_| routine.reads(register))),
            changed: bound(&|register, slot| number_of(slot).filter(|_| routine.writes(register))),
            of_target: bound(&|_, slot| if let Slot::OfTarget(nth) = slot { Some(nth) } else { None }),
            event_step: routine.register_of(Slot::EventStep),
            result: routine.register_of(Slot::Result),
            validity: routine.register_of(Slot::Validity),
        }
    }

    /// Call before the `registers` are filled.
    pub fn make_room(&self, registers: &mut Vec<Register>) {
        registers.resize(self.registers.max(registers.len()), Register::default());
    }

    /// Leaves in the `registers` what its event in the step `at` would make of some `synapses`. It must read only their records.
    pub fn try_at(&self, at: f64, records: &SynapseRecords, synapses: &[u32], registers: &mut Vec<Register>) {
        self.try_with(at, synapses.len(), registers, |number, values| {
            records.gather(number, synapses, values)
        });
    }

    /// The same for so many `lanes`, whose values of each number come from `fill`.
    pub fn try_with(
        &self,
        at: f64,
        lanes: usize,
        registers: &mut Vec<Register>,
        fill: impl Fn(usize, &mut [f64]),
    ) {
        self.make_room(registers);
        self.read.iter().for_each(|&(register, number)| fill(number, &mut registers[register].0[..lanes]));
        self.event_step.into_iter().for_each(|register| registers[register].0.fill(at));
        self.run(registers, lanes);
    }

    /// Writes the values that it has changed in its `registers` to the records of some `synapses`.
    pub fn write(&self, records: &mut SynapseRecords, synapses: &[u32], registers: &[Register]) {
        self.changed
            .iter()
            .for_each(|&(register, number)| records.scatter(number, synapses, &registers[register].0));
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
