//! Putting synapses in the order of a table, a chunk of sources at a time, while the chunk is in the cache.

use ranvier_model::{NeuronId, Step, Synapse};

/// The rows so far.
#[derive(Default)]
pub struct SortedRows {
    /// For each synapse of the last chunk, its place and perhaps its extra delay.
    pub words: Vec<u16>,
    pub weights: Vec<f64>,
    /// Each source that has synapses, with their number.
    pub lengths: Vec<(NeuronId, u32)>,
    /// By place.
    pub indegrees: Vec<usize>,
    /// Working space: where the next synapse of each place and of each source goes, and a chunk's indices by place.
    pub next_of_place: Vec<u32>,
    pub next_of_source: Vec<u32>,
    pub by_place: Vec<u32>,
}

impl SortedRows {
    /// Sorts a `chunk` that has all synapses of its sources, which are later than any so far. Each takes `N` words.
    pub fn sort<const N: usize>(&mut self, chunk: &mut [Synapse], first_target: NeuronId, least_delay: Step) {
        let (least, most) = chunk
            .iter()
            .fold((NeuronId::MAX, 0), |(least, most), it| (it.source.min(least), it.source.max(most)));
        assert!(self.lengths.last().is_none_or(|last| last.0 < least), "each source has one chunk");
        let place = |it: &Synapse| (it.target - first_target) as usize;
        let words_of = |it: &Synapse| -> [u16; N] {
            std::array::from_fn(|nth| {
                if nth == 0 { place(it) as u16 } else { (it.delay_steps - least_delay) as u16 }
            })
        };
        let sources = most.saturating_sub(least) as usize + 1;
        // Counting has to repay its counters.
        if 16 * chunk.len() < sources + self.indegrees.len() {
            chunk.sort_unstable_by_key(|it| (it.source, it.target, it.delay_steps, it.weight.to_bits()));
            let rows = chunk.chunk_by(|a, b| a.source == b.source);
            self.lengths.extend(rows.map(|row| (row[0].source, row.len() as u32)));
            self.words.splice(.., chunk.iter().flat_map(words_of));
            self.weights.splice(.., chunk.iter().map(|it| it.weight));
            return chunk.iter().for_each(|it| self.indegrees[place(it)] += 1);
        }
        let of_place = zeros(&mut self.next_of_place, self.indegrees.len());
        let of_source = zeros(&mut self.next_of_source, sources);
        for synapse in &*chunk {
            of_place[place(synapse)] += 1;
            of_source[(synapse.source - least) as usize] += 1;
        }
        self.indegrees.iter_mut().zip(&*of_place).for_each(|(all, &count)| *all += count as usize);
        self.lengths.extend((least..=most).zip(of_source.iter().copied()).filter(|row| row.1 > 0));
        for counts in [&mut *of_place, &mut *of_source] {
            counts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        }

        let by_place = zeros(&mut self.by_place, chunk.len());
        for (at, synapse) in (0..).zip(&*chunk) {
            by_place[take_next(&mut of_place[place(synapse)])] = at;
        }
        self.words.resize(chunk.len() * N, 0);
        self.weights.resize(chunk.len(), 0.0);
        let (words, weights) = (self.words.as_chunks_mut::<N>().0, &mut self.weights[..]);
        for synapse in by_place.iter().map(|&at| &chunk[at as usize]) {
            let at = take_next(&mut of_source[(synapse.source - least) as usize]);
            (words[at], weights[at]) = (words_of(synapse), synapse.weight);
        }
        of_source.iter().fold(0, |start, &end| {
            sort_repeats(&mut words[start..end as usize], &mut weights[start..end as usize]);
            end as usize
        });
    }
}

/// Orders the synapses of each pair of neurons in a row by their delays and weights.
#[inline(always)]
fn sort_repeats<const N: usize>(words: &mut [[u16; N]], weights: &mut [f64]) {
    let mut start = 0;
    while let Some(skipped) = words[start..].windows(2).position(|pair| pair[0][0] == pair[1][0]) {
        start += skipped;
        let end = start + words[start..].iter().take_while(|it| it[0] == words[start][0]).count();
        let key = |at: usize| (words[at], weights[at].to_bits());
        if end - start > 2 {
            let mut repeats = Vec::from_iter((start..end).map(key));
            repeats.sort_unstable();
            (start..)
                .zip(repeats)
                .for_each(|(at, it)| (words[at], weights[at]) = (it.0, f64::from_bits(it.1)));
        } else if key(start) > key(start + 1) {
            words.swap(start, start + 1);
            weights.swap(start, start + 1);
        }
        start = end;
    }
}

fn zeros(room: &mut Vec<u32>, len: usize) -> &mut [u32] {
    room.clear();
    room.resize(len, 0);
    room
}

#[inline(always)]
fn take_next(next: &mut u32) -> usize {
    std::mem::replace(next, *next + 1) as usize
}
