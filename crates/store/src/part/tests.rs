use proptest::collection::vec;
use proptest::prelude::*;
use ranvier_model::{Digest, ElementType, NeuronStates, Sample, Spike, StateColumn};

use super::file::{MAGIC, parse_index};
use super::section::SectionHeader;
use super::{RecordedEvent, Section, SectionKind};
use crate::Part;

/// Numbers of every magnitude, the largest included.
fn wide() -> impl Strategy<Value = u32> {
    (prop_oneof![any::<u32>(), Just(u32::MAX)], 0..32u32)
        .prop_map(|(bits, shift)| (bits >> shift).min(u32::MAX - 1))
}

fn spikes(places: &[(u32, u32)]) -> Vec<Spike> {
    places.iter().map(|&(step, neuron)| Spike { step, neuron }).collect()
}

#[test]
fn the_example_in_the_format_description_holds() {
    let section = Section::of_events(&mut spikes(&[(5, 10), (5, 13), (7, 11)])).unwrap();
    assert_eq!((section.header.neurons(), section.header.first_step), (10..14, 5));
    assert_eq!(section.body[..], [0x01, 0x19, 0x01]);
    let header = SectionHeader { crc32: 0x0403_0201, first_step: 300, ..section.header };
    assert_eq!(postcard::to_stdvec(&vec![header]).unwrap(), [1, 0, 10, 4, 0xac, 0x02, 3, 3, 1, 2, 3, 4]);
}

/// States of the neurons from `first` on, each with a value and one of `lists`.
fn states(first: u32, lists: &[Vec<u32>]) -> NeuronStates {
    let neurons = first..first + lists.len() as u32;
    let values = Vec::from_iter(neurons.clone().flat_map(|neuron| f64::from(neuron).to_le_bytes()));
    let items = Vec::from_iter(lists.iter().flatten().flat_map(|item| item.to_le_bytes()));
    let lengths = lists.iter().map(|list| list.len() as u32);
    let columns = vec![
        StateColumn::of_values("V", ElementType::F64, values),
        StateColumn::of_lists("w", ElementType::U32, lengths, items),
    ];
    NeuronStates { neurons, columns }
}

fn section_of(states: NeuronStates) -> Section {
    Section::of_states(&[states]).remove(0)
}

#[test]
fn states_are_laid_out_as_the_format_description_says() {
    let body = section_of(states(2, &[vec![7, 9]])).body;
    let headers = [2, 1, b'V', 0, 0, 1, b'w', 3, 1];
    assert_eq!(body, [&headers[..], &2f64.to_le_bytes(), &[2, 0, 0, 0], &[7, 0, 0, 0, 9, 0, 0, 0]].concat());
}

#[test]
fn large_columns_of_doubles_are_narrowed_and_come_back() {
    let weights =
        |count| Vec::from_iter((0..count).flat_map(|nth| (30.0 + f64::from(nth).sin()).to_le_bytes()));
    let mut states = states(2, &vec![vec![7; 3]; 600]);
    states.columns[0] = StateColumn::of_values("V", ElementType::F64, weights(600));
    states.columns.push(StateColumn::of_lists("weights", ElementType::F64, [100; 600], weights(60_000)));
    let section = section_of(states.clone());
    let body = section.body.clone();
    assert!(body.len() < states.bytes() * 7 / 8);
    assert_eq!((section.header.bytes, section.header.crc32), (body.len() as u64, crc32fast::hash(&body)));
    assert_eq!(section.into_states(), Some(states));
}

/// The values were worked out from `docs/store-format.md`. If they change, old stores no longer verify.
#[test]
fn digests_are_those_of_the_format_description() {
    let (step, neuron) = (5, 13);
    assert_eq!(Digest::of_spikes([&Spike { step, neuron }]).to_string(), "ef280351e7e474f3695213d0e38bf714");
    assert_eq!(
        SectionKind::Samples.digest(&Sample { step, neuron, value: -70.0 }).to_string(),
        "bd6659c2c813af4dfe8a2dd7f2f0cf6c"
    );
}

proptest! {
    #[test]
    fn spikes_come_back_in_order(sparse in vec((wide(), wide()), 1..200), burst in 0..2_000u32) {
        let mut spikes = spikes(&sparse);
        spikes.extend((0..burst).map(|neuron| Spike { step: sparse[0].0, neuron }));
        let mut events = Section::of_events(&mut spikes.clone()).unwrap().into_events::<Spike>();
        spikes.sort();
        prop_assert_eq!(events.by_ref().collect::<Vec<_>>(), spikes);
        prop_assert!(events.is_complete());
    }

    #[test]
    fn any_piece_of_states_with_lists_comes_back(lists in vec(vec(any::<u32>(), 0..9), 1..40), most_bytes in 0..400usize) {
        let mut next = 10;
        for piece in states(10, &lists).split(most_bytes) {
            prop_assert!(piece.neurons.start == next && (piece.bytes() <= most_bytes || piece.neurons.len() == 1));
            let expected = states(next, &lists[next as usize - 10..][..piece.neurons.len()]);
            next = piece.neurons.end;
            let mut section = section_of(piece);
            prop_assert_eq!(section.clone().into_states(), Some(expected));
            section.body = section.body.slice(..section.body.len() - 1);
            prop_assert_eq!(section.into_states(), None);
        }
        prop_assert_eq!(next as usize, 10 + lists.len());
    }

    #[test]
    fn samples_keep_every_bit(points in vec((wide(), wide(), any::<u64>()), 1..100)) {
        let mut samples: Vec<_> =
            points.iter().map(|&(step, neuron, bits)| Sample { step, neuron, value: f64::from_bits(bits) }).collect();
        let section = Section::of_events(&mut samples).unwrap();
        let bits = |sample: Sample| (sample.place(), sample.value.to_bits());
        prop_assert!(section.into_events().map(bits).eq(samples.into_iter().map(bits)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn any_section_decodes_to_ordered_events_in_its_range(
        (first_neuron, neuron_count, first_step) in (wide(), wide(), wide()),
        events in prop_oneof![0..20u64, any::<u64>()],
        body in vec(prop_oneof![Just(0u8), 0..60u8, any::<u8>()], 0..200),
    ) {
        let header = SectionHeader { kind: SectionKind::Spikes, first_neuron, neuron_count, first_step, events, bytes: 0, crc32: 0 };
        let (neurons, section) = (header.neurons(), Section { header, body: body.into() });
        let spikes: Vec<Spike> = section.clone().into_events().collect();
        prop_assert!(spikes.is_sorted() && spikes.len() as u64 <= events);
        prop_assert!(spikes.iter().all(|spike| neurons.contains(&spike.neuron) && spike.step >= first_step));
        prop_assert!(section.clone().into_events::<Sample>().count() <= section.body.len() / 8);
        prop_assert!(section.into_states().is_none_or(|states| states.slice(&neurons) == Some(states)));
    }

    #[test]
    fn any_index_with_a_good_checksum_stays_inside_its_file(
        entries in vec(prop_oneof![0..3u8, any::<u8>()], 0..60),
        body_bytes in 0..4u64,
    ) {
        let index = [MAGIC, &entries].concat();
        let (bytes, crc32) = (index.len() as u64 + body_bytes, crc32fast::hash(&index));
        let headers = parse_index(&index, &Part { name: None, epoch: None, first_step: 0, neurons: 0..1, bytes, index_bytes: index.len() as u32, crc32 });
        prop_assert!(headers.is_none_or(|headers| headers.iter().map(|header| header.bytes).sum::<u64>() == body_bytes));
    }
}
