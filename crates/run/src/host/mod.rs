//! What the operating system says of this machine and this process.

pub mod address;
mod allocator;
mod identity;
mod system;
mod threads;

pub use allocator::*;
pub use identity::*;
pub use system::*;
pub use threads::*;
