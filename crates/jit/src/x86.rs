//! The instructions of AVX2 and AVX-512 for each operation. `iced_x86` encodes them.

use std::collections::BTreeSet;

use fearless_simd::Level;
use iced_x86::Code::{self, *};
use iced_x86::{Encoder, Instruction, MemoryOperand, Register};

use crate::vector::{Binary, Comparison, Unary};

/// Rounds down, and raises no exception.
const ROUND_DOWN: u32 = 9;
/// AVX2 has no registers for masks, so its last vector register is kept for them.
const AVX2_MASK: Register = Register::YMM15;

/// With AVX-512, these hold the guards of the vectors that go side by side.
const GUARDS: [Register; 4] = [Register::K2, Register::K3, Register::K4, Register::K5];

/// The arguments of all machine code. The first points to the registers, or to a loop's table of its columns' addresses.
const LANES: Register = Register::RDI;
const SPILLS: Register = Register::RSI;
const CONSTANTS: Register = Register::RDX;
/// A loop has three more: the bytes of each column to go through, where to report its next guards, and its shared numbers.
const END: Register = Register::RCX;
const REPORTS: Register = Register::R8;
const SHARED: Register = Register::R9;
/// How many bytes of each column a loop has done.
const DONE: Register = Register::R11;
/// The address of the column that a loop has used last.
const COLUMN: Register = Register::RAX;

/// The numbers are places in each pair of [`Code`]s below.
#[derive(Clone, Copy, PartialEq)]
pub enum InstructionSet {
    Avx2 = 0,
    Avx512 = 1,
}

impl InstructionSet {
    pub fn of(_level: Level) -> Option<Self> {
        #[cfg(target_arch = "x86_64")]
        return _level.as_avx512().map(|_| Self::Avx512).or(_level.as_avx2().map(|_| Self::Avx2));
        #[cfg(not(target_arch = "x86_64"))]
        None
    }

    pub fn vector_bytes(self) -> usize {
        [32, 64][self as usize]
    }

    /// What a loop reports for a vector in which no lane is rejected. A rejected lane has the other bit.
    pub fn report_of_no_rejection(self) -> u8 {
        [0, u8::MAX][self as usize]
    }

    /// How many of the CPU's registers can hold values.
    pub fn registers(self) -> usize {
        [15, 32][self as usize]
    }
}

/// The memory that machine code works on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Area {
    /// The lanes of the trace's register with this number.
    Lanes(usize),
    Spills,
    Constants,
    /// The numbers that the caller of a loop gives for all lanes.
    Shared,
}

/// So many bytes into an area.
pub type Address = (Area, usize);

/// Where an instruction finds its last operand. All others are in the CPU's registers.
#[derive(Clone, Copy)]
pub enum Location {
    Cpu(usize),
    Memory(Address),
}

/// Where the outcome of one vector's requirements is kept.
#[derive(Clone, Copy)]
pub enum Guard {
    /// With AVX2: the vector register with this number has all bits set in the rejected lanes.
    Rejected(usize),
    /// With AVX-512: the mask register of the vector with this number has a bit for each lane that has passed.
    Passed(usize),
}

/// Which of `a * b + c` a fused instruction overwrites, and which is at a [`Location`].
#[derive(Clone, Copy)]
pub enum FusedForm {
    FactorByFactor = 0,
    FactorByTerm = 1,
    TermByFactor = 2,
}

pub struct Assembler {
    set: InstructionSet,
    encoder: Encoder,
    /// The bytes so far.
    len: usize,
    /// Within a loop: where its body begins.
    loop_start: Option<usize>,
    /// The column whose address is in [`COLUMN`].
    column: Option<usize>,
    pub extents: Extents,
}

/// All the memory that any instruction touches.
#[derive(Default)]
pub struct Extents {
    /// The numbers of the trace's registers that are read or written, and of those that are written.
    pub used: BTreeSet<usize>,
    pub written: BTreeSet<usize>,
    pub spill_bytes: usize,
    pub constant_bytes: usize,
    pub shared_bytes: usize,
}

