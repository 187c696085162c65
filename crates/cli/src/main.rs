//! The `ranvier` binary.

use std::process::ExitCode;

fn main() -> ExitCode {
    ranvier_cli::main(std::env::args_os()).into()
}
