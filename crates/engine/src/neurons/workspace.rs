//! Registers for the programs of equations, and the neurons whose step is put off.
//!
//! Most neurons need one substep in a step, but one that fires can need a hundred. If its whole batch waited for it,
//! nearly all lanes would idle. So it is set aside, and goes on later in a batch of such neurons from all over the block.

use fearless_simd::prelude::*;
use fearless_simd::{Level, f64x8};
use ranvier_equations::{Executable, LANES, Register, Routine, Slot, StepRoutine, Stream};
use ranvier_model::Step;
use ranvier_simd::{dispatch, set_bits, unrolled};

use super::in_order::{OrderedArrivals, ReceptorRegisters};
use super::state::StateArrays;

/// So few lanes take no longer than one does.
const FEW_LANES: usize = 8;

/// The programs of a [`StepRoutine`], ready to run. One that is repeated comes with the register that says for whom.
pub struct StepPrograms {
    slots: Vec<Slot>,
    pub begin: Executable,
    substep: Option<(Executable, usize)>,
    arrival: Option<(Executable, usize)>,
    end: Executable,
    /// For each receptor that reads the weight of a single spike.
    of_receptors: Vec<Option<ReceptorRegisters>>,
    /// Each stream of [`Slot::SpikeUniform`], with its register, and that of the spikes left at its [`Stream::receptor`].
    spike_uniforms: Vec<(Stream, usize, Option<usize>)>,
}

impl StepPrograms {
    pub fn new(level: Level, step: &StepRoutine, receptors: usize) -> Self {
        let ready = |program| Executable::new(&step.0, program, level);
        let [substep, arrival] = [step.substep(), step.arrival()]
            .map(|it| it.map(|(program, register)| (ready(program), register)));
        let of_receptor = |nth| {
            let [left, weight] = [Slot::Weight(nth), Slot::SpikeWeight(nth)].map(|it| step.0.register_of(it));
            Some(ReceptorRegisters { left: left?, weight: weight? })
        };
        let uniform = |(register, slot): (usize, &Slot)| match *slot {
            Slot::SpikeUniform(stream) => {
                let left = stream.receptor.and_then(|nth| step.0.register_of(Slot::Weight(nth as usize)));
                Some((stream, register, left))
            }
            _ => None,
        };
        Self {
            of_receptors: (0..receptors).map(of_receptor).collect(),
            spike_uniforms: step.0.slots.iter().enumerate().filter_map(uniform).collect(),
            slots: step.0.slots.clone(),
            begin: ready(step.begin()),
            substep,
            arrival,
            end: ready(step.end()),
        }
    }
}

#[derive(Default)]
pub struct Workspace {
    pub registers: Vec<Register>,
    /// The neurons that were set aside, and for each the contents of all slots.
    set_aside: Vec<u32>,
    slots: Vec<f64>,
    /// The step that they are in.
    pub step: Step,
    pub ordered: OrderedArrivals,
}

impl Workspace {
    /// Makes room for the registers of a routine.
    #[inline(always)]
    pub fn make_room(&mut self, routine: &Routine) {
        self.registers.resize(self.registers.len().max(routine.registers), Register::default());
    }

    /// Makes room for a routine, and lets `fill` put each slot into its register.
    #[inline(always)]
    pub fn load(&mut self, routine: &Routine, mut fill: impl FnMut(Slot, &mut [f64; LANES])) {
        self.make_room(routine);
        for (&slot, register) in routine.slots.iter().zip(&mut self.registers) {
            fill(slot, &mut register.0);
        }
    }

    /// Copies some `registers` to the variables of the batch that begins with the neuron `first`.
    #[inline(always)]
    pub fn store(&self, level: Level, registers: &[usize], first: usize, state: &mut StateArrays) {
        dispatch!(level, simd => for (variable, &register) in registers.iter().enumerate() {
            copy(simd, &self.registers[register].0, &mut state.column_mut(variable).as_chunks_mut().0[first / LANES]);
        });
    }

