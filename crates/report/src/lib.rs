//! A run on one self-contained HTML page.
//!
//! Each module reduces one aspect of a run to a bounded amount of numbers, however large the run is. The script of the
//! same name in `page/` draws them.

mod bands;
mod budget;
mod epochs;
mod error;
mod labels;
mod model;
mod ranks;
mod raster;
mod rates;
mod signals;
mod space;
mod statistics;
mod summary;
#[cfg(test)]
mod tests;
mod traces;
mod waits;
mod weights;
mod wiring;

use ranvier_epoch::Epoch;
use ranvier_export::Selection;
use ranvier_store::History;
use serde_json::json;

pub use self::error::ReportError;

const SCRIPTS: &[&str] = &[
    include_str!("../page/plot.js"),
    include_str!("../page/summary.js"),
    include_str!("../page/raster.js"),
    include_str!("../page/rates.js"),
    include_str!("../page/space.js"),
    include_str!("../page/statistics.js"),
    include_str!("../page/traces.js"),
    include_str!("../page/weights.js"),
    include_str!("../page/wiring.js"),
    include_str!("../page/model.js"),
    include_str!("../page/ranks.js"),
    include_str!("../page/waits.js"),
    include_str!("../page/epochs.js"),
    include_str!("../page/frame.js"),
];

/// The page. Its raster, rates and traces are those of the selection, and all else is about the whole `history`.
pub async fn page(selection: &Selection, history: &History) -> Result<String, ReportError> {
    let network = selection.network()?;
    let epochs = history.epochs().iter().map(Epoch::of).collect::<Result<Vec<_>, _>>()?;
    let spans = epochs::EpochSpan::all(&epochs, history);
    let provenance = selection.store().provenance(history.run()).await?;
    // A page gets passed around, and a command line may hold a token. So it has only what it shows.
    let launch = provenance.launches.first();
    let launch = launch.map(|it| json!({ "user": it.user, "unix_ms": it.unix_ms, "git": it.git }));
    let report = json!({
        "summary": summary::Overview::of(selection, history, &network),
        "provenance": { "launch": launch, "note": provenance.note },
        "raster": raster::Raster::of(selection).await?,
        "rates": rates::Rates::of(selection).await?,
        "space": space::Space::of(selection, &network).await?,
        "statistics": statistics::StatisticsFigure::of(selection).await?,
        "traces": traces::TraceFigure::all(selection, &network).await?,
        "signals": signals::figures(selection).await?,
        "weights": weights::WeightFigure::all(selection, &network).await?,
        "wiring": wiring::WiringFigure::of(selection, &network).await?,
        "model": model::Description::of(selection.model(), &network),
        "is_one_process": epochs.iter().all(|epoch| epoch.ranks() <= 1),
        "ranks": epochs::EpochSpan::describe_longest(&spans, ranks::Ranks::of),
        "waits": epochs::EpochSpan::describe_longest(&spans, waits::Waits::of),
        "epochs": epochs::Epochs::of(&spans, selection),
    });
    Ok(format!(
        include_str!("../page/page.html"),
        style = include_str!("../page/style.css"),
        // Names come from the model, and must not be able to close the element.
        report = report.to_string().replace('<', "\\u003c"),
        script = SCRIPTS.join("\n"),
    ))
}