/// An instruction with one of a pair of `codes`. The operand in brackets is a [`Location`].
macro_rules! instruction {
    ($self:ident, $with:ident, $codes:expr, $($before:expr),*; [$location:expr] $(, $after:expr)*) => {{
        let code: Code = $codes[$self.set as usize];
        match $location {
            Location::Cpu(number) => Instruction::$with(code, $($before,)* $self.register(number) $(, $after)*),
            Location::Memory(address) => Instruction::$with(code, $($before,)* $self.memory(address) $(, $after)*),
        }
        .expect(FITS)
    }};
}

const FITS: &str = "the operands fit the instruction";

impl Assembler {
    pub fn new(set: InstructionSet) -> Self {
        let (len, loop_start, column, extents) = Default::default();
        Self { set, encoder: Encoder::new(64), len, loop_start, column, extents }
    }

    /// What follows is the body of a loop, in which each of the trace's registers is a column of any length.
    pub fn begin_loop(&mut self) {
        self.emit(Instruction::with2(Xor_r64_rm64, DONE, DONE).expect(FITS));
        (self.loop_start, self.column) = (Some(self.len), None);
    }

    /// Ends a body that has worked on so many `vectors` of each column.
    pub fn end_loop(&mut self, vectors: usize) {
        let (start, vectors) = (self.loop_start.take().expect("a loop has begun"), vectors as i32);
        for instruction in [
            Instruction::with2(Add_rm64_imm32, REPORTS, vectors),
            Instruction::with2(Add_rm64_imm32, DONE, vectors * self.set.vector_bytes() as i32),
            Instruction::with2(Cmp_r64_rm64, DONE, END),
            Instruction::with_branch(Jb_rel32_64, start as u64),
        ] {
            self.emit(instruction.expect(FITS));
        }
    }

    /// Ends a function, and gives its bytes.
    pub fn finish(&mut self) -> Vec<u8> {
        self.emit(Instruction::with(VEX_Vzeroupper));
        self.emit(Instruction::with(Retnq));
        self.len = 0;
        self.encoder.take_buffer()
    }

    pub fn load(&mut self, to: usize, from: Location) {
        let codes = [VEX_Vmovupd_ymm_ymmm256, EVEX_Vmovupd_zmm_k1z_zmmm512];
        let instruction = instruction!(self, with2, codes, self.register(to); [from]);
        self.emit(instruction);
    }

    pub fn store(&mut self, to: Address, from: usize) {
        let instruction = self.storing(to, self.register(from));
        self.emit(instruction);
    }

    /// Stores only the lanes that have passed a `guard`.
    pub fn store_guarded(&mut self, to: Address, from: usize, guard: Guard) {
        let instruction = match guard {
            // AMD's CPUs take a dozen times as long over AVX2's masked store as over a blend and a plain one.
            Guard::Rejected(mask) => {
                let (new, old, mask) = (self.register(from), self.memory(to), self.register(mask));
                let blend = Instruction::with4(VEX_Vblendvpd_ymm_ymm_ymmm256_ymm, AVX2_MASK, new, old, mask);
                self.emit(blend.expect(FITS));
                self.storing(to, AVX2_MASK)
            }
            Guard::Passed(vector) => {
                let mut instruction = self.storing(to, self.register(from));
                instruction.set_op_mask(GUARDS[vector]);
                instruction
            }
        };
        self.emit(instruction);
    }

    fn storing(&mut self, to: Address, from: Register) -> Instruction {
        match to.0 {
            Area::Lanes(register) => drop(self.extents.written.insert(register)),
            Area::Spills => {}
            Area::Constants | Area::Shared => unreachable!("constants and shared numbers are only read"),
        }
        let code = [VEX_Vmovupd_ymmm256_ymm, EVEX_Vmovupd_zmmm512_k1z_zmm][self.set as usize];
        Instruction::with2(code, self.memory(to), from).expect(FITS)
    }

