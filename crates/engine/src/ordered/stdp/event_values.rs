//! Some numbers for each archived event of a block's neurons.

/// So many of each neuron's newest events are also kept in columns.
pub const DEPTH: usize = 8;

/// An event's *depth* is the number of its neuron's later ones. Synapses mostly ask for small depths, and for all their targets at
/// once. So there is a column for each of those and each quantity, which stays in the cache and takes one load for a synapse.
#[derive(Default)]
pub struct EventValues {
    /// How many numbers an event has.
    pub width: usize,
    /// By place, event after event.
    all: Vec<Vec<f64>>,
    /// The columns, by depth and then by quantity.
    newest: Vec<f64>,
}

impl EventValues {
    /// What the columns take for each quantity of a neuron.
    pub const COLUMN_BYTES: usize = DEPTH * size_of::<f64>();
    /// Without this gap between columns, one neuron's numbers could all fall into the same set of the cache.
    const GAP: usize = 8;

    /// No events yet, for so many `neurons`. It `has_columns` if kernels are to read it.
    pub fn new(neurons: usize, width: usize, has_columns: bool) -> Self {
        let columns = if has_columns { DEPTH * width } else { 0 };
        Self { width, all: vec![Vec::new(); neurons], newest: vec![0.0; columns * (neurons + Self::GAP)] }
    }

    pub fn neurons(&self) -> usize {
        self.all.len()
    }

    /// The numbers of the neuron at a `place`, from its oldest event on.
    pub fn of(&self, place: usize) -> &[f64] {
        &self.all[place]
    }

    /// Those of its event at a `depth`.
    #[inline]
    pub fn at_depth(&self, place: usize, depth: usize) -> &[f64] {
        let all = &self.all[place];
        &all[all.len() - (depth + 1) * self.width..][..self.width]
    }

    /// By place, one `quantity` of the events at a `depth`, if there is such a column.
    #[inline(always)]
    pub fn column(&self, depth: usize, quantity: usize) -> Option<&[f64]> {
        let start = (depth * self.width + quantity) * (self.all.len() + Self::GAP);
        self.newest.get(start..start + self.all.len())
    }

    /// Gives a neuron an event with these `values`.
    pub fn push(&mut self, place: usize, values: impl ExactSizeIterator<Item = f64>) {
        let all = &mut self.all[place];
        if all.capacity() - all.len() < values.len() {
            // Doubling would waste as much as the events take.
            all.reserve_exact((4 * values.len()).max(all.len() / 8));
        }
        all.extend(values);
        self.update_columns(place);
    }

    /// Gives it the events with these `values` in place of its own.
    pub fn replace(&mut self, place: usize, values: Vec<f64>) {
        self.all[place] = values;
        self.update_columns(place);
    }

    /// Drops its oldest so many `events`.
    pub fn forget(&mut self, place: usize, events: usize) {
        self.all[place].drain(..events * self.width);
    }

    fn update_columns(&mut self, place: usize) {
        let own = self.newest.iter_mut().skip(place).step_by(self.all.len() + Self::GAP);
        own.zip(self.all[place].rchunks(self.width).flatten()).for_each(|(own, &value)| *own = value);
    }
}
