//! `ranvier remove`

use std::time::Instant;

use anyhow::Result;
use ranvier_run::{SilentMachines, check_is_meant, remove_runs};
use ranvier_store::{Scope, Store};

use crate::args::RemoveArgs;
use crate::exit::Exit;
use crate::output::note;

pub async fn remove(RemoveArgs { store, retired, force }: RemoveArgs, given: Instant) -> Result<Exit> {
    let store = Store::open(&store)?.pinned().await?;
    let scope = if retired { Scope::Retired } else { Scope::All };
    let removal =
        if force { store.plan_forced_removal(scope).await? } else { store.plan_removal(scope).await? };
    let removal = removal.unless_used(&store).await?;
    check_is_meant(&store.past_bad_sectors(), &removal, given).await?;
    let silent = if force { SilentMachines::HaveEnded } else { SilentMachines::MayReturn };
    let had_any = remove_runs(&store, &removal, silent, given).await?;
    match (retired, removal.runs.iter().filter(|&&run| Some(run) != removal.current()).count()) {
        (true, 0) => note(format_args!("there is no retired run in {store}")),
        (true, 1) => note(format_args!("removed the retired run in {store}")),
        (true, count) => note(format_args!("removed the {count} retired runs in {store}")),
        _ if !had_any => note(format_args!("there is no run in {store}, so nothing was removed")),
        (false, 0) => note(format_args!("removed the run in {store}")),
        (false, count) => note(format_args!("removed the run in {store}, and {count} retired")),
    }
    Ok(Exit::Done)
}
