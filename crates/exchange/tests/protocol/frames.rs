//! One sender and one receiver: what a frame looks like, and what is refused.

use std::iter::from_fn;

use proptest::collection::vec;
use proptest::prelude::*;
use ranvier_exchange::{Exchange, MAX_FRAME_BYTES, ProtocolError, Violation};
use ranvier_model::{NeuronId, NmdaGating, Payload, Spike, SpikeFactor, Step};
use ranvier_plan::{ChannelId, Inbound, Outbound, Rank, Routes};

use crate::network;

/// Channels carry the first two of these populations, and the receiver takes the first.
const SIZES: [u32; 3] = [100, 2_000_000, 10];
const START: Step = 10;
const LOOKAHEAD: Step = 4;

fn inbound(from: Rank, channel: ChannelId) -> Inbound {
    let (carries, take) = ([0, 1].into_iter().collect(), [0].into_iter().collect());
    Inbound { from, channel, carries, take, lookahead: Some(LOOKAHEAD), neurons: None, slack: 0 }
}

fn outbound(to: Rank, channel: ChannelId) -> Outbound {
    Outbound {
        to,
        channel,
        period: 2,
        populations: [0, 1].into_iter().collect(),
        neurons: None,
        own: true,
        merges: vec![],
    }
}

fn exchange(inbound: Vec<Inbound>, outbound: Vec<Outbound>) -> Exchange {
    Exchange::new(&network(&SIZES, &[]), Routes { inbound, outbound, ..Routes::default() }, START)
}

/// Hears channel 3 from rank 0 and forwards it to rank 2. It has had a first batch, and passed that on.
fn relay() -> Exchange {
    let mut relay =
        exchange(vec![inbound(0, 3)], vec![Outbound { own: false, merges: vec![0], ..outbound(2, 3) }]);
    relay.handle(0, &[3, 0, 10, 0]).unwrap();
    assert_eq!(sent(&mut relay), [[3, 0, 10, 0]]);
    relay
}

fn spikes(pairs: &[(Step, NeuronId)]) -> Vec<Spike> {
    pairs.iter().map(|&(step, neuron)| Spike { step, neuron }).collect()
}

fn sent(exchange: &mut Exchange) -> Vec<Vec<u8>> {
    from_fn(|| exchange.poll_transmit()).map(|(_, frame)| frame.to_vec()).collect()
}

fn heard(exchange: &mut Exchange) -> Vec<Spike> {
    let mut heard = Vec::new();
    exchange.take_received(&mut heard);
    heard
}

/// Channel 3's second batch: through step 12, with neurons 5 and 6 in step 11 and neuron 400 in step 12.
const FRAME: [u8; 14] = [3, 1, 12, 3, 0, 1, 5, 0, 2, 1, 0, 0xac, 0x02, 0];

#[test]
fn a_batch_goes_at_its_period_in_the_documented_bytes() {
    let mut sender = exchange(vec![], vec![outbound(1, 3)]);
    sender.publish(START, &[]);
    assert_eq!((sent(&mut sender).len(), sender.next_send(), sender.horizon()), (1, 12, Step::MAX));
    sender.publish(11, &spikes(&[(11, 5), (11, 6), (11, 2_000_100)]));
    assert!(sent(&mut sender).is_empty());
    sender.publish(12, &spikes(&[(12, 400)]));
    assert_eq!(sent(&mut sender), [FRAME]);
    assert_eq!((sender.next_send(), sender.messages_sent()), (14, 2));

    let mut relay = relay();
    relay.handle(0, &FRAME).unwrap();
    assert_eq!((heard(&mut relay), relay.horizon()), (spikes(&[(11, 5), (11, 6)]), 12 + LOOKAHEAD));
    assert_eq!(sent(&mut relay), [FRAME]);
}

#[test]
fn spikes_of_one_neuron_in_one_step_all_arrive() {
    let fired = spikes(&[(11, 5), (11, 5), (11, 5), (11, 6), (12, 6), (12, 6)]);
    let (mut sender, mut relay) = (exchange(vec![], vec![outbound(1, 3)]), relay());
    sender.publish(START, &[]);
    sent(&mut sender);
    sender.publish(12, &fired);
    let frames = sent(&mut sender);
    relay.handle(0, &frames[0]).unwrap();
    assert_eq!((heard(&mut relay), sent(&mut relay)), (fired, frames));
}

