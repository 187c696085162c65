//! The memory that machine code works on.

/// The most lanes that one call works on. The registers of a large model then just fit the fastest cache.
pub const LANES: usize = 64;

/// One number for each lane.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Register(pub [f64; LANES]);

impl Default for Register {
    fn default() -> Self {
        Self([0.0; LANES])
    }
}

/// The bits of a number, in each lane of the widest vector.
#[repr(C, align(64))]
pub struct Constant(pub [u64; 8]);
