//! Ways to make one model from another.

mod scale;
mod set;
