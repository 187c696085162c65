//! Compiles arithmetic on vectors to machine code at run time, for CPUs with AVX2 or AVX-512.
//!
//! A formula is written once, for any [`Vector`]. On the CPU's own vectors it is worked out at once. On [`Traced`] ones
//! it leaves a [`Trace`] of its operations, which becomes [`MachineCode`]. Both give the same bits, but for those of a NaN.
//!
//! ```text
//! vector ─► trace ─► allocator ─► x86 ─► code
//! ```
//!
//! The machine code has no branch and no call, and all its addresses are fixed distances from its three arguments.
//! A [`ColumnLoop`] repeats such code along columns of any length, and can reject the lanes that need other treatment.

mod allocator;
mod code;
mod column_loop;
mod register;
mod trace;
mod vector;
mod x86;

pub use code::MachineCode;
pub use column_loop::{ColumnLoop, LoopScratch};
pub use register::{LANES, Register};
pub use trace::{Assumptions, FinishedTrace, Profile, Trace, Traced};
pub use vector::{Binary, Comparison, Condition, Term, Unary, Vector};