    /// Makes a `guard` of a comparison with the `outcome` that passes, and of any `earlier` guard. The operands may be `swapped`, as for [`Self::compare`].
    pub fn require(
        &mut self,
        (comparison, outcome): (Comparison, bool),
        swapped: bool,
        (a, b): (usize, Location),
        earlier: Option<Guard>,
        guard: Guard,
    ) {
        let (to, inverted) = match guard {
            Guard::Rejected(_) if earlier.is_some() => (AVX2_MASK, outcome),
            Guard::Rejected(mask) => (self.register(mask), outcome),
            Guard::Passed(vector) => (GUARDS[vector], !outcome),
        };
        let mut instruction = self.comparing(to, predicate(comparison, swapped, inverted), a, b);
        if let Some(Guard::Passed(_)) = earlier {
            instruction.set_op_mask(to);
        }
        self.emit(instruction);
        if let (Some(Guard::Rejected(earlier)), Guard::Rejected(mask)) = (earlier, guard) {
            let (mask, earlier) = (self.register(mask), self.register(earlier));
            self.emit(Instruction::with3(VEX_Vorpd_ymm_ymm_ymmm256, mask, earlier, AVX2_MASK).expect(FITS));
        }
    }

    /// Writes a byte with a bit for each lane of a `guard`, which is that of this `vector` of a loop's body.
    pub fn report(&mut self, vector: usize, guard: Guard) {
        assert!(self.loop_start.is_some(), "only a loop has room for reports");
        let byte = MemoryOperand::with_base_displ(REPORTS, vector as i64);
        let store = match guard {
            Guard::Rejected(mask) => {
                let signs = Instruction::with2(VEX_Vmovmskpd_r32_ymm, Register::R10D, self.register(mask));
                self.emit(signs.expect(FITS));
                Instruction::with2(Mov_rm8_r8, byte, Register::R10L)
            }
            Guard::Passed(_) => Instruction::with2(VEX_Kmovb_m8_kr, byte, GUARDS[vector]),
        };
        self.emit(store.expect(FITS));
    }

    pub fn unary(&mut self, operation: Unary, to: usize, a: usize) {
        let (codes, immediate) = match operation {
            Unary::Sqrt => ([VEX_Vsqrtpd_ymm_ymmm256, EVEX_Vsqrtpd_zmm_k1z_zmmm512b64_er], None),
            Unary::Floor => (
                [VEX_Vroundpd_ymm_ymmm256_imm8, EVEX_Vrndscalepd_zmm_k1z_zmmm512b64_imm8_sae],
                Some(ROUND_DOWN),
            ),
            Unary::ShiftLeft(by) => {
                ([VEX_Vpsllq_ymm_ymm_imm8, EVEX_Vpsllq_zmm_k1z_zmmm512b64_imm8], Some(by))
            }
            Unary::ShiftRight(by) => {
                ([VEX_Vpsrlq_ymm_ymm_imm8, EVEX_Vpsrlq_zmm_k1z_zmmm512b64_imm8], Some(by))
            }
        };
        let instruction = match immediate {
            Some(immediate) => {
                instruction!(self, with3, codes, self.register(to); [Location::Cpu(a)], immediate)
            }
            None => instruction!(self, with2, codes, self.register(to); [Location::Cpu(a)]),
        };
        self.emit(instruction);
    }