#[test]
fn payloads_follow_their_spikes_through_a_relay_that_sifts_them_and_never_come_in_part() {
    let mut network = network(&SIZES, &[]);
    let gating = NmdaGating { first_jump: 0.5, jump_slope: -0.5, tau_decay_ms: 100.0 };
    network.populations[0].spike_factors = vec![SpikeFactor::Nmda(gating); 2];
    let exchange =
        |inbound, outbound| Exchange::new(&network, Routes { inbound, outbound, ..Routes::default() }, START);
    let onward =
        Outbound { own: false, merges: vec![0], neurons: Some(vec![6..50, 300..500]), ..outbound(2, 3) };
    let (mut sender, mut relay) =
        (exchange(vec![], vec![outbound(1, 3)]), exchange(vec![inbound(0, 3)], vec![onward]));
    let mut receiver = exchange(vec![inbound(1, 3)], vec![]);
    let payloads_of = |spikes: &[Spike]| -> Vec<Payload> {
        let of = |spike: Spike, slot| Payload {
            spike,
            slot,
            factor: 1.0 / f64::from(spike.step + spike.neuron + slot),
        };
        spikes.iter().flat_map(|&spike| [of(spike, 0), of(spike, 1)]).collect()
    };
    let taken = |exchange: &mut Exchange| {
        let mut payloads = Vec::new();
        exchange.take_payloads(&mut payloads);
        payloads
    };

    let fired = spikes(&[(8, 5), (8, 7), (9, 7), (9, 7), (9, 400)]);
    sender.attach(&Vec::from_iter(payloads_of(&fired[..4]).into_iter().rev()));
    sender.publish(START, &fired);
    let frame = sent(&mut sender).concat();
    assert!(
        (1..frame.len()).all(|end| relay.handle(0, &frame[..end]).is_err() && taken(&mut relay).is_empty())
    );
    relay.handle(0, &frame).unwrap();
    assert_eq!(taken(&mut relay), payloads_of(&fired[..4]));
    receiver.handle(1, &sent(&mut relay).concat()).unwrap();
    assert_eq!(
        (heard(&mut receiver), taken(&mut receiver)),
        (fired[1..4].to_vec(), payloads_of(&fired[1..4]))
    );
}

#[test]
fn no_step_is_allowed_before_every_tail_has_come() {
    let mut sender = exchange(vec![], vec![outbound(1, 7), outbound(1, 3)]);
    let mut receiver = exchange(vec![inbound(0, 3), inbound(0, 7), inbound(5, 3)], vec![]);
    sender.publish(START, &spikes(&[(2, 9)]));
    receiver.publish(START, &[]);
    let [both_channels] = &sent(&mut sender)[..] else { panic!("channels to one peer share a frame") };
    receiver.handle(0, both_channels).unwrap();
    assert_eq!(heard(&mut receiver), spikes(&[(2, 9), (2, 9)]));
    assert_eq!((receiver.horizon(), receiver.waiting_for()), (START, Some(5)));
    assert_eq!(receiver.handle(5, &[3, 0, 9, 0]).unwrap_err().violation, Violation::NoProgress(9));
    receiver.handle(5, &[3, 0, 10, 0]).unwrap();
    assert_eq!((receiver.horizon(), receiver.waiting_for()), (START + LOOKAHEAD, None));
}

#[test]
fn a_burst_is_split_and_counts_only_once_it_is_whole() {
    let burst: Vec<Spike> =
        (11..=12).flat_map(|step| (0..2_000_100).map(move |neuron| Spike { step, neuron })).collect();
    let mut sender = exchange(vec![], vec![outbound(1, 3)]);
    sender.publish(START, &[]);
    sent(&mut sender);
    sender.publish(12, &burst);
    let (mut relay, frames) = (relay(), sent(&mut sender));
    assert_eq!(frames.len(), 5, "at about a byte a spike");
    for frame in frames {
        assert!(frame.len() <= MAX_FRAME_BYTES && sent(&mut relay).is_empty());
        assert_eq!(relay.horizon(), START + LOOKAHEAD);
        relay.handle(0, &frame).unwrap();
    }
    let mut last = exchange(vec![Inbound { take: [0, 1].into_iter().collect(), ..inbound(1, 3) }], vec![]);
    last.handle(1, &[3, 0, 10, 0]).unwrap();
    sent(&mut relay).iter().for_each(|frame| last.handle(1, frame).unwrap());
    assert!(heard(&mut last) == burst && last.horizon() == 12 + LOOKAHEAD);
}

