//! What was recorded of the weights of one projection as time passed.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_engine::BuildError;
use ranvier_model::{Model, Network, Sample, Step, Synapse, SynapseVariable, WeightBins, WeightRecord};
use ranvier_store::{Query, StoreError};

use crate::filter::described;
use crate::making::stretches;
use crate::{WeightReader, WeightsError};

/// Each thread makes about so many synapses at a time, to find the recorded ones among them.
const SYNAPSES_A_BATCH: f64 = 3e6;

/// How many weights lay in each bin, at each time.
pub struct Histograms {
    /// The bins, which are the same at all times.
    pub bins: WeightBins,
    /// By step, and then by bin.
    pub counts: BTreeMap<Step, Vec<u64>>,
}

/// The index of a projection, one of its records, and the number of that record's samples.
type NumberedRecord<'a> = (usize, &'a WeightRecord, usize);

impl WeightReader<'_> {
    /// The histograms of the steps `(start, end]`, for the chosen targets.
    pub async fn histograms(&self, steps: Range<Step>) -> Result<Histograms, WeightsError> {
        let network = self.recording(&steps, true).await?;
        let records = self.records(&network, true)?;
        let bins = records[0].1.histogram.expect("these records are histograms");
        let mut counts = BTreeMap::new();
        for (index, record, number) in records {
            let first = self.network.populations[self.network.projections[index].source].neurons.start;
            if !record.sources.indices().all(|source| self.ends.sources.contains(first + source)) {
                let fix = "choose all of them here, or fewer in the record of a new run";
                return Err(WeightsError::Refused(format!(
                    "a histogram does not tell its sources apart; {fix}"
                )));
            }
            let count = |sample: Sample| {
                let (bin, synapses) = bins.of_sample(sample.value);
                counts.entry(sample.step).or_insert_with(|| vec![0; bins.count as usize])[bin as usize] +=
                    synapses;
            };
            self.read(&network, number, &steps, count).await?;
        }
        Ok(Histograms { bins, counts })
    }

    /// The chosen synapses among those whose weights were recorded, with their initial weights. And for each of the
    /// steps `(start, end]` with a sample, the weight of each.
    pub async fn traces(
        &self,
        steps: Range<Step>,
    ) -> Result<(Vec<Synapse>, BTreeMap<Step, Vec<f64>>), WeightsError> {
        let (mut synapses, mut weights) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let network = self.recording(&steps, false).await?;
        let records = self.records(&network, false)?;
        self.check_has_recorded_targets(&records)?;
        for (index, record, number) in records {
            let recorded = self.recorded_synapses(index, record)?;
            let mut next = recorded.iter().cycle();
            let keep = |sample: Sample| {
                if next.next().is_some_and(|synapse| self.ends.has(synapse)) {
                    weights.entry(sample.step).or_default().push(sample.value);
                }
            };
            self.read(&network, number, &steps, keep).await?;
            synapses.extend(recorded.into_iter().filter(|synapse| self.ends.has(synapse)));
        }
        // A union's records come one source population after the other.
        let mut order = Vec::from_iter(0..synapses.len());
        order.sort_by_key(|&at| synapses[at].target);
        for weights in weights.values_mut() {
            *weights = order.iter().filter_map(|&at| weights.get(at).copied()).collect();
        }
        Ok((order.iter().map(|&at| synapses[at]).collect(), weights))
    }

    /// The sampled weights of all recorded synapses onto the chosen targets. Unlike [`Self::traces`] it does not say
    /// which synapses they are, and so need not make the wiring again.
    pub async fn unnamed_traces(&self, steps: Range<Step>) -> Result<BTreeMap<Step, Vec<f64>>, WeightsError> {
        let mut weights = BTreeMap::<_, Vec<_>>::new();
        let network = self.recording(&steps, false).await?;
        for (_, _, number) in self.records(&network, false)? {
            self.read(&network, number, &steps, |sample| {
                weights.entry(sample.step).or_default().push(sample.value)
            })
            .await?;
        }
        Ok(weights)
    }

    /// Refuses targets of which none was recorded. An empty answer would read as if they had no synapses.
    fn check_has_recorded_targets(&self, records: &[NumberedRecord]) -> Result<(), WeightsError> {
        let mut has_chosen = false;
        for &(index, record, _) in records {
            let neurons = &self.network.populations[self.network.projections[index].target].neurons;
            for neuron in neurons.clone().filter(|&neuron| self.ends.targets.contains(neuron)) {
                if record.targets.position(neuron - neurons.start).is_some() {
                    return Ok(());
                }
                has_chosen = true;
            }
        }
        let problem = "no weight onto these targets was recorded; choose others, or replay them";
        if has_chosen { Err(WeightsError::Refused(problem.into())) } else { Ok(()) }
    }

    /// The synapses of a `record` onto the chosen targets, in the order of their samples.
    fn recorded_synapses(&self, index: usize, record: &WeightRecord) -> Result<Vec<Synapse>, WeightsError> {
        let projection = &self.network.projections[index];
        let [first_source, first] =
            [projection.source, projection.target].map(|at| self.network.populations[at].neurons.start);
        let is_recorded = |synapse: &Synapse| {
            record.sources.position(synapse.source - first_source).is_some()
                && record.targets.position(synapse.target - first).is_some()
                && self.ends.targets.contains(synapse.target)
        };
        let (maker, only) = (self.maker()?, [(index, SynapseVariable::Weight)]);
        let (mut batches, mut recorded) = (self.batches(&only, SYNAPSES_A_BATCH), Vec::new());
        batches
            .retain(|batch| !record.targets.positions(&(batch.start - first..batch.end - first)).is_empty());
        for stretch in stretches(&batches) {
            for tiled in maker.tile(&only, stretch) {
                let lists = maker.map(stretch, |batch| {
                    let all = maker.synapses(&tiled, batch, (0, &[]))?;
                    Ok::<_, WeightsError>(Vec::from_iter(all.by_source().filter(is_recorded)))
                });
                lists.into_iter().try_for_each(|list| list.map(|list| recorded.extend(list)))?;
            }
        }
        recorded.sort_by_key(|synapse| synapse.target);
        Ok(recorded)
    }

    /// A network of the run that has the records of one kind which were made in these `steps`. The run may have switched
    /// them on and off, but must not have recorded other synapses meanwhile.
    async fn recording(
        &self,
        steps: &Range<Step>,
        are_histograms: bool,
    ) -> Result<Cow<'_, Network>, WeightsError> {
        if self.log.recorded_since().is_none() {
            return Ok(Cow::Borrowed(self.network));
        }
        let chosen = |network: &Network| {
            Vec::from_iter(
                self.chosen_records(network, are_histograms).map(|(index, it, _)| (index, it.clone())),
            )
        };
        let mut found: Option<Network> = None;
        for stretch in self.store.recordings(self.log).await?.into_iter().filter(|it| it.overlaps(steps)) {
            let network = Model::from_tree(stretch.model).and_then(|model| model.check_for_reading());
            let network = network.map_err(BuildError::from)?;
            if found.as_ref().is_none_or(|earlier| chosen(earlier).is_empty()) {
                found = Some(network);
            } else if ![found.as_ref().map(chosen), Some(Vec::new())].contains(&Some(chosen(&network))) {
                let ms = self.log.header().time_grid().ms(stretch.steps.start);
                return Err(StoreError::RecordingChanges(ms.to_string()).into());
            }
        }
        Ok(found.map_or(Cow::Borrowed(self.network), Cow::Owned))
    }

    fn chosen_records<'n>(
        &self,
        network: &'n Network,
        are_histograms: bool,
    ) -> impl Iterator<Item = NumberedRecord<'n>> {
        network.weight_records().filter(move |(index, record, _)| {
            self.projections.contains(&(*index, record.variable))
                && record.histogram.is_some() == are_histograms
                && !record.is_at_spikes
        })
    }

    /// The records of one kind, which must be those of a single projection of the model file.
    fn records<'n>(
        &self,
        network: &'n Network,
        are_histograms: bool,
    ) -> Result<Vec<NumberedRecord<'n>>, WeightsError> {
        let records: Vec<_> = self.chosen_records(network, are_histograms).collect();
        let projections = || records.iter().map(|&(index, ..)| &self.network.projections[index]);
        let key = if are_histograms { "histogram" } else { "weights" };
        let (index, variable) = self.projections[0];
        let key = match self.network.projections[index].variable_name(variable) {
            SynapseVariable::WEIGHT => key.to_owned(),
            name => format!("{key} with the variable {name:?}"),
        };
        match projections().next() {
            None => Err(format!(
                "none of these projections has a record.{key}; give it one, and run the model again"
            )),
            Some(first) if projections().any(|other| other.number != first.number) => Err(format!(
                "several projections have a record.{key}; choose from {}",
                described(self.network, projections())
            )),
            Some(_) => Ok(records),
        }
        .map_err(WeightsError::Refused)
    }

    async fn read(
        &self,
        network: &Network,
        number: usize,
        steps: &Range<Step>,
        mut take: impl FnMut(Sample),
    ) -> Result<(), WeightsError> {
        let (steps, neurons) = (steps.start.saturating_add(1)..=steps.end, Some(self.ends.targets.0.clone()));
        let query = Query { steps, neurons, follow: false };
        let name = network.sample_names().nth(number).expect("it is the number of a record");
        let mut reader = self.store.read(self.log.clone(), &query).of_variable(&name, number);
        while let Some(batch) = reader.next_batch().await? {
            batch.events.into_iter().for_each(&mut take);
        }
        Ok(())
    }
}
