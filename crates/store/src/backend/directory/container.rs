//! A container without root knows only its own user.

use std::fs;
use std::sync::LazyLock;

/// The id that a container without root shows for root and for all other users alike. `None` outside such a container.
pub static ANYBODY: LazyLock<Option<u32>> = LazyLock::new(|| {
    let known = fs::read_to_string("/proc/self/uid_map").ok()?;
    let id = fs::read_to_string("/proc/sys/kernel/overflowuid").ok()?.trim().parse().ok();
    id.filter(|_| !known.contains(&u32::MAX.to_string()))
});
