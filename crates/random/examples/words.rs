//! Writes the words of `Key::mixed` without end, with the keys and counters that the kernels use, for a battery of tests.
//!
//! `cargo run --release --example words -- ORDER | RNG_test stdin32`, where `RNG_test` is that of PractRand.

use std::io::{self, Write};

use ranvier_random::{Key, Purpose};

const CALLS: usize = 1 << 13;

fn tile(seed: u64, tile: u64) -> Key {
    Key::root(seed)
        .child(Purpose::Projection, 0)
        .child(Purpose::Tile, tile as u32)
        .child(Purpose::Synapses, 0)
}

/// So many bits of `number`, from the `lowest` on.
fn bits(number: u64, lowest: u32, count: u32) -> u32 {
    (number >> lowest) as u32 & ((1 << count) - 1)
}

/// The `n`th call has the `counter` of `n`. Calls take turns among `side_by_side` keys, which last for 2 to the power `life` calls.
fn write(
    life: u32,
    side_by_side: u64,
    key: impl Fn(u64) -> Key,
    counter: impl Fn(u64) -> [u32; 2],
) -> io::Result<()> {
    let mut bytes = [[[0; 4]; 2]; CALLS];
    (0u64..).step_by(CALLS).try_for_each(|first| {
        let keys = Vec::from_iter((0..side_by_side).map(|nth| key((first >> life) * side_by_side + nth)));
        for ((call, bytes), key) in (first..).zip(&mut bytes).zip(keys.iter().cycle()) {
            *bytes = key.mixed(counter(call)).map(u32::to_le_bytes);
        }
        io::stdout().write_all(bytes.as_flattened().as_flattened())
    })
}

fn main() -> io::Result<()> {
    let (tiles, seeds) = (|nth| tile(1, nth), |nth| tile(nth / 4, nth % 4));
    match std::env::args().nth(1).as_deref() {
        // Row after row, each of 32 synapses.
        Some("rows") => write(23, 1, tiles, |n| [bits(n, 5, 18), bits(n, 0, 5)]),
        // The same place in the rows of neighbouring sources, or neighbouring steps of one neuron's drive.
        Some("across") => write(25, 1, tiles, |n| [bits(n, 0, 20), bits(n, 20, 5)]),
        // Short rows in 32 bands of delays.
        Some("bands") => {
            write(25, 1, tiles, |n| [bits(n, 7, 18), bits(n, 2, 5) << 22 | bits(n, 0, 2) << 1 | 1])
        }
        // Very long rows, or the drives of a million neurons in step after step.
        Some("long") => write(36, 1, tiles, |n| [bits(n, 19, 17), bits(n, 0, 19)]),
        // Irregular steps through the targets of a spatial rule, in each of a few cells.
        Some("cells") => write(30, 1, tiles, |n| {
            [
                bits(n, 10, 20),
                bits(n, 10, 20) / 512 * 512 + 50 * bits(n, 0, 10) + bits(n.wrapping_mul(n), 7, 5),
            ]
        }),
        // The same counter in four neighbouring tiles of four neighbouring seeds.
        Some("keys") => write(27, 16, seeds, |n| [bits(n, 9, 18), bits(n, 4, 5)]),
        _ => Err(io::Error::other("choose rows, across, bands, long, cells or keys")),
    }
}
