//! What the operating system says of this machine and this process.

pub mod address;
mod allocator;
pub mod awake;
mod identity;
pub mod knock;
pub mod load;
pub mod other_programs;
mod program;
mod scheduling;
mod system;
mod threads;

pub use allocator::*;
pub use identity::*;
pub use program::*;
pub use scheduling::*;
pub use system::*;
pub use threads::*;