    pub fn binary(&mut self, operation: Binary, to: usize, a: usize, b: Location) {
        let codes = match operation {
            Binary::Add => [VEX_Vaddpd_ymm_ymm_ymmm256, EVEX_Vaddpd_zmm_k1z_zmm_zmmm512b64_er],
            Binary::Subtract => [VEX_Vsubpd_ymm_ymm_ymmm256, EVEX_Vsubpd_zmm_k1z_zmm_zmmm512b64_er],
            Binary::Multiply => [VEX_Vmulpd_ymm_ymm_ymmm256, EVEX_Vmulpd_zmm_k1z_zmm_zmmm512b64_er],
            Binary::Divide => [VEX_Vdivpd_ymm_ymm_ymmm256, EVEX_Vdivpd_zmm_k1z_zmm_zmmm512b64_er],
            Binary::Lesser => [VEX_Vminpd_ymm_ymm_ymmm256, EVEX_Vminpd_zmm_k1z_zmm_zmmm512b64_sae],
            Binary::Greater => [VEX_Vmaxpd_ymm_ymm_ymmm256, EVEX_Vmaxpd_zmm_k1z_zmm_zmmm512b64_sae],
            Binary::And => [VEX_Vandpd_ymm_ymm_ymmm256, EVEX_Vandpd_zmm_k1z_zmm_zmmm512b64],
            Binary::Xor => [VEX_Vxorpd_ymm_ymm_ymmm256, EVEX_Vxorpd_zmm_k1z_zmm_zmmm512b64],
            Binary::AddBits => [VEX_Vpaddq_ymm_ymm_ymmm256, EVEX_Vpaddq_zmm_k1z_zmm_zmmm512b64],
        };
        let instruction = instruction!(self, with3, codes, self.register(to), self.register(a); [b]);
        self.emit(instruction);
    }

    /// `negates` says whether the product is subtracted, and whether the term is.
    pub fn fused(&mut self, negates: [bool; 2], form: FusedForm, to: usize, second: usize, third: Location) {
        let forms = match negates {
            [false, false] => [
                [VEX_Vfmadd132pd_ymm_ymm_ymmm256, EVEX_Vfmadd132pd_zmm_k1z_zmm_zmmm512b64_er],
                [VEX_Vfmadd213pd_ymm_ymm_ymmm256, EVEX_Vfmadd213pd_zmm_k1z_zmm_zmmm512b64_er],
                [VEX_Vfmadd231pd_ymm_ymm_ymmm256, EVEX_Vfmadd231pd_zmm_k1z_zmm_zmmm512b64_er],
            ],
            [false, true] => [
                [VEX_Vfmsub132pd_ymm_ymm_ymmm256, EVEX_Vfmsub132pd_zmm_k1z_zmm_zmmm512b64_er],
                [VEX_Vfmsub213pd_ymm_ymm_ymmm256, EVEX_Vfmsub213pd_zmm_k1z_zmm_zmmm512b64_er],
                [VEX_Vfmsub231pd_ymm_ymm_ymmm256, EVEX_Vfmsub231pd_zmm_k1z_zmm_zmmm512b64_er],
            ],
            [true, false] => [
                [VEX_Vfnmadd132pd_ymm_ymm_ymmm256, EVEX_Vfnmadd132pd_zmm_k1z_zmm_zmmm512b64_er],
                [VEX_Vfnmadd213pd_ymm_ymm_ymmm256, EVEX_Vfnmadd213pd_zmm_k1z_zmm_zmmm512b64_er],
                [VEX_Vfnmadd231pd_ymm_ymm_ymmm256, EVEX_Vfnmadd231pd_zmm_k1z_zmm_zmmm512b64_er],
            ],
            [true, true] => [
                [VEX_Vfnmsub132pd_ymm_ymm_ymmm256, EVEX_Vfnmsub132pd_zmm_k1z_zmm_zmmm512b64_er],
                [VEX_Vfnmsub213pd_ymm_ymm_ymmm256, EVEX_Vfnmsub213pd_zmm_k1z_zmm_zmmm512b64_er],
                [VEX_Vfnmsub231pd_ymm_ymm_ymmm256, EVEX_Vfnmsub231pd_zmm_k1z_zmm_zmmm512b64_er],
            ],
        };
        let instruction = instruction!(self, with3, forms[form as usize], self.register(to), self.register(second); [third]);
        self.emit(instruction);
    }

