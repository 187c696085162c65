//! Which start of which job of Slurm this process is a part of.

use std::process::{Command, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;
use std::{env, io, thread};

use ranvier_store::BatchJob;

use crate::host::number_in;

/// For so long Slurm's controller is waited for.
const PATIENCE: Duration = Duration::from_secs(10);

/// The job that this process is a part of.
pub fn this_job() -> Option<BatchJob> {
    static JOB: LazyLock<Option<BatchJob>> = LazyLock::new(|| {
        let id = number_in("SLURM_JOB_ID")?;
        // Slurm does not set the count for a first start, which then has that of the job that submitted it.
        let restarts = number_in("SLURM_RESTART_COUNT").filter(|&count| count > 0 && !is_first_start(id));
        Some(BatchJob { id, restarts: restarts.unwrap_or(0) })
    });
    *JOB
}

/// The same, if it has been requeued.
pub(super) fn requeued_job() -> Option<BatchJob> {
    this_job().filter(|job| job.restarts > 0)
}

/// Whether Slurm's controller says so. It is asked only on one of its nodes.
fn is_first_start(id: u32) -> bool {
    let Some(jobs) = env::var_os("SLURMD_NODENAME").and_then(|_| describe(id)) else { return false };
    // The last task of an array has the number of the whole, so the others come with it.
    let own = jobs.lines().find(|line| line.starts_with(&format!("JobId={id} ")));
    own.and_then(|line| line.split(' ').find_map(|word| word.strip_prefix("Restarts="))) == Some("0")
}

fn describe(id: u32) -> Option<String> {
    let mut command = Command::new("scontrol");
    command.args(["--oneliner", "show", "job", &id.to_string()]);
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().ok()?;
    let (output, (sender, receiver)) = (child.stdout.take()?, mpsc::channel());
    _ = thread::Builder::new().spawn(move || sender.send(io::read_to_string(output)));
    let answer = receiver.recv_timeout(PATIENCE);
    _ = child.kill();
    _ = child.wait();
    answer.ok()?.ok()
}