#[test]
fn the_pace_travels_in_the_documented_bytes_and_a_false_report_is_refused() {
    let report = |step, lead| [255, 255, 255, 255, 15, step, lead];
    let mut rank = exchange(vec![], vec![]).keeping_pace(&[0], 1000);
    rank.publish(START + 32, &[]);
    assert_eq!((sent(&mut rank), rank.waiting_for()), (vec![report(40, 64).to_vec()], Some(0)));
    rank.handle(0, &report(20, 64)).unwrap();
    assert_eq!((rank.pace().limit(), rank.waiting_for()), (84, None));
    for (peer, frame) in [(1, report(24, 64)), (0, report(16, 64)), (0, report(24, 65)), (0, report(24, 0))] {
        assert_eq!(rank.handle(peer, &frame), Err(ProtocolError { peer, violation: Violation::FalseReport }));
    }
}

#[test]
fn each_fault_is_named() {
    use Violation::*;
    let cases: [(Rank, &[u8], Violation); 14] = [
        (9, &FRAME, UnknownChannel(3)),
        (0, &[4, 1, 12, 0], UnknownChannel(4)),
        (0, &[3, 0, 12, 0], OutOfSequence(3)),
        (0, &[3, 2, 12, 0], OutOfSequence(3)),
        (0, &[FRAME, FRAME].concat(), OutOfSequence(3)),
        (0, &[3, 1, 10, 0], NoProgress(10)),
        (0, &[3, 1, 12, 2, 0, 2, 5, 0], UncoveredStep(10)),
        (0, &[3, 1, 12, 2, 2, 0, 5, 0], ForeignPopulation(2)),
        (0, &[3, 1, 12, 2, 3, 0, 5, 0], ForeignPopulation(3)),
        (0, &[3, 1, 12, 3, 0, 0, 99, 0, 0], UnknownNeuron(0)),
        (0, &[3, 1, 12, 2, 1, 0, 255, 255, 255, 255, 15, 0], UnknownNeuron(1)),
        (0, &[3, 1, 12, 2, 0, 13, 5, 0], Malformed),
        (0, &[3, 1, 255, 255, 255, 255, 16, 0], Malformed),
        (0, &FRAME[..13], Malformed),
    ];
    for (peer, frame, violation) in cases {
        assert_eq!(relay().handle(peer, frame), Err(ProtocolError { peer, violation }), "{frame:?}");
    }
    let mut relay = relay();
    relay.handle(0, &[3, 1, 14, 1]).unwrap();
    assert_eq!(relay.handle(0, &[3, 2, 12, 0]).unwrap_err().violation, OutOfSequence(3));
}

/// A good frame with bytes changed, put in and taken out.
fn damaged_frame() -> impl Strategy<Value = Vec<u8>> {
    let bytes = vec(prop_oneof![0..4u8, Just(255), any::<u8>()], 0..6);
    vec((0..20usize, 0..3usize, bytes), 1..4).prop_map(|edits| {
        let mut frame = FRAME.to_vec();
        for (at, removed, bytes) in edits {
            frame.splice(at.min(frame.len())..(at + removed).min(frame.len()), bytes);
        }
        frame
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn a_frame_is_plausible_or_leaves_no_trace(frame in prop_oneof![4 => damaged_frame(), 1 => any::<Vec<u8>>()]) {
        let mut relay = relay();
        if relay.handle(0, &frame).is_ok() {
            prop_assert!(heard(&mut relay).iter().all(|spike| spike.step > START && spike.neuron < SIZES[0]));
            for forwarded in sent(&mut relay) {
                prop_assert_eq!(self::relay().handle(0, &forwarded), Ok(()));
            }
        } else {
            prop_assert_eq!((heard(&mut relay), relay.horizon()), (vec![], START + LOOKAHEAD));
            relay.handle(0, &FRAME).unwrap();
            prop_assert_eq!(sent(&mut relay), [FRAME]);
        }
    }
}
