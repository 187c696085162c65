//! `ranvier plan`

use std::ffi::OsString;
use std::sync::Arc;

use anyhow::Result;
use ranvier_plan::ExchangeMode;
use ranvier_run::{DryRun, Forecast, Interconnect, KeepRequest, RunEstimate};
use ranvier_store::Store;

use crate::args::PlanArgs;
use crate::exit::Exit;
use crate::output::{count, machines_in_use, peak_memory, print_json, print_table, size};
use crate::progress::Stages;

pub async fn plan(args: PlanArgs, command: Vec<OsString>) -> Result<Exit> {
    let stages = Stages::beginning_with("reading the model");
    let source = args.model.load().await?;
    let (mut network, _downloads) = source.network().await?;
    if args.sets_weights {
        network.suppose_lists_are_set();
    }
    let seed = args.model.seed(&source);
    let keep = KeepRequest::from(args.keep).schedule(&network)?;
    let interconnect = match &args.delays_from {
        Some(store) => Some(Interconnect::of_run(&Store::open(store)?).await?),
        None => args.round_trip.map(Interconnect::with_round_trip),
    };
    stages.begin("placing the neurons");
    let estimate = RunEstimate::new(
        Arc::new(network),
        &args.layout.into(),
        args.duration,
        args.window,
        interconnect.as_ref(),
    )?
    .keeping(&keep)
    .saving_to(args.out.is_some_and(|out| out.starts_with("s3:/")), args.store_rate);
    if let Some(rank) = args.dry_run {
        stages.begin("building the rank");
        let dry_run = estimate.dry_run(&command, seed, rank)?;
        drop(stages);
        if args.json { print_json(&dry_run)? } else { print_table(dry_run_table(dry_run))? }
    } else {
        stages.begin("forecasting the run");
        let forecast = estimate.forecast()?;
        drop(stages);
        if args.json { print_json(&forecast)? } else { print_table(forecast_table(forecast))? }
    }
    Ok(Exit::Done)
}

fn forecast_table(forecast: Forecast) -> impl Iterator<Item = (&'static str, String)> {
    let Forecast { ranks, working_ranks, threads, choices, groups, messages_per_step, largest_rank, .. } =
        forecast;
    let (neurons, synapses) = (count(forecast.neurons), count(forecast.synapses));
    let (mean, largest) = (size(forecast.mean_memory_per_rank_mib), size(forecast.memory_per_rank_mib));
    let exchange = match choices.exchange {
        ExchangeMode::Group => format!("group ({})", choices.pattern),
        other => other.to_string(),
    };
    let mut storage = format!("{} ({:.0}% in memory)", forecast.synapse_mode, 100.0 * forecast.stored_share);
    if forecast.always_stored_share > 0.0 {
        storage += "; plastic ones, lists, and what a fixed in-degree draws in place of multapses, are always stored";
    }
    let mut memory = format!("{mean} a rank; {largest} in the largest, rank {largest_rank}");
    if forecast.likely_memory_per_rank_mib < 0.9 * forecast.memory_per_rank_mib {
        memory += &format!(
            ", or {} if it saves only at its end, as is likely",
            size(forecast.likely_memory_per_rank_mib)
        );
    }
    let mut exchange = format!("{exchange}, {messages_per_step:.1} messages a step");
    if forecast.value_bytes_per_step > 0.0 {
        let values = size(forecast.value_bytes_per_step / f64::from(1 << 20));
        exchange += &format!(", with about {values} of the variables of coupled neurons");
    }
    let rows = [
        ("network", format!("{neurons} neurons, {synapses} synapses, about {:.1} Hz", forecast.mean_rate_hz)),
        (
            "ranks",
            format!(
                "{ranks} x {threads} threads, {working_ranks} with neurons; placement {}",
                choices.placement
            ),
        ),
        ("synapses", storage),
        ("memory", memory),
        (
            "window",
            format!(
                "{} ms between commits, or roughly {:.1} s on the clock; {} in all",
                forecast.window_ms, forecast.window_s, forecast.commits
            ),
        ),
        (
            "state",
            format!(
                "{} saved with each window, in roughly {:.1} s",
                size(forecast.state_mib),
                forecast.saving_s
            ),
        ),
        ("recovery", format!("roughly {:.1} s for a lost machine", forecast.recovery_s)),
        ("groups", groups.to_string()),
        ("exchange", exchange),
        (
            "time",
            format!(
                "roughly {:.2} s a biological second, and {:.1} s in all",
                forecast.wall_s_per_bio_s, forecast.run_s
            ),
        ),
    ];
    let machines = (forecast.machines > 1)
        .then(|| ("machines", machines_in_use(forecast.working_machines, forecast.machines)));
    let kept = (forecast.kept_states > 0).then(|| {
        ("kept states", format!("{}, of {} together", forecast.kept_states, size(forecast.kept_states_mib)))
    });
    rows.into_iter().chain(kept).chain(machines).chain(forecast.lack.map(|lack| ("but", lack)))
}

fn dry_run_table(dry_run: DryRun) -> [(&'static str, String); 5] {
    let DryRun { rank, neurons, synapses, stored_synapses, peers, build_s, peak_rss_mib, running_mib } =
        dry_run;
    [
        ("rank", format!("{rank}, with {} neurons and {peers} peers", count(neurons as u64))),
        ("synapses", format!("{}, of which {} stored", count(synapses), count(stored_synapses))),
        ("build", format!("{build_s:.2} s")),
        ("memory", format!("{} at the peak", peak_memory(peak_rss_mib))),
        (
            "left out",
            format!(
                "spikes and input on their way, what is recorded, and the state's copy for a save; with those, expect up to {}",
                size(running_mib)
            ),
        ),
    ]
}
