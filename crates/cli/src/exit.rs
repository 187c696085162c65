//! The exit codes of the command. Scripts rely on them.

/// How the command ended.
#[derive(Clone, Copy, PartialEq)]
pub enum Exit {
    Done = 0,
    Failed = 1,
    /// As for a command line that cannot be parsed.
    Usage = 2,
    /// `EX_TEMPFAIL`: the run was told to stop, and should be launched again.
    Unfinished = 75,
    /// The code that a shell reports for a process that SIGINT has ended.
    Interrupted = 130,
}
