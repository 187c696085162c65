//! The command as its users meet it: real processes, sockets and files.

mod faults;
mod lab;
mod reading;
mod refusals;
mod resuming;
mod sameness;
