//! A routine as one loop of machine code over long columns of numbers, which it changes where they lie.

use fearless_simd::Level;
use ranvier_jit::{Assumptions, ColumnLoop, LoopScratch, Trace, Vector};

use super::executable::traced;
use super::{Routine, Slot};

/// It gives each lane either the very bits of its routine, or rejects it. A rejected lane keeps its numbers, and has to go through
/// the routine itself. That happens to all whose [`Slot::Validity`] is NaN, and to a few others with extreme numbers.
pub struct ColumnRoutine(ColumnLoop);

/// A thread's working space for any [`ColumnRoutine`].
#[derive(Default)]
pub struct ColumnScratch(LoopScratch);

impl ColumnRoutine {
    /// `column_of` gives the number of a slot's column. `None` if the `routine` cannot become machine code on this CPU.
    pub fn new(routine: &Routine, column_of: impl Fn(Slot) -> Option<usize>, level: Level) -> Option<Self> {
        let (trace, column) = (Trace::default(), |register: usize| column_of(*routine.slots.get(register)?));
        let input = |register| column(register).map_or(trace.constant(0.0), |it| trace.input(it));
        let mut values = Vec::from_iter((0..routine.registers).map(input));
        for instruction in &routine.only_program().instructions {
            values[instruction.result as usize] = traced(instruction, &trace, |it| values[it as usize])?;
        }
        if let Some(validity) = routine.register_of(Slot::Validity).map(|it| values[it]) {
            trace.require_zero(validity.unordered_with(validity).select(1.0, 0.0));
        }
        for register in (0..routine.slots.len()).filter(|&it| routine.writes(it)) {
            column(register).into_iter().for_each(|column| trace.output(column, values[register]));
        }
        ColumnLoop::new(&trace.finish().with_shortcuts(&Assumptions::default()), level).map(Self)
    }

    /// Runs on so many `lanes` of all `columns`, and adds those that it has `rejected` to that list. It may change later lanes too,
    /// up to the next multiple of [`LANES`](super::LANES).
    #[inline]
    pub fn run<'a>(
        &self,
        columns: impl Iterator<Item = &'a mut [f64]>,
        lanes: usize,
        scratch: &mut ColumnScratch,
        rejected: &mut Vec<u32>,
    ) {
        self.0.run(columns, |_| unreachable!("each column may be changed"), lanes, &mut scratch.0, rejected);
    }
}
