//! The signals that are not recorded but follow from others: `LFP`, and `NAME.BOLD` for any signal `NAME`.

use std::ops::Range;

use ranvier_model::{Step, TimeGrid};
use ranvier_store::{LogSummary, Store, StoreError};

use crate::{BalloonModel, LfpProxy, SignalSeries};

const LFP: &str = "LFP";
const CURRENTS: [&str; 2] = ["lfp_ex", "lfp_in"];
const BOLD: &str = ".BOLD";

impl SignalSeries {
    /// The signal with this `name` with its values, of the `chosen` groups of populations, or else of all. There is at
    /// least one in each group, and all have the same bins. The inner error tells a user why that cannot be had.
    pub async fn table(
        store: &Store,
        log: &LogSummary,
        span: Range<Step>,
        name: &str,
        chosen: &[Vec<usize>],
    ) -> Result<Result<Vec<Self>, String>, StoreError> {
        let recorded = async |name| Self::recorded_table(store, log, span.clone(), name, chosen).await;
        let may_follow = name == LFP || name.ends_with(BOLD);
        let is_named = |series: &Self| series.signal.name == name;
        if !may_follow || Self::list(store, log, span.clone(), |_| true).await?.iter().any(is_named) {
            return recorded(name).await;
        }
        let header = log.header();
        if let Some(source) = name.strip_suffix(BOLD) {
            let bold = |series: &Self| {
                let population = &header.populations[series.population].name;
                series.bold(header.time_grid()).map_err(|why| format!("{population:?} has no {name}: {why}"))
            };
            let sources = Box::pin(Self::table(store, log, span.clone(), source, chosen)).await?;
            return Ok(sources.and_then(|sources| sources.iter().map(bold).collect()));
        }
        let [excitatory, inhibitory] = [recorded(CURRENTS[0]).await?, recorded(CURRENTS[1]).await?];
        Ok(excitatory.and_then(|excitatory| {
            let inhibitory = inhibitory?;
            excitatory.iter().map(|series| series.lfp(&inhibitory, header.time_grid())).collect()
        }))
    }

    /// What follows from `all` these, which have been read: the LFP of each pair of currents, and the BOLD signal of each
    /// rate or count of spikes. One that [cannot be had](Self::table), or that has no bins, is left out.
    pub fn derived_from(all: &[Self], grid: TimeGrid) -> Vec<Self> {
        let currents = all.iter().filter(|series| series.signal.name == CURRENTS[0]);
        let spikes = all.iter().filter(|series| series.signal.sampled.is_none());
        let derived = currents.map(|it| it.lfp(all, grid)).chain(spikes.map(|it| it.bold(grid)));
        derived.flatten().filter(|series| !series.values.is_empty()).collect()
    }

    /// Whether [`Self::derived_from`] needs both of two neighbours in a [list](Self::list), or they have the same name.
    pub fn belongs_with(&self, other: &Self) -> bool {
        let names = [&*self.signal.name, &*other.signal.name];
        names[0] == names[1] || names.iter().all(|name| (CURRENTS[0]..=CURRENTS[1]).contains(name))
    }

    /// The name of the signal that a derived one follows from.
    pub fn source_name(&self) -> &str {
        self.signal.name.strip_suffix(BOLD).unwrap_or(CURRENTS[0])
    }

    /// From an excitatory current, whose inhibitory one is among the `others`.
    fn lfp(&self, others: &[Self], grid: TimeGrid) -> Result<Self, String> {
        let form = |series: &Self| (series.population, series.steps.clone(), series.signal.bin_steps);
        let inhibitory = others.iter().find(|it| it.signal.name == CURRENTS[1] && form(it) == form(self));
        let inhibitory =
            inhibitory.ok_or("lfp_ex and lfp_in differ in their populations or bins; record both alike")?;
        let bin_steps = self.signal.bin_steps;
        let values = LfpProxy::default().of(&self.values, &inhibitory.values, grid.ms(bin_steps))?;
        let steps = self.steps.end - values.len() as Step * bin_steps..self.steps.end;
        Ok(Self { steps, values, ..self.renamed(LFP.into(), "pA", bin_steps) })
    }

    fn bold(&self, grid: TimeGrid) -> Result<Self, String> {
        let bin_ms = grid.ms(self.signal.bin_steps);
        let values = BalloonModel::default().of(&self.values, bin_ms)?;
        let bin_steps = self.signal.bin_steps * BalloonModel::joined_bins(bin_ms) as Step;
        let steps = self.steps.start..self.steps.start + values.len() as Step * bin_steps;
        Ok(Self { steps, values, ..self.renamed(format!("{}{BOLD}", self.signal.name), "%", bin_steps) })
    }
}
