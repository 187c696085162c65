//! Where neurons lie, and what follows from the distances between them. Nothing here knows of synapses or model files.
//!
//! [`Positions`] are a tree of [`Cell`]s, each a range of neurons within a box, so that any neighbourhood is found
//! without looking at the rest. A [`Profile`] is a mask and a probability, with bounds on it at each distance.
//!
//! ```text
//! partners    how many partners a profile finds among some positions
//! profile     a mask and a probability          domain    bounds on formulas, and their faults
//! positions, cell, mask, offsets
//! geometry
//! ```

mod cell;
mod domain;
mod geometry;
mod mask;
mod offsets;
mod partners;
mod positions;
mod profile;

pub use cell::{Cell, curve_order};
pub use domain::{BINS, Fault, VARIABLES};
pub use geometry::{Bounds, Metric, Point};
pub use mask::{Mask, Shape};
pub use offsets::Offsets;
pub use partners::{Chosen, PartnerSample, Partners, neighbourhood};
pub use positions::{Arrangement, Positions};
pub use profile::{NEGLIGIBLE, Profile};
pub use ranvier_equations::{Formula, Interval};
