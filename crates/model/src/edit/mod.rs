//! Ways to make one model from another.

mod layout;
mod scale;
mod set;
