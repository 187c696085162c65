//! `ranvier status`

use anyhow::Result;
use bytesize::ByteSize;
use ranvier_catalog::RETIRED;
use ranvier_run::{Error, MachineStatus, RetiredReport, StatusReport, retired_runs};
use ranvier_store::{LaunchRecord, Provenance, Store, StoreError};

use crate::output::{date, loading_text, machines_in_use, print_json, print_table, results_table, too_few};
use crate::{Exit, args};

const MOST_RETIRED_SHOWN: usize = 20;

pub async fn status(args: args::StatusArgs) -> Result<Exit> {
    let store = Store::open(&args.store)?;
    let status = match StatusReport::of(&store).await {
        Err(Error::Store(StoreError::OnlyRetiredRuns(_))) => {
            return show_only_retired(&retired_runs(&store).await?, args.json);
        }
        status => status?,
    };
    if args.json {
        print_json(&status)?
    } else {
        print_table(table(&status))?
    }
    Ok(Exit::Done)
}

/// For a store whose runs are all retired.
fn show_only_retired(retired: &[RetiredReport], as_json: bool) -> Result<Exit> {
    if as_json {
        print_json(&serde_json::json!({ "state": RETIRED, "retired": retired }))?
    } else {
        let state =
            ("state", "there is no current run; `ranvier restore` brings back a retired one".to_owned());
        print_table([vec![state], retired_table(retired)].concat())?
    }
    Ok(Exit::Done)
}

fn table(status: &StatusReport) -> Vec<(&'static str, String)> {
    let is_certain = status.unheard_machines.is_empty();
    let state = if is_certain { status.state } else { "stopped, or cut off" };
    let loading = status.loaded_share.map(loading_text);
    let state = loading.as_deref().unwrap_or(state);
    let state = match (&status.waiting, status.until_ms) {
        (Some(why), _) => format!("waiting {why}"),
        (None, Some(until_ms)) if state != "finished" && !status.lacks_a_launch => {
            format!("{state}, on the way to {until_ms} ms")
        }
        _ => state.to_owned(),
    };
    let mut rows = vec![("state", state)];
    rows.extend(status.earlier_until_ms.map(|ms| ("WARNING", ranvier_epoch::earlier_end_text(ms))));
    rows.extend(status.lacks_a_launch.then(|| ("WARNING", ranvier_epoch::LACKS_A_LAUNCH.to_owned())));
    rows.extend(status.unheard_machines.iter().map(|machine| ("not signed off", machine.clone())));
    if let Some((few, why)) =
        too_few(status.machines_used, status.machines_wanted).zip(status.epoch_reason.as_ref())
    {
        let is_live = matches!(status.state, "running" | "waiting");
        rows.push(("WARNING", format!("the run {} {few} ({why})", if is_live { "is" } else { "ended" })));
    }
    let straggler = status.waiting_for_rank.zip(status.waiting_for_machine.as_ref());
    rows.extend(straggler.map(|(rank, machine)| ("held up by", format!("rank {rank} on {machine}"))));
    rows.extend(results_table(&status.results));
    rows.push(("epochs", status.results.epochs.to_string()));
    rows.extend(describe_kept_states(status).map(|text| ("kept states", text)));
    if status.working_machines < status.machines_used {
        rows.push(("machines", machines_in_use(status.working_machines, status.machines_used)));
    }
    if status.machines.iter().any(|machine| machine.silence_s.is_some()) {
        rows.extend(status.machines.iter().map(|machine| ("machine", describe(machine))));
    }
    rows.extend(provenance_table(&status.provenance));
    rows.extend(retired_table(&status.retired));
    rows
}

fn retired_table(retired: &[RetiredReport]) -> Vec<(&'static str, String)> {
    let (latest, older) = retired.split_at(retired.len().min(MOST_RETIRED_SHOWN));
    let mut rows = Vec::from_iter(latest.iter().map(|run| ("retired", describe_retired(run))));
    if !older.is_empty() {
        let size = ByteSize(older.iter().map(|run| run.bytes).sum());
        rows.push(("retired", format!("{} more, of {size} together; --json lists all", older.len())));
    }
    rows
}

fn describe_kept_states(status: &StatusReport) -> Option<String> {
    let times = match &status.kept_states_ms[..] {
        [] => return None,
        [first, second, _, _, _, .., last] => format!("{first}, {second}, ..., {last}"),
        few => Vec::from_iter(few.iter().map(f64::to_string)).join(", "),
    };
    let (count, size) = (status.kept_states_ms.len(), ByteSize(status.kept_states_bytes));
    Some(format!("{count}, of {size} together, at {times} ms"))
}

fn describe_retired(run: &RetiredReport) -> String {
    let content = run.model.as_ref().zip(run.seed).zip(run.committed_ms);
    let facts =
        [
            Some(format!("{}{}", ByteSize(run.bytes), if run.whole { "" } else { " (may lack results)" })),
            Some(content.map_or("damaged".into(), |((model, seed), ms)| {
                format!("{ms} ms of {model} with seed {seed}")
            })),
            run.launched_unix_ms.map(date),
            run.note.as_ref().and_then(|note| note.lines().next()).map(|line| format!("\"{line}\"")),
        ];
    format!("{}: {}", run.run, facts.into_iter().flatten().collect::<Vec<_>>().join(", "))
}

/// The first launch in full, and the last in short.
fn provenance_table(Provenance { launches, note, .. }: &Provenance) -> Vec<(&'static str, String)> {
    let who = |launch: &LaunchRecord| format!("{} on {}, {}", launch.user, launch.host, date(launch.unix_ms));
    let mut rows = Vec::new();
    if let Some((first, later)) = launches.split_first() {
        rows.extend([
            ("made by", who(first)),
            ("command", first.command.clone()),
            ("in", first.directory.clone()),
        ]);
        let changes = |modified| match modified {
            Some(true) => ", with changes that were not committed",
            Some(false) => "",
            None => ", with which the files could not be compared",
        };
        rows.extend(
            first.git.as_ref().map(|git| ("git", format!("{}{}", git.commit, changes(git.modified)))),
        );
        rows.extend(later.last().map(|last| ("resumed by", who(last))));
    }
    rows.extend(note.clone().map(|note| ("note", note)));
    rows
}

fn describe(
    &MachineStatus { ref host, pid, first_rank, ranks, leads, silence_s, simulated_ms }: &MachineStatus,
) -> String {
    let role = match ranks {
        0 => "stands by".to_owned(),
        1 => format!("rank {first_rank}"),
        _ => format!("ranks {first_rank} to {}", first_rank as usize + ranks - 1),
    };
    let facts = [
        Some(role),
        leads.then(|| "leads".to_owned()),
        simulated_ms.map(|ms| format!("at {ms} ms")),
        Some(silence_s.map_or("gone".to_owned(), |silence_s| format!("heard {silence_s:.1} s ago"))),
    ];
    format!("{host} (pid {pid}): {}", facts.into_iter().flatten().collect::<Vec<_>>().join(", "))
}
