//! The command as its users meet it: real processes, sockets and files.

mod bad_sectors;
mod balancing;
mod busy_host;
mod catalog;
mod changes;
mod clocks;
mod colleagues;
mod coupling;
mod damaged_frames;
mod equations;
mod evidence;
mod exports;
mod faults;
mod following;
mod generated;
mod hangs;
mod keeping;
mod kept_machines;
mod lab;
mod launchers;
mod lists;
mod lost_log;
mod memory;
mod mending;
mod moving;
#[cfg(feature = "mpi")]
mod mpi;

mod old_stores;
mod overwriting;
mod pace;
mod parents;
mod pausing;
mod peaks;
mod plasticity;
mod rate_limit;
mod reading;
mod recording;
mod recovery;
mod refusals;
mod removing;
mod repeating;
mod resuming;
mod retiring;
mod sameness;
mod secret;
mod short_term;
mod standing_by;
mod sweeps;
mod trace;
mod trimmed;

/// Draws the faults of a test, from the seed of the property tests.
fn seeded_random() -> fastrand::Rng {
    let seed = std::env::var("PROPTEST_RNG_SEED").expect(".cargo/config.toml gives a seed");
    fastrand::Rng::with_seed(seed.parse().unwrap())
}
