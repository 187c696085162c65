//! Finds out whether other programs are using this process's cores.
//!
//! The kernel shares a core evenly between cgroups, and between sessions, whatever the classes of their threads. So the
//! [spinners](super::awake) would take up to half of it from another user. See `journal/cores-that-stay-awake.md`.

use std::fs;
use std::time::{Duration, Instant};

use procfs::process::Process;

/// The kernel counts in hundredths of a second, so a judgement needs about this long.
const INTERVAL: Duration = Duration::from_millis(250);
/// Other programs are busy if they have used this share of the cores. With less they outweigh the spinners on the few cores that
/// they use, and a tunnel or a file system's client that works for the run stays below it.
const BUSY_SHARE: f64 = 0.25;

/// Watches all programs but this one and its parent, which is the machine's own process.
pub struct OtherPrograms {
    cores: Vec<usize>,
    /// The last look at the kernel's counts.
    last: (Instant, Ticks),
    are_busy: bool,
}

/// Processor time so far, in the kernel's ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    /// All that the cores have had, which is without what a virtual machine's host has withheld.
    all: f64,
    /// What programs have used of that.
    used: f64,
    /// What this process and its parent have used.
    own: f64,
}

impl OtherPrograms {
    /// They count as idle until the first interval has passed.
    pub fn on(cores: Vec<usize>) -> Self {
        Self { last: (Instant::now(), Ticks::read(&cores)), cores, are_busy: false }
    }

    /// Whether they were in the last interval that has ended by `now`. Most calls read nothing.
    pub fn are_busy(&mut self, now: Instant) -> bool {
        if now >= self.last.0 + INTERVAL {
            let ticks = Ticks::read(&self.cores);
            (self.are_busy, self.last) = (ticks.were_others_busy_since(self.last.1), (now, ticks));
        }
        self.are_busy
    }
}

impl Ticks {
    fn read(cores: &[usize]) -> Self {
        let own = Process::myself().and_then(|it| it.stat()).ok();
        let parent = own.as_ref().and_then(|own| Process::new(own.ppid).and_then(|it| it.stat()).ok());
        let own = own.iter().chain(&parent).map(|it| (it.utime + it.stime) as f64).sum();
        Self { own, ..Self::of_cores(&fs::read_to_string("/proc/stat").unwrap_or_default(), cores) }
    }

    /// From the text of `/proc/stat`. The `cores` are ascending.
    fn of_cores(stat: &str, cores: &[usize]) -> Self {
        let mut sum = Self::default();
        for line in stat.lines().filter_map(|line| line.strip_prefix("cpu")).filter(|it| !it.starts_with(' '))
        {
            let numbers = Vec::from_iter(line.split_whitespace().map_while(|it| it.parse::<f64>().ok()));
            if let [core, user, nice, system, idle, disk, hard, soft, ..] = numbers[..]
                && cores.binary_search(&(core as usize)).is_ok()
            {
                sum.used += user + nice + system;
                sum.all += user + nice + system + idle + disk + hard + soft;
            }
        }
        sum
    }

    fn were_others_busy_since(self, before: Self) -> bool {
        (self.used - before.used) - (self.own - before.own) > BUSY_SHARE * (self.all - before.all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After so much more `user` time on the cores 1 and 2, of which this process has had its `own` part.
    fn ticks(user: u32, own: u32) -> Ticks {
        let core = |number| format!("cpu{number} {} 10 20 300 4 5 6 {} 0 0\n", 100 + user / 2, 9 * user);
        let stat = format!("cpu  1 2 3 4 5 6 7 8 0 0\ncpu0 {} 0 0 0 0 0 0 0 0 0\n", 9 * user);
        Ticks { own: own.into(), ..Ticks::of_cores(&(stat + &core(1) + &core(2) + "intr 1 2\n"), &[1, 2]) }
    }

    #[test]
    fn others_are_busy_if_they_take_over_a_quarter_of_what_the_own_cores_have_had() {
        assert_eq!(ticks(0, 0), Ticks { all: 890.0, used: 260.0, own: 0.0 });
        assert!(ticks(100, 74).were_others_busy_since(ticks(0, 0)));
        assert!(!ticks(100, 76).were_others_busy_since(ticks(0, 0)));
        assert!(!Ticks::default().were_others_busy_since(Ticks::default()));
    }
}
