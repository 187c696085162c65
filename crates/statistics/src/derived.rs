//! The signals that are not recorded but follow from others: `LFP`, and `NAME.BOLD` for any signal `NAME`.
//!
//! Each depends on the past of its source. So it is worked out over all that was recorded, and a span only selects its bins.

use std::ops::Range;

use ranvier_model::{Step, TimeGrid};
use ranvier_store::{LogSummary, Store, StoreError};

use crate::{BalloonModel, LfpProxy, SignalSeries};

const LFP: &str = "LFP";
const CURRENTS: [&str; 2] = ["lfp_ex", "lfp_in"];
const BOLD: &str = ".BOLD";

/// One signal of some populations, with its values. There is at least one, and all have the same bins. The inner error
/// tells a user why that cannot be had.
pub type SignalTable = Result<Result<Vec<SignalSeries>, String>, StoreError>;

/// Which part of a run's signals is wanted.
pub struct SignalQuery<'a> {
    /// It holds the run.
    pub store: &'a Store,
    /// That of the run.
    pub log: &'a LogSummary,
    /// The bins that lie wholly in the steps `(start, end]`.
    pub span: Range<Step>,
    /// The run is taken to end with this step, if it goes further.
    pub last_step: Step,
    /// Groups of populations, of each of which one must have the signal. Without any, all that have it.
    pub chosen: &'a [Vec<usize>],
}

impl SignalQuery<'_> {
    /// The signal with this `name`.
    pub async fn table(&self, name: &str) -> SignalTable {
        Ok(self.covering(name, false).await?.and_then(|all| self.selected(all)))
    }

    /// The LFP by any `proxy`.
    pub async fn lfp(&self, proxy: LfpProxy) -> SignalTable {
        Ok(self.whole_lfp(proxy).await?.and_then(|all| self.selected(all)))
    }

    /// The signal over the span at least, and over its whole stretch if that `is_needed`.
    async fn covering(&self, name: &str, is_needed: bool) -> SignalTable {
        let may_follow = name == LFP || name.ends_with(BOLD);
        let all = async || SignalSeries::list(self.store, self.log, self.span.clone(), |_| true).await;
        if !may_follow || all().await?.iter().any(|series| series.signal.name == name) {
            return self.recorded(name, if is_needed { 0..self.last_step } else { self.span.clone() }).await;
        }
        let Some(source) = name.strip_suffix(BOLD) else { return self.whole_lfp(LfpProxy::default()).await };
        let header = self.log.header();
        let bold = |series: &SignalSeries| {
            let population = &header.populations[series.population].name;
            series.bold(header.time_grid()).map_err(|why| format!("{population:?} has no {name}: {why}"))
        };
        Ok(Box::pin(self.covering(source, true))
            .await?
            .and_then(|sources| sources.iter().map(bold).collect()))
    }

    async fn whole_lfp(&self, proxy: LfpProxy) -> SignalTable {
        let current = async |nth: usize| self.recorded(CURRENTS[nth], 0..self.last_step).await;
        let [excitatory, inhibitory] = [current(0).await?, current(1).await?];
        Ok(excitatory.and_then(|excitatory| {
            let (inhibitory, grid) = (inhibitory?, self.log.header().time_grid());
            excitatory.iter().map(|series| series.lfp(&inhibitory, proxy, grid)).collect()
        }))
    }

    fn selected(&self, mut all: Vec<SignalSeries>) -> Result<Vec<SignalSeries>, String> {
        all.iter_mut().for_each(|series| series.cut_to(&self.span));
        let form = |it: &SignalSeries| (it.signal.bin_steps, it.signal.unit.clone());
        let in_other_form = all.iter().find(|series| form(series) != form(&all[0]));
        let at_other_times = all.iter().find(|series| series.steps != all[0].steps);
        let Some(other) = in_other_form.or(at_other_times) else { return Ok(all) };
        let [ours, theirs] = [&all[0], other].map(|it| &self.log.header().populations[it.population].name);
        let name = &other.signal.name;
        if in_other_form.is_some() {
            return Err(format!(
                "{ours:?} and {theirs:?} have {name:?} in other bins or units; read them apart"
            ));
        }
        let grid = self.log.header().time_grid();
        let [our_times, their_times] = [&all[0], other]
            .map(|it| format!("from {} to {} ms", grid.ms(it.steps.start), grid.ms(it.steps.end)));
        Err(format!(
            "{ours:?} has {name:?} {our_times}, and {theirs:?} {their_times}; \
             read a time in which both have it, or read them apart"
        ))
    }
}

impl SignalSeries {
    /// Gives `all` these of a [list](Self::list) their values in a `span`. Returns what follows from them there: the LFP of
    /// each pair of currents, and the BOLD signal of each rate or count of spikes. One that cannot be had with the default
    /// parameters, or that has no bins, is left out.
    pub async fn read_with_derived(
        store: &Store,
        log: &LogSummary,
        all: &mut [Self],
        span: &Range<Step>,
    ) -> Result<Vec<Self>, StoreError> {
        let is_source = |it: &Self| it.signal.sampled.is_none() || CURRENTS.contains(&&*it.signal.name);
        all.iter_mut().filter(|series| !is_source(series)).for_each(|series| series.cut_to(span));
        Self::read(store, log, all).await?;
        let grid = log.header().time_grid();
        let currents = all.iter().filter(|series| series.signal.name == CURRENTS[0]);
        let spikes = all.iter().filter(|series| series.signal.sampled.is_none());
        let derived =
            currents.map(|it| it.lfp(all, LfpProxy::default(), grid)).chain(spikes.map(|it| it.bold(grid)));
        let mut derived = Vec::from_iter(derived.flatten());
        all.iter_mut().chain(&mut derived).for_each(|series| series.cut_to(span));
        derived.retain(|series| !series.values.is_empty());
        Ok(derived)
    }

    /// Whether [`Self::read_with_derived`] needs both of two neighbours in a [list](Self::list), or they have the same name.
    pub fn belongs_with(&self, other: &Self) -> bool {
        let names = [&*self.signal.name, &*other.signal.name];
        names[0] == names[1] || names.iter().all(|name| (CURRENTS[0]..=CURRENTS[1]).contains(name))
    }

    /// The name of the signal that a derived one follows from.
    pub fn source_name(&self) -> &str {
        self.signal.name.strip_suffix(BOLD).unwrap_or(CURRENTS[0])
    }

    /// From an excitatory current, whose inhibitory one is among the `others`.
    fn lfp(&self, others: &[Self], proxy: LfpProxy, grid: TimeGrid) -> Result<Self, String> {
        let bin_steps = self.signal.bin_steps;
        let is_partner = |it: &&Self| {
            let overlaps = it.steps.start.max(self.steps.start) < it.steps.end.min(self.steps.end);
            (&*it.signal.name, it.population, it.signal.bin_steps)
                == (CURRENTS[1], self.population, bin_steps)
                && (overlaps || it.steps == self.steps)
        };
        let partner = others.iter().rfind(is_partner);
        let partner =
            partner.ok_or("lfp_ex and lfp_in differ in their populations or bins; record both alike")?;
        let (mut excitatory, mut inhibitory) = (self.clone(), partner.clone());
        excitatory.cut_to(&partner.steps);
        inhibitory.cut_to(&self.steps);
        let values = proxy.of(&excitatory.values, &inhibitory.values, grid.ms(bin_steps))?;
        let end = excitatory.steps.end;
        let steps = end - values.len() as Step * bin_steps..end;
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
