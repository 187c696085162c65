//! Synapses given one by one, in a Parquet file.

mod arrow;
pub(crate) mod batch;
mod checked;
mod patient;
mod reader;
mod scan;
mod summary;
mod writer;

use std::ops::Range;
use std::path::Path;

pub use patient::patiently;
pub use summary::ListSummary;
pub(crate) use summary::{Summarise, are_summarised, summarise, take_files};
pub use writer::ListColumns;

pub(crate) use self::scan::Recent;
use self::scan::Scan;
use crate::error::Result;
use crate::{ConnectionList, ListId, Network, NeuronId, Projection, Rule, Synapse, Value};

/// The synapses of each pair of populations, and their mean weight if the list has weights.
type Tally = Vec<(f64, Option<f64>)>;
/// The targets and the sources of one such pair, as the list numbers them.
type Ends = (Range<u32>, Range<u32>);

/// How many threads work on a list of so many row `groups`.
fn threads_for(groups: usize) -> usize {
    const MOST_THREADS: usize = 16;
    let wanted = groups.clamp(1, MOST_THREADS);
    if wanted == 1 { 1 } else { wanted.min(std::thread::available_parallelism().map_or(1, usize::from)) }
}

/// Does `work` in a thread pool that ends with it. The global pool would hang in a process that Python forks later.
fn with_threads<T: Send>(groups: usize, work: impl FnOnce() -> T + Send) -> T {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads_for(groups)).build();
    let pool = pool.expect("the system has room for a few threads");
    // A thread of another pool would take that one's tasks while it waits, and they may need a lock that it holds.
    let outcome = std::thread::scope(|scope| scope.spawn(|| pool.install(work)).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Network {
    /// The connection lists, in the order of their projections.
    pub fn lists(&self) -> impl Iterator<Item = &ConnectionList> {
        self.projections.chunk_by(|a, b| a.number == b.number).filter_map(|same| same[0].rule.list())
    }

    /// The same for each pair of populations, so that they can be read from copies of their files.
    pub fn lists_mut(&mut self) -> impl Iterator<Item = &mut ConnectionList> {
        self.projections.iter_mut().filter_map(|projection| match &mut projection.rule {
            Rule::List(list) => Some(&mut **list),
            _ => None,
        })
    }

    /// Reads each list once, so that the processes which are given this network need read only their own parts.
    pub fn index_lists(&self) -> Result<()> {
        self.projections.iter().filter_map(|it| it.rule.list()).try_for_each(|list| list.contents().map(drop))
    }
}

impl ListId {
    /// Whether there is a file at `path` that holds this very list. It reads every row.
    pub fn is_in(&self, path: &Path) -> bool {
        Scan::read(path).is_ok_and(|scan| scan.summary.id() == *self)
    }

    /// Whether that file has the rows of this list, however they are grouped and compressed.
    pub fn has_its_rows_in(&self, path: &Path) -> bool {
        Scan::read(path).is_ok_and(|scan| scan.summary.digest == self.digest)
    }

    /// Like [`Self::is_in`], but a file that this process has read is not read again while its size and times stay. So it may miss
    /// a disk's fault, which a rank finds when it reads the rows.
    pub fn was_seen_in(&self, path: &Path) -> bool {
        Scan::recall_or_read(path).is_ok_and(|scan| scan.summary.id() == *self)
    }
}

impl ConnectionList {
    /// Counts the synapses of the `pairs` of populations that it joins. A process reads the rows for that only once.
    pub(crate) fn tally(&self, network: &Network, pairs: &[Projection]) -> Result<Tally> {
        static TALLIES: Recent<(ListId, Vec<Ends>), Tally> = Recent::new();
        let ends = pairs.iter().map(|pair| network.ends(pair));
        let ends = Vec::from_iter(ends.map(|ends| (ends.targets.own(), ends.sources.own())));
        let mean = |(synapses, weights): (f64, f64)| {
            (synapses, self.has_weights.then(|| weights / synapses.max(1.0)))
        };
        if let [pair] = pairs
            && let crate::Ends { sources, targets, .. } = network.ends(pair)
            && [sources, targets].iter().all(|end| end.own() == (0..end.size))
        {
            return Ok(vec![mean((self.synapses as f64, self.contents()?.weight_sum))]);
        }
        let key = (self.id, ends.clone());
        if let Some(known) = TALLIES.find(|known| *known == key) {
            return Ok(known);
        }
        let sums = self.fold_rows(None, vec![(0.0, 0.0); pairs.len()], |sums, rows| {
            for (row, (source, target)) in rows.sources.iter().zip(&rows.targets).enumerate() {
                let pair = ends
                    .iter()
                    .position(|(targets, sources)| targets.contains(target) && sources.contains(source));
                let (synapses, weights) = &mut sums[pair?];
                *synapses += 1.0;
                *weights += rows.weights.get(row).unwrap_or(&0.0);
            }
            Some(())
        })?;
        let tally = Vec::from_iter(sums.into_iter().map(mean));
        TALLIES.add(key, tally.clone());
        Ok(tally)
    }

    /// The synapses onto `targets` (network-wide numbers), in the file's order.
    /// Row groups without such targets are read only to [make the index](Network::index_lists). A weight or a delay that is to be
    /// drawn is the least possible for now.
    pub fn read(
        &self,
        network: &Network,
        projection: &Projection,
        targets: Range<NeuronId>,
    ) -> Result<Vec<Synapse>> {
        self.fold(network, projection, targets, Vec::new(), Vec::push)
    }

    /// The same synapses, and their values in the list's [`columns`](Self::columns), synapse after synapse.
    pub fn read_with_values(
        &self,
        network: &Network,
        projection: &Projection,
        targets: Range<NeuronId>,
    ) -> Result<(Vec<Synapse>, Vec<f64>)> {
        self.fold_with_values(
            network,
            projection,
            targets,
            Default::default(),
            |both: &mut (Vec<_>, Vec<_>), synapse, columns, row| {
                both.0.push(synapse);
                both.1.extend(columns.iter().map(|column| column[row]));
            },
        )
    }

    /// Folds the synapses that [`read`](Self::read) gives, without a list of them.
    pub fn fold<T: Clone>(
        &self,
        network: &Network,
        projection: &Projection,
        targets: Range<NeuronId>,
        start: T,
        add: impl Fn(&mut T, Synapse),
    ) -> Result<T> {
        self.fold_with_values(network, projection, targets, start, |folded, synapse, _, _| {
            add(folded, synapse)
        })
    }

    /// With each synapse, `add` gets some rows of the further columns, and the place of its own among those.
    fn fold_with_values<T: Clone>(
        &self,
        network: &Network,
        projection: &Projection,
        targets: Range<NeuronId>,
        start: T,
        add: impl Fn(&mut T, Synapse, &[Vec<f64>], usize),
    ) -> Result<T> {
        let [sources, population] =
            [projection.source, projection.target].map(|index| &network.populations[index].neurons);
        let local = |neuron: NeuronId| neuron.clamp(population.start, population.end) - population.start;
        let ends = network.ends(projection);
        let wanted = ends.targets.positions(&(local(targets.start)..local(targets.end)));
        if wanted.is_empty() {
            return Ok(start);
        }

        let (lightest, heaviest) = match projection.weight {
            Value::Drawn(column) if self.has_weights => column.bounds.into(),
            other => other.extremes(),
        };
        let delays = network.delay_steps(projection);
        let (own_sources, mut last_target) = (ends.sources.own(), (u32::MAX, 0));
        self.fold_rows(Some(&wanted), start, |folded, rows| {
            for (row, (&source, &target)) in rows.sources.iter().zip(&rows.targets).enumerate() {
                if !wanted.contains(&target) {
                    continue;
                }
                let weight = rows.weights.get(row).map_or(lightest, |&it| it);
                let delay_steps =
                    rows.delays_ms.get(row).map_or(*delays.start(), |&ms| network.round_to_steps(ms));
                let as_checked = source < ends.sources.size
                    && (lightest..=heaviest).contains(&weight)
                    && delays.contains(&delay_steps);
                if !as_checked {
                    return None;
                }
                if own_sources.contains(&source) {
                    if last_target.0 != target {
                        last_target = (target, population.start + ends.targets.index(target));
                    }
                    let source = sources.start + ends.sources.index(source);
                    add(
                        folded,
                        Synapse { source, target: last_target.1, weight, delay_steps },
                        &rows.values,
                        row,
                    );
                }
            }
            Some(())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;
    use std::time::Duration;

    #[test]
    fn a_thread_of_another_pool_takes_no_task_while_it_waits() {
        let (outer, lock) = (rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap(), Mutex::new(()));
        outer.scope(|scope| {
            let _held = lock.lock();
            scope.spawn(|_| assert!(lock.try_lock().is_ok()));
            super::with_threads(1, || std::thread::sleep(Duration::from_millis(20)));
        });
    }
}
