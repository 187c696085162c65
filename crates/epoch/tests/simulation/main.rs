//! The real protocol, store, plans and exchange, on a simulated clock, disk and network.
//!
//! A seed decides everything. To replay one with its trace:
//! `SEED=123 cargo test -p ranvier-epoch --test simulation seeded -- --nocapture`.
//! `SCHEDULES=1000000` runs more of them.

mod auditor;
mod coupled;
mod datagrams;
mod delays;
mod detection;
mod forks;
mod full_stores;
mod idle_heirs;
mod keeping_work;
mod kept_states;
mod laggards;
mod large_parts;
mod large_runs;
mod launching;
mod local_ranks;
mod lopsided;
mod losses_in_a_row;
mod machines;
mod medium;
mod neurons;
mod other_launches;
mod own_bugs;
mod pace;
mod partitions;
mod presence;
mod rank;
mod rate_limit;
mod recovery;
mod replacement;
mod schedule;
mod seeded;
mod slow_stops;
mod standalone;
mod steering;
mod stops;
mod stops_with_losses;
mod stopwatch;
mod upkeep;
mod windows;
mod world;
