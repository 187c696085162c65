//! Starting this very program again.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

/// The kernel keeps a program for as long as it runs, whatever becomes of its name.
const OWN_PROGRAM: &str = "/proc/self/exe";

/// Prepares `words`, which are those that have started this process. An upgrade may since have replaced the file that the
/// first one names, or deleted it. Then the program that is running stands in, unless that is only an interpreter.
pub fn own_command(words: &[OsString]) -> io::Result<Command> {
    let (program, arguments) = words.split_first().ok_or(io::ErrorKind::InvalidInput)?;
    // Under valgrind, only opening the link leads to this program. Asking for its metadata describes valgrind's own.
    let [named, running] = [program.as_os_str(), OWN_PROGRAM.as_ref()]
        .map(|path| File::open(path).and_then(|file| file.metadata()).ok().map(|it| (it.dev(), it.ino())));
    // Otherwise the name is better, since `top` shows its last part.
    let is_replaced = arguments.is_empty() && running.is_some() && named != running;
    let mut command = Command::new(if is_replaced { OWN_PROGRAM.as_ref() } else { program.as_os_str() });
    command.arg0(program).args(arguments);
    Ok(command)
}
