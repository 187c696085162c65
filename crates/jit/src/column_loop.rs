//! Machine code that goes through long columns of numbers, and changes them where they lie.

use std::sync::Arc;

use fearless_simd::Level;
use memmap2::Mmap;

use crate::allocator;
use crate::code::{LONG_TRACE, constants_and_spare, executable};
use crate::register::{Constant, Register};
use crate::trace::{NodeKind, Trace};
use crate::vector::Binary;
use crate::x86::{Assembler, InstructionSet};

/// A core overlaps the turns of a loop with at most so many operations by itself. Four vectors side by side then only pay if
/// they cause no more than a few spills, and if nothing has to wait for four divisions in a row.
const SHORT_TRACE: usize = 100;
const FEW_SPILLS: usize = 8;
/// The reports of so many vectors are searched for rejected lanes at once.
const REPORTS_IN_A_WORD: usize = size_of::<u64>();

/// A [`Trace`], compiled to a loop in which each of its registers is a column.
pub struct ColumnLoop {
    memory: Arc<Mmap>,
    set: InstructionSet,
    /// The lanes in one turn of the loop.
    width: usize,
    constants: Vec<Constant>,
    /// The numbers of the registers that it reads or writes, ascending. It writes none after the first `written`.
    used: Vec<usize>,
    written: usize,
    /// How many registers it needs for itself.
    spare: usize,
    /// How many shared numbers it reads.
    shared: usize,
}

/// A thread's working space for any [`ColumnLoop`].
#[derive(Default)]
pub struct LoopScratch {
    /// That of each register's column.
    addresses: Vec<usize>,
    spills: Vec<Register>,
    shared: Vec<Constant>,
    /// A byte for each vector, with a bit for each lane.
    reports: Vec<[u8; REPORTS_IN_A_WORD]>,
}

impl LoopScratch {
    /// The `nth` of the numbers that it [shares](Self::share).
    pub fn shared(&self, nth: usize) -> f64 {
        f64::from_bits(self.shared[nth].0[0])
    }

    /// Sets the numbers that [`Trace::shared`] stands for, in all runs from now on.
    pub fn share(&mut self, numbers: impl Iterator<Item = f64>) {
        self.shared.clear();
        self.shared.extend(numbers.map(|number| Constant([number.to_bits(); 8])));
    }
}

impl ColumnLoop {
    /// `None` if the `level` has neither AVX2 nor AVX-512, or if the system lets no program make machine code.
    pub fn new(trace: &Trace, level: Level) -> Option<Self> {
        let set = InstructionSet::of(level)?;
        let emit = |vectors| {
            let (mut assembler, mut constants) = (Assembler::new(set), Vec::new());
            allocator::emit_loop(set, &trace.side_by_side(vectors), vectors, &mut assembler, &mut constants);
            (vectors, assembler, constants)
        };
        let has_few_spills = |(_, assembler, _): &(_, Assembler, _)| {
            assembler.extents.spill_bytes <= FEW_SPILLS * set.vector_bytes()
        };
        let nodes = trace.side_by_side(1);
        let divides = nodes.iter().any(|(node, _)| node.kind == NodeKind::Binary(Binary::Divide));
        let (vectors, mut assembler, constants) = match nodes.len() {
            ..=SHORT_TRACE if divides => emit(2),
            ..=SHORT_TRACE => Some(emit(4)).filter(has_few_spills).unwrap_or_else(|| emit(2)),
            len if len <= LONG_TRACE => emit(4),
            _ => emit(2),
        };
        let memory = executable(&assembler.finish())?;
        let (constants, spare) = constants_and_spare(constants, &assembler.extents);
        Some(Self {
            memory,
            set,
            width: vectors * set.vector_bytes() / size_of::<f64>(),
            constants,
            used: Vec::from_iter(assembler.extents.used),
            written: assembler.extents.written.last().map_or(0, |last| last + 1),
            spare,
            shared: assembler.extents.shared_bytes.div_ceil(size_of::<Constant>()),
        })
    }

    /// The numbers of the registers that it needs columns for, ascending.
    pub fn registers(&self) -> &[usize] {
        &self.used
    }

    /// Runs on the first so many `lanes`, and perhaps on more, up to the next multiple of [`LANES`](crate::LANES). All
    /// columns must be as long as that. The first registers are the `changed` columns, and `read` gives any of the others.
    ///
    /// It adds the lanes that the trace has `rejected` to that list, in order. Their numbers are left as they were.
    #[inline]
    pub fn run<'a, 'b>(
        &self,
        changed: impl Iterator<Item = &'a mut [f64]>,
        read: impl Fn(usize) -> &'b [f64],
        lanes: usize,
        LoopScratch { addresses, spills, shared, reports }: &mut LoopScratch,
        rejected: &mut Vec<u32>,
    ) {
        if lanes == 0 {
            return;
        }
        // Both are powers of two, and a division would take as long as a short loop.
        let len = (lanes + self.width - 1) & !(self.width - 1);
        let lane_bits = (self.set.vector_bytes() / size_of::<f64>()).ilog2();
        addresses.clear();
        addresses.extend(changed.map(|column| column[..len].as_mut_ptr().expose_provenance()));
        assert!(addresses.len() >= self.written, "each output needs a column that may be changed");
        for &register in &self.used {
            if register >= addresses.len() {
                addresses.resize(register + 1, 0);
                addresses[register] = read(register)[..len].as_ptr().expose_provenance();
            }
        }
        assert!(shared.len() >= self.shared, "each shared number has been given");
        if spills.len() < self.spare {
            spills.resize(self.spare, Register::default());
        }
        let no_rejections = [self.set.report_of_no_rejection(); REPORTS_IN_A_WORD];
        reports.clear();
        reports.resize((len >> lane_bits).div_ceil(REPORTS_IN_A_WORD), no_rejections);

        #[expect(unsafe_code, reason = "there is no safe way to call code that is made at run time")]
        // SAFETY: the memory holds one function, and the level's token has proved that the CPU has its instructions. It
        // changes no register that the C convention of Unix keeps. It touches `len` numbers, which is a whole number of
        // its turns, in the column of each `used` register, and writes only to those that are borrowed mutably. It also
        // writes a report for each vector and the `spare` registers, and reads the constants and the shared numbers.
        // All of these exist.
        unsafe {
            let function: unsafe extern "C" fn(
                *const usize,
                *mut Register,
                *const Constant,
                usize,
                *mut u8,
                *const Constant,
            ) = std::mem::transmute(self.memory.as_ptr());
            let (bytes, reports) = (len * size_of::<f64>(), reports.as_flattened_mut().as_mut_ptr());
            function(
                addresses.as_ptr(),
                spills.as_mut_ptr(),
                self.constants.as_ptr(),
                bytes,
                reports,
                shared.as_ptr(),
            );
        }

        for (nth, &word) in reports.iter().enumerate() {
            let mut bits = u64::from_le_bytes(word) ^ u64::from_le_bytes(no_rejections);
            while bits != 0 {
                let bit = bits.trailing_zeros() as usize;
                let lane = ((nth * REPORTS_IN_A_WORD + bit / 8) << lane_bits) + bit % 8;
                rejected.extend((lane < lanes).then_some(lane as u32));
                bits &= bits - 1;
            }
        }
    }
}
