//! The commit log: its records, the history that they fold into, and how they are read and appended.

mod access;
mod glance;
mod history;
mod lineage;
mod loss;
mod record;

pub use access::Appended;
pub use glance::Glance;
pub use history::{History, Violation};
pub use lineage::ParentMatch;
pub use record::*;

#[cfg(test)]
mod tests;
