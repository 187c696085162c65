//! Running a program on columns that have a slot for each synapse, and moving numbers into and out of those.

use std::ops::{Deref, DerefMut};

use fearless_simd::Level;
use ranvier_equations::{ColumnRoutine, ColumnScratch, LANES, Register, Routine, Slot};
use ranvier_simd::unrolled;

use crate::ordered::stdp::pairing::place_and_slot;
use crate::ordered::stdp::program::BoundProgram;
use crate::ordered::stdp::rows::{Column, column};

/// A column, and a gap after it. Without that, the same slot of all columns would fall into one set of the cache, and loads would
/// wait for stores to other columns whose addresses end alike.
#[repr(C)]
pub struct SpacedColumn(Column<f64>, [u8; 5 * 64]);

impl Default for SpacedColumn {
    fn default() -> Self {
        Self(column(), [0; _])
    }
}

impl Deref for SpacedColumn {
    type Target = Column<f64>;

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for SpacedColumn {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl AsMut<[f64]> for SpacedColumn {
    #[inline(always)]
    fn as_mut(&mut self) -> &mut [f64] {
        &mut self[..]
    }
}

/// A routine whose slots are the columns with their numbers.
pub struct ColumnProgram {
    /// `None` if this CPU has no machine code for it.
    code: Option<ColumnRoutine>,
    /// For the lanes that the machine code leaves.
    pub plain: BoundProgram,
}

/// A thread's working space for those.
#[derive(Default)]
pub struct ProgramScratch {
    code: ColumnScratch,
    rejected: Vec<u32>,
    registers: Vec<Register>,
}

impl ColumnProgram {
    pub fn new(level: Level, routine: &Routine, number_of: impl Fn(Slot) -> Option<usize>) -> Self {
        let plain = BoundProgram::new(level, routine, &number_of);
        let code = (!plain.changed.is_empty()).then(|| ColumnRoutine::new(routine, number_of, level));
        Self { code: code.flatten(), plain }
    }

    pub fn reads(&self, number: usize) -> bool {
        self.plain.read.iter().any(|it| it.1 == number)
    }

    /// Runs on the first `len` slots of some `columns`. For each slot whose event is not valid, `on_invalid` gets that slot, the
    /// columns from before the event, and the registers with the lane that has its results.
    pub fn run<C: AsMut<[f64]>>(
        &self,
        columns: &mut [C],
        len: usize,
        ProgramScratch { code, rejected, registers }: &mut ProgramScratch,
        mut on_invalid: impl FnMut(usize, &[C], (&[Register], usize)),
    ) {
        rejected.clear();
        match &self.code {
            Some(own) => own.run(columns.iter_mut().map(C::as_mut), len, code, rejected),
            None => rejected.extend(0..len as u32),
        }
        let plain = &self.plain;
        for slots in rejected.chunks(LANES) {
            plain.make_room(registers);
            for &(register, number) in &plain.read {
                let lanes = registers[register].0.iter_mut().zip(slots);
                lanes.for_each(|(lane, &slot)| *lane = columns[number].as_mut()[slot as usize]);
            }
            plain.run(registers, slots.len());
            for lane in plain.invalid_lanes(registers, slots.len()) {
                on_invalid(slots[lane] as usize, columns, (registers, lane));
            }
            for &(register, number) in &plain.changed {
                let lanes = registers[register].0.iter().zip(slots);
                lanes.for_each(|(&lane, &slot)| columns[number].as_mut()[slot as usize] = lane);
            }
        }
    }
}

// The next three are kept out of line: inside a kernel the compiler would move the items into vectors, lane by lane.

/// Gives the `values` the items of a `column` at the places of some `keys` or words.
#[inline(never)]
pub fn gather_by_place(column: &[f64], keys: &[u32], values: &mut [f64]) {
    for_each_lane(keys, values, |key, value| *value = column[place_and_slot(key).0]);
}

/// The same by their slots.
#[inline(never)]
pub fn gather_by_slot<T: Copy>(column: &Column<T>, keys: &[u32], values: &mut [T]) {
    for_each_lane(keys, values, |key, value| *value = column[place_and_slot(key).1]);
}

/// Puts them back.
#[inline(never)]
pub fn scatter_by_slot(values: &mut [f64], keys: &[u32], column: &mut Column<f64>) {
    for_each_lane(keys, values, |key, value| column[place_and_slot(key).1] = *value);
}

#[inline(always)]
fn for_each_lane<T>(keys: &[u32], values: &mut [T], mut visit: impl FnMut(u32, &mut T)) {
    let (values, last_values) = values[..keys.len()].as_chunks_mut::<8>();
    let (keys, last_keys) = keys.as_chunks::<8>();
    for (keys, values) in keys.iter().zip(values) {
        unrolled!(for lane in [0, 1, 2, 3, 4, 5, 6, 7] visit(keys[lane], &mut values[lane]));
    }
    last_keys.iter().zip(last_values).for_each(|(&key, value)| visit(key, value));
}
