use proptest::prelude::*;
use serde_json::{Value, json};

use super::access::{apply_to, decode};
use super::{History, Record};
use crate::seal::seal;

/// A log as version 1 of the format spells it.
fn entries() -> Vec<Value> {
    let digest = "0000000000000000000000000000000f";
    let activity = json!({"counts": [3], "digest": digest, "kept_digest": digest});
    let part = json!({"neurons": {"start": 0, "end": 9}, "bytes": 40, "index_bytes": 16, "crc32": 1});
    let parts = |author| json!({"author": author, "end": 10, "shares": [part]});
    let records = [
        json!({"genesis": {"model": {}, "seed": 1, "numerics": 1, "version": "0.1.0", "dt_ms": 0.1, "parent": null,
            "populations": [{"name": "E", "neurons": {"start": 0, "end": 9}, "recorded": true}]}}),
        json!({"epoch": {"number": 1, "leader": "a", "members": [{"name": "a", "details": null}],
            "start": 0, "until": 20, "window_steps": 10, "plan": null}}),
        json!({"commit": {"epoch": 1, "start": 0, "spikes": parts("epoch-1"), "state": parts("epoch-1"),
            "activity": activity, "totals": activity, "timing": null}}),
        json!({"repair": {"spikes": parts("repair-5"), "state": null, "activity": activity}}),
    ];
    let entry = |(number, record)| json!({"format": 1, "number": number, "writer": "0", "record": record});
    records.into_iter().enumerate().map(entry).collect()
}

fn fold(entries: &[Value]) -> Option<History> {
    let Record::Header(header) = decode(crate::RunId::default(), 0, &seal(&entries[0])).ok()?.record else {
        return None;
    };
    let mut history = History::new(header);
    for entry in &entries[1..] {
        let record = decode(crate::RunId::default(), history.records(), &seal(entry)).ok()?;
        apply_to(&mut history, record).ok()?;
    }
    Some(history)
}

fn leaves(value: &mut Value) -> Vec<&mut Value> {
    match value {
        Value::Object(fields) => fields.values_mut().flat_map(leaves).collect(),
        Value::Array(items) => items.iter_mut().flat_map(leaves).collect(),
        leaf => vec![leaf],
    }
}

#[test]
fn the_first_format_is_read() {
    let history = fold(&entries()).unwrap();
    assert_eq!((history.committed(), history.totals().spikes()), (10, 3));
    assert_eq!(history.commits()[0].spikes.author, crate::Author::Repair(5));
    let neurons_of = |name| history.header().population(name).map(|population| population.neurons.clone());
    assert_eq!((neurons_of("E"), neurons_of("I")), (Some(0..9), None));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn any_changed_byte_is_noticed(number in 0..4usize, at: prop::sample::Index, change in 1..=255u8) {
        let mut bytes = seal(&entries()[number]).to_vec();
        *at.get_mut(&mut bytes) ^= change;
        prop_assert!(decode(crate::RunId::default(), number as u64, &bytes).is_err());
    }

    #[test]
    fn a_log_with_good_checksums_and_wild_fields_is_refused_or_has_no_gaps(
        changes in prop::collection::vec((any::<prop::sample::Index>(), 0..8usize), 1..4),
    ) {
        let wild = json!([0, 10, u32::MAX, u64::MAX, -1, null, "epoch-2", []]);
        let mut entries = entries();
        for (at, choice) in changes {
            let mut leaves: Vec<_> = entries.iter_mut().flat_map(leaves).collect();
            **at.get_mut(&mut leaves) = wild[choice].clone();
        }
        if let Some(history) = fold(&entries) {
            let commit = &history.commits()[0];
            prop_assert!(commit.start == 0 && (1..=history.epochs()[0].until).contains(&commit.end()));
            prop_assert_eq!(&commit.activity, history.totals());
        }
    }
}
