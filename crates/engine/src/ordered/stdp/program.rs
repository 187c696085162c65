//! A routine of a synapse model, with where its registers get their numbers.

use fearless_simd::Level;
use ranvier_equations::{Executable, Register, Routine, Slot};

pub struct BoundProgram {
    executable: Executable,
    registers: usize,
    /// The register of each of a synapse's values that it uses, with the number of that value...
    pub values: Vec<(usize, usize)>,
    /// ...and those of them that it may change.
    pub changed: Vec<(usize, usize)>,
    /// The same for the variables of the target.
    pub of_target: Vec<(usize, usize)>,
    pub event_step: Option<usize>,
    pub result: Option<usize>,
}

impl BoundProgram {
    /// `number_of` gives the number of the synapse's value that a slot stands for.
    pub fn new(level: Level, routine: &Routine, number_of: impl Fn(Slot) -> Option<usize>) -> Self {
        let bound = |find: &dyn Fn(Slot) -> Option<usize>| {
            Vec::from_iter(
                (0..).zip(&routine.slots).filter_map(|(register, &slot)| Some((register, find(slot)?))),
            )
        };
        Self {
            executable: Executable::new(routine, routine.only_program(), level),
            registers: routine.registers,
            values: bound(&number_of),
            changed: bound(&|slot| if let Slot::State(nth) = slot { Some(nth) } else { None }),
            of_target: bound(&|slot| if let Slot::OfTarget(nth) = slot { Some(nth) } else { None }),
            event_step: routine.register_of(Slot::EventStep),
            result: routine.register_of(Slot::Result),
        }
    }

    /// Call before the `registers` are filled.
    pub fn make_room(&self, registers: &mut Vec<Register>) {
        registers.resize(self.registers.max(registers.len()), Register::default());
    }

    #[inline]
    pub fn run(&self, registers: &mut Vec<Register>, lanes: usize) {
        self.executable.run(registers, lanes);
    }
}