    /// Makes the mask for the next [`Self::blend`]. If the operands are `swapped`, it compares `b` with `a`. If it is
    /// `inverted`, the mask has the lanes in which the comparison fails.
    pub fn compare(&mut self, comparison: Comparison, swapped: bool, inverted: bool, a: usize, b: Location) {
        let mask = [AVX2_MASK, Register::K1][self.set as usize];
        let instruction = self.comparing(mask, predicate(comparison, swapped, inverted), a, b);
        self.emit(instruction);
    }

    fn comparing(&mut self, mask: Register, predicate: u32, a: usize, b: Location) -> Instruction {
        let codes = [VEX_Vcmppd_ymm_ymm_ymmm256_imm8, EVEX_Vcmppd_kr_k1_zmm_zmmm512b64_imm8_sae];
        instruction!(self, with4, codes, mask, self.register(a); [b], predicate)
    }

    /// Takes the lanes of the mask from `inside`, and the others from `outside`.
    pub fn blend(&mut self, to: usize, outside: usize, inside: Location) {
        let (to, outside) = (self.register(to), self.register(outside));
        let codes = [VEX_Vblendvpd_ymm_ymm_ymmm256_ymm, EVEX_Vblendmpd_zmm_k1z_zmm_zmmm512b64];
        let instruction = match self.set {
            InstructionSet::Avx2 => instruction!(self, with4, codes, to, outside; [inside], AVX2_MASK),
            InstructionSet::Avx512 => {
                let mut instruction = instruction!(self, with3, codes, to, outside; [inside]);
                instruction.set_op_mask(Register::K1);
                instruction
            }
        };
        self.emit(instruction);
    }

    fn register(&self, number: usize) -> Register {
        [Register::YMM0, Register::ZMM0][self.set as usize] + number as u32
    }

    /// Every access to memory is made here, so the extents cover them all.
    fn memory(&mut self, (area, offset): Address) -> MemoryOperand {
        let (end, distance) = (offset + self.set.vector_bytes(), |it| i32::try_from(it).expect(FITS).into());
        let (argument, offset) = match area {
            Area::Lanes(register) => {
                self.extents.used.insert(register);
                if self.loop_start.is_some() {
                    if self.column.replace(register) != Some(register) {
                        let entry = MemoryOperand::with_base_displ(LANES, distance(8 * register));
                        self.emit(Instruction::with2(Mov_r64_rm64, COLUMN, entry).expect(FITS));
                    }
                    let (distance, size) = (distance(offset), u32::from(offset > 0));
                    return MemoryOperand::with_base_index_scale_displ_size(COLUMN, DONE, 1, distance, size);
                }
                (LANES, register * size_of::<crate::Register>() + offset)
            }
            Area::Spills => {
                self.extents.spill_bytes = end.max(self.extents.spill_bytes);
                (SPILLS, offset)
            }
            Area::Constants => {
                self.extents.constant_bytes = end.max(self.extents.constant_bytes);
                (CONSTANTS, offset)
            }
            Area::Shared => {
                self.extents.shared_bytes = end.max(self.extents.shared_bytes);
                (SHARED, offset)
            }
        };
        MemoryOperand::with_base_displ(argument, distance(offset))
    }

    fn emit(&mut self, instruction: Instruction) {
        self.len += self.encoder.encode(&instruction, self.len as u64).expect(FITS);
    }
}

/// The number by which an instruction names a comparison.
fn predicate(comparison: Comparison, swapped: bool, inverted: bool) -> u32 {
    let plain = match (comparison, swapped) {
        (Comparison::Equal, _) => 0,
        (Comparison::Less, false) => 1,
        (Comparison::LessOrEqual, false) => 2,
        (Comparison::Unordered, _) => 3,
        (Comparison::Unequal, _) => 12,
        (Comparison::LessOrEqual, true) => 13,
        (Comparison::Less, true) => 14,
    };
    plain ^ (u32::from(inverted) << 2)
}
