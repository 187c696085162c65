//! Tells the kernel which of a rank's threads are in a hurry. See `journal/many-small-processes.md`.

use std::io;
use std::time::Duration;

use nix::errno::Errno;
use nix::libc;

/// The shortest time slice that the kernel gives.
const SHORTEST_SLICE: Duration = Duration::from_micros(100);

/// How soon a thread that wakes gets a core on which another runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// It waits until the other sleeps, or has used up its time slice.
    Batch,
    /// It asks for short time slices, and from Linux 6.12 on it then goes first. Its share of the core is the usual one.
    Prompt,
}

/// Sets the `urgency` of the calling thread, and of those that it starts later. Its nice value stays, and so does a lower or a
/// real-time class that the user has chosen.
pub fn set_urgency(urgency: Urgency) -> io::Result<()> {
    let mut attributes = attributes()?;
    if !matches!(attributes.sched_policy.cast_signed(), libc::SCHED_OTHER | libc::SCHED_BATCH) {
        return Ok(());
    }
    let (policy, slice) = match urgency {
        Urgency::Batch => (libc::SCHED_BATCH, Duration::ZERO),
        Urgency::Prompt => (libc::SCHED_OTHER, SHORTEST_SLICE),
    };
    attributes.sched_policy = policy.cast_unsigned();
    // Zero asks for the usual slice.
    attributes.sched_runtime = slice.as_nanos() as u64;
    #[expect(unsafe_code, reason = "neither the standard library nor nix sets a thread's scheduling class")]
    // SAFETY: the call only reads the attributes, whose size the kernel has written into them.
    let code = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    Ok(Errno::result(code).map(drop)?)
}

/// Those of the calling thread.
#[expect(unsafe_code, reason = "neither the standard library nor nix reads a thread's scheduling class")]
fn attributes() -> io::Result<libc::sched_attr> {
    // SAFETY: all its fields are integers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    // SAFETY: the call writes no more than the size that it is given.
    let code = unsafe {
        libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of_val(&attributes), 0)
    };
    Errno::result(code)?;
    Ok(attributes)
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_thread_changes_its_class_and_keeps_its_nice_value() {
        let test = || {
            let nice = attributes().unwrap().sched_nice;
            for (urgency, policy) in
                [(Urgency::Batch, libc::SCHED_BATCH), (Urgency::Prompt, libc::SCHED_OTHER)]
            {
                set_urgency(urgency).unwrap();
                let now = attributes().unwrap();
                assert_eq!((now.sched_policy.cast_signed(), now.sched_nice), (policy, nice), "{urgency:?}");
            }
        };
        thread::spawn(test).join().unwrap();
    }
}
