//! A run on one self-contained HTML page.
//!
//! Each module reduces one aspect of a run to a bounded amount of numbers, however large the run is. The script of the
//! same name in `page/` draws them.

mod bands;
mod budget;
mod course;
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

use ranvier_export::Selection;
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

/// The page. Its raster, rates and traces are those of the selection, and all else is about the whole run.
pub async fn page(selection: &Selection) -> Result<String, ReportError> {
    let network = selection.network()?;
    let course = course::Course::of(selection.store(), selection.log()).await?;
    let provenance = selection.store().provenance(selection.log().run()).await?;
    // A page gets passed around, and a command line may hold a token. So it has only what it shows.
    let launch = provenance.launches.first();
    let launch = launch.map(|it| json!({ "user": it.user, "unix_ms": it.unix_ms, "git": it.git }));
    let report = json!({
        "summary": summary::Overview::of(selection, &course, &network),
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
        "is_one_process": course.is_one_process,
        "ranks": course.describe_longest(|it, is_longest| ranks::Ranks::of(&it.epoch, &it.ranks, is_longest)),
        "waits": course.describe_longest(|it, is_longest| waits::Waits::of(&it.epoch, &it.waits, is_longest)),
        "epochs": course.epochs,
    });
    Ok(format!(
        include_str!("../page/page.html"),
        style = include_str!("../page/style.css"),
        // Names come from the model, and must not be able to close the element.
        report = report.to_string().replace('<', "\\u003c"),
        script = SCRIPTS.join("\n"),
    ))
}
