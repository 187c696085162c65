//! What the operating system says of this machine and this process.

pub mod address;
mod identity;
mod system;
mod threads;

pub use identity::*;
pub use system::*;
pub use threads::*;
