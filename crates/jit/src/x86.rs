//! The instructions of AVX2 and AVX-512 for each operation. `iced_x86` encodes them.

use fearless_simd::Level;
use iced_x86::Code::{self, *};
use iced_x86::{Encoder, Instruction, MemoryOperand, Register};

use crate::vector::{Binary, Comparison, Unary};

/// Rounds down, and raises no exception.
const ROUND_DOWN: u32 = 9;
/// AVX2 has no registers for masks, so its last vector register is kept for them.
const AVX2_MASK: Register = Register::YMM15;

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

    /// How many of the CPU's registers can hold values.
    pub fn registers(self) -> usize {
        [15, 32][self as usize]
    }
}

/// The memory that each of the machine code's arguments points to.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Area {
    Lanes = 0,
    Spills = 1,
    Constants = 2,
}

/// So many bytes into an area.
pub type Address = (Area, usize);

/// Where an instruction finds its last operand. All others are in the CPU's registers.
#[derive(Clone, Copy)]
pub enum Location {
    Cpu(usize),
    Memory(Address),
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
    /// For each [`Area`], the end of the bytes that any instruction touches.
    pub extents: [usize; 3],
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
        Self { set, encoder: Encoder::new(64), extents: [0; 3] }
    }

    /// Ends a function, and gives its bytes.
    pub fn finish(&mut self) -> Vec<u8> {
        self.emit(Instruction::with(VEX_Vzeroupper));
        self.emit(Instruction::with(Retnq));
        self.encoder.take_buffer()
    }

    pub fn load(&mut self, to: usize, from: Location) {
        let codes = [VEX_Vmovupd_ymm_ymmm256, EVEX_Vmovupd_zmm_k1z_zmmm512];
        let instruction = instruction!(self, with2, codes, self.register(to); [from]);
        self.emit(instruction);
    }

    pub fn store(&mut self, to: Address, from: usize) {
        assert!(to.0 != Area::Constants, "threads share the constants");
        let code = [VEX_Vmovupd_ymmm256_ymm, EVEX_Vmovupd_zmmm512_k1z_zmm][self.set as usize];
        let instruction = Instruction::with2(code, self.memory(to), self.register(from));
        self.emit(instruction.expect(FITS));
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
        let predicate = match (comparison, swapped) {
            (Comparison::Equal, _) => 0,
            (Comparison::Less, false) => 1,
            (Comparison::LessOrEqual, false) => 2,
            (Comparison::Unordered, _) => 3,
            (Comparison::Unequal, _) => 12,
            (Comparison::LessOrEqual, true) => 13,
            (Comparison::Less, true) => 14,
        } ^ (u32::from(inverted) << 2);
        let codes = [VEX_Vcmppd_ymm_ymm_ymmm256_imm8, EVEX_Vcmppd_kr_k1_zmm_zmmm512b64_imm8_sae];
        let mask = [AVX2_MASK, Register::K1][self.set as usize];
        let instruction = instruction!(self, with4, codes, mask, self.register(a); [b], predicate);
        self.emit(instruction);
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
        let extent = &mut self.extents[area as usize];
        *extent = (offset + self.set.vector_bytes()).max(*extent);
        let argument = [Register::RDI, Register::RSI, Register::RDX][area as usize];
        MemoryOperand::with_base_displ(argument, i32::try_from(offset).expect(FITS).into())
    }

    fn emit(&mut self, instruction: Instruction) {
        self.encoder.encode(&instruction, 0).expect(FITS);
    }
}