    /// Takes substeps in so many `lanes` while most of them need more, and ends the step of those that do not.
    /// The others are set aside, as the neuron that `neuron_in` each lane. Gives a bit for each of those lanes.
    ///
    /// `draw` gives a [`Slot::SpikeUniform`] from its stream, the neuron, and a number that tells the arrivals of a step apart.
    pub fn advance(
        &mut self,
        level: Level,
        step: &StepPrograms,
        lanes: usize,
        neuron_in: impl Fn(usize) -> u32,
        draw: impl Fn(Stream, u32, u32) -> f64,
    ) -> u64 {
        let mut unfinished = 0;
        if let Some((ref substep, register)) = step.substep {
            loop {
                unfinished = nonzero_lanes(level, &self.registers[register], lanes);
                if unfinished == 0 || (2 * unfinished.count_ones() as usize <= lanes && lanes > FEW_LANES) {
                    break;
                }
                substep.run(&mut self.registers, lanes);
            }
            for lane in set_bits(unfinished) {
                self.set_aside.push(neuron_in(lane));
                self.slots.extend(self.registers[..step.slots.len()].iter().map(|register| register.0[lane]));
            }
        }
        if let Some((ref arrival, register)) = step.arrival {
            for round in 0.. {
                let waiting = nonzero_lanes(level, &self.registers[register], lanes) & !unfinished;
                if waiting == 0 {
                    break;
                }
                if round == 0 {
                    self.ordered
                        .line_up(set_bits(waiting).map(|lane| (lane, neuron_in(lane))), &step.of_receptors);
                }
                self.ordered.show_next(&mut self.registers);
                for &(stream, register, left) in &step.spike_uniforms {
                    for lane in set_bits(waiting) {
                        let arrival = left.map_or(round, |left| self.registers[left].0[lane] as u32);
                        self.registers[register].0[lane] = draw(stream, neuron_in(lane), arrival);
                    }
                }
                arrival.run(&mut self.registers, lanes);
            }
        }
        step.end.run(&mut self.registers, lanes);
        unfinished
    }

    pub fn has_set_aside(&self) -> bool {
        !self.set_aside.is_empty()
    }

    /// Puts a batch of the neurons that were set aside back into the registers, and gives them.
    pub fn resume<'a>(&mut self, step: &StepPrograms, neurons: &'a mut [u32; LANES]) -> &'a [u32] {
        let (kept, width) = (self.set_aside.len().saturating_sub(LANES), step.slots.len());
        for (lane, slots) in self.slots[kept * width..].chunks_exact(width).enumerate() {
            self.registers.iter_mut().zip(slots).for_each(|(register, &value)| register.0[lane] = value);
        }
        let neurons = &mut neurons[..self.set_aside.len() - kept];
        neurons.copy_from_slice(&self.set_aside[kept..]);
        self.set_aside.truncate(kept);
        self.slots.truncate(kept * width);
        neurons
    }
}

/// Copies the first batch `from` a column. An assignment would call the system's library, which takes several times as long over so few bytes.
#[inline(always)]
pub fn copy<S: Simd>(simd: S, from: &[f64], to: &mut [f64; LANES]) {
    let from = &from[..LANES];
    unrolled!(for nth in [0, 1, 2, 3, 4, 5, 6, 7] {
        to.as_chunks_mut().0[nth] = f64x8::load_array(simd, from.as_chunks().0[nth]).to_array();
    });
}

/// A bit for each of the first so many `lanes` that does not hold 0.
pub fn nonzero_lanes(level: Level, register: &Register, lanes: usize) -> u64 {
    let zeros = dispatch!(level, simd => {
        let mut zeros = 0;
        for (at, &vector) in register.0.as_chunks().0.iter().enumerate() {
            zeros |= f64x8::load_array(simd, vector).simd_eq(0.0).to_bitmask() << (8 * at);
        }
        zeros
    });
    !zeros & (u64::MAX >> (LANES - lanes))
}
