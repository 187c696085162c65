//! Machine code in executable memory.

use std::sync::{Arc, Mutex, PoisonError, Weak};

use fearless_simd::Level;
use memmap2::{Mmap, MmapMut};

use crate::allocator;
use crate::register::{Constant, LANES, Register};
use crate::trace::Trace;
use crate::x86::{Assembler, Extents, InstructionSet};

/// Four copies of more operations than this are slower than two, which need less code and fewer spills.
pub(crate) const LONG_TRACE: usize = 1200;

/// A [`Trace`], compiled for this CPU.
pub struct MachineCode {
    memory: Arc<Mmap>,
    /// The lanes that each function works on, and where it begins.
    functions: [(usize, usize); 3],
    constants: Vec<Constant>,
    /// How many registers hold its inputs and outputs, and how many more it needs for itself.
    named: usize,
    spare: usize,
}

impl MachineCode {
    /// `None` if the `level` has neither AVX2 nor AVX-512, or if the system lets no program make machine code.
    pub fn new(trace: &Trace, level: Level) -> Option<Self> {
        assert!(!trace.needs_loop(), "only a loop over columns has requirements and shared numbers");
        let set = InstructionSet::of(level)?;
        let (mut assembler, mut constants, mut bytes) = (Assembler::new(set), Vec::new(), Vec::new());
        let most_vectors = if trace.side_by_side(1).len() > LONG_TRACE { 2 } else { 4 };
        // The most vectors keep a core busy, and the fewest end soonest.
        let functions = [1, 2, most_vectors].map(|vectors| {
            let start = bytes.len();
            allocator::emit(set, &trace.side_by_side(vectors), &mut assembler, &mut constants);
            bytes.extend(assembler.finish());
            (vectors * set.vector_bytes() / size_of::<f64>(), start)
        });
        let (constants, spare) = constants_and_spare(constants, &assembler.extents);
        let named = assembler.extents.used.last().map_or(0, |last| last + 1);
        Some(Self { memory: executable(&bytes)?, functions, constants, named, spare })
    }

    /// Runs on the first so many `lanes`, and perhaps on more. It overwrites only its outputs among the first `kept`
    /// registers, and any of those after them. It adds registers if there are too few.
    pub fn run(&self, registers: &mut Vec<Register>, kept: usize, lanes: usize) {
        let first_spare = self.named.max(kept);
        if registers.len() < first_spare.strict_add(self.spare) {
            registers.resize(first_spare + self.spare, Register::default());
        }
        let mut done = 0;
        while done < lanes {
            let [.., widest] = self.functions;
            let (width, start) = self.functions.into_iter().find(|it| done + it.0 >= lanes).unwrap_or(widest);
            assert!(done + width <= LANES);
            let (first, code) = (registers.as_mut_ptr(), self.memory[start..].as_ptr());
            #[expect(unsafe_code, reason = "there is no safe way to call code that is made at run time")]
            // SAFETY: a function begins at `start`, and the level's token has proved that the CPU has its instructions.
            // It changes no register that the C convention of Unix keeps. It touches `width` lanes of each of the
            // `named` registers, the `spare` ones, and the constants, which it only reads. All of these exist.
            unsafe {
                let function: unsafe extern "C" fn(*mut f64, *mut Register, *const Constant) =
                    std::mem::transmute(code);
                function(first.cast::<f64>().add(done), first.add(first_spare), self.constants.as_ptr());
            }
            done += width;
        }
    }
}

/// The table of constants with these `bits`, and how many registers code with these `extents` needs for its spills.
pub(crate) fn constants_and_spare(bits: Vec<u64>, extents: &Extents) -> (Vec<Constant>, usize) {
    let constants = Vec::from_iter(bits.into_iter().map(|bits| Constant([bits; 8])));
    assert!(extents.constant_bytes <= size_of_val(&constants[..]));
    (constants, extents.spill_bytes.div_ceil(size_of::<Register>()))
}

/// Executable memory with these `bytes`. Traces that differ only in their constants mostly have the same, and share it.
/// A thousand populations would otherwise fetch their instructions from main memory in each step.
pub(crate) fn executable(bytes: &[u8]) -> Option<Arc<Mmap>> {
    static IN_USE: Mutex<Vec<Weak<Mmap>>> = Mutex::new(Vec::new());
    let mut in_use = IN_USE.lock().unwrap_or_else(PoisonError::into_inner);
    in_use.retain(|memory| memory.strong_count() > 0);
    in_use.iter().filter_map(Weak::upgrade).find(|memory| memory[..] == *bytes).or_else(|| {
        let mut memory = MmapMut::map_anon(bytes.len()).ok()?;
        memory.copy_from_slice(bytes);
        let memory = Arc::new(memory.make_exec().ok()?);
        in_use.push(Arc::downgrade(&memory));
        Some(memory)
    })
}
