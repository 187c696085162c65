//! `ranvier remove`

use anyhow::Result;
use ranvier_run::{SilentMachines, remove_runs};
use ranvier_store::Store;

use crate::args::RemoveArgs;
use crate::exit::Exit;
use crate::output::note;

pub async fn remove(RemoveArgs { store, retired, force }: RemoveArgs) -> Result<Exit> {
    let store = Store::open(&store)?;
    if retired {
        match store.remove_retired_runs().await? {
            0 => note(format_args!("there is no retired run in {store}")),
            1 => note(format_args!("removed the retired run in {store}")),
            count => note(format_args!("removed the {count} retired runs in {store}")),
        }
        return Ok(Exit::Done);
    }
    let others = match store.runs().await.map_or(0, |runs| runs.retired.len()) {
        0 => String::new(),
        count => format!(", and {count} retired"),
    };
    let silent = if force { SilentMachines::HaveEnded } else { SilentMachines::MayReturn };
    if remove_runs(&store, None, silent).await? {
        note(format_args!("removed the run in {store}{others}"));
    } else {
        note(format_args!("there is no run in {store}, so nothing was removed"));
    }
    Ok(Exit::Done)
}
