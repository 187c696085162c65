//! What plans promise, seen from outside.

mod any_machines;
mod balancing;
mod choices;
mod coupling;
mod crowding;
mod delays;
mod estimates;
mod fixtures;
mod laggards;
mod lasting;
mod memory;
mod routing;
mod world;
