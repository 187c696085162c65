//! Connection lists in Parquet files.

use std::fs;
use std::ops::Range;
use std::path::Path;

use ranvier_model::{ListColumns, Model, ModelError, Network, Rule, Synapse};
use tempfile::tempdir;

use crate::EVERY_FEATURE;

/// From pyarrow: columns out of order, nullable, of four types, in two row groups, with pandas' index.
const FOREIGN: &[u8] = include_bytes!("pyarrow-zstd.parquet");
const LIST: &str = "list.parquet";

/// Loads a model whose last projection is the list in `folder`, from neurons 0..80 to 80..100.
fn load(folder: &Path, keys: &str) -> Result<Model, ModelError> {
    let projection = format!("source = 'V1/E'\ntarget = 'V1/I'\nrule.list = '{LIST}'\n{keys}");
    let path = folder.join("model.toml");
    fs::write(&path, format!("{EVERY_FEATURE}\n[[projections]]\n{projection}")).unwrap();
    Model::load(&path)
}

fn read(model: &Model, targets: Range<u32>) -> Result<Vec<(u32, u32, f64, u32)>, ModelError> {
    read_in(&model.check()?, targets)
}

fn read_in(network: &Network, targets: Range<u32>) -> Result<Vec<(u32, u32, f64, u32)>, ModelError> {
    let projection = network.projections.last().unwrap();
    let Rule::List(list) = &projection.rule else { panic!("not a list") };
    let plain = |Synapse { source, target, weight, delay_steps }| (source, target, weight, delay_steps);
    Ok(list.read(network, projection, targets)?.into_iter().map(plain).collect())
}

fn pairs<'a>(source: &'a [u32], target: &'a [u32]) -> ListColumns<'a> {
    ListColumns { source, target, ..ListColumns::default() }
}

#[test]
fn a_list_from_pyarrow_is_read() {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join(LIST), FOREIGN).unwrap();
    let model = load(folder.path(), "").unwrap();
    assert_eq!(read(&model, 0..113).unwrap(), [(79, 99, 0.5, 10), (1, 80, -2.0, 20), (0, 84, 0.0, 30)]);
    assert_eq!(read(&model, 81..99).unwrap(), [(0, 84, 0.0, 30)]);
    assert_eq!(read(&model, 0..80).unwrap(), []);
    assert!(model.scaled(0.5).is_err());
}

#[test]
fn a_missing_column_takes_the_constant_and_halves_round_up() {
    let folder = tempdir().unwrap();
    let list = ListColumns { delay_ms: Some(&[500.15, 0.05]), ..pairs(&[3, 4], &[1, 0]) };
    list.write(&folder.path().join(LIST)).unwrap();
    let model = load(folder.path(), "weight = -7").unwrap();
    assert_eq!(read(&model, 80..100).unwrap(), [(4, 80, -7.0, 1), (3, 81, -7.0, 5002)]);
    assert_eq!(model.check().unwrap().memory_steps(), 5003);

    ListColumns { weight: Some(&[]), ..pairs(&[], &[]) }.write(&folder.path().join(LIST)).unwrap();
    assert_eq!(read(&load(folder.path(), "").unwrap(), 80..100).unwrap(), []);
}

#[test]
fn a_rank_reads_only_its_row_groups() {
    let folder = tempdir().unwrap();
    let path = folder.path().join(LIST);
    let [source, target] = [77, 20].map(|size| (0..200_000).map(|i| i % size).collect::<Vec<u32>>());
    pairs(&source, &target).write(&path).unwrap();
    let model = load(folder.path(), "weight = 1\ndelay = 1").unwrap();
    let pieces = [0..86, 86..87, 87..113].map(|targets| read(&model, targets).unwrap());
    assert_eq!(pieces.each_ref().map(Vec::len), [60_000, 10_000, 130_000]);
    assert_eq!(pieces.concat(), read(&model, 80..100).unwrap());

    let network = model.check().unwrap();
    network.index_lists().unwrap();

    // The first row group holds targets 80 to 86.
    let mut bytes = fs::read(&path).unwrap();
    bytes[4..64].fill(0xff);
    fs::write(&path, bytes).unwrap();
    assert_eq!(read_in(&network, 87..113).unwrap(), pieces[2]);
    assert!(read_in(&network, 86..87).is_err());
}

#[test]
fn no_flipped_bit_in_a_list_gives_other_synapses() {
    let folder = tempdir().unwrap();
    let path = folder.path().join(LIST);
    let list = ListColumns { weight: Some(&[1.0, 5.0, 3.0, 9.0]), ..pairs(&[1, 9, 4, 6], &[0, 3, 5, 9]) };
    list.write(&path).unwrap();
    for (sound, keys) in [(fs::read(&path).unwrap(), "delay = 1"), (FOREIGN.to_vec(), "")] {
        fs::write(&path, &sound).unwrap();
        let model = load(folder.path(), keys).unwrap();
        let (unread, indexed) = (|| model.check().unwrap(), model.check().unwrap());
        let expected = read_in(&indexed, 80..100).unwrap();
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, damaged).unwrap();
            let network = if bit % 9 == 0 { &unread() } else { &indexed };
            assert!(read_in(network, 80..100).ok().is_none_or(|found| found == expected), "bit {bit}");
        }
    }
}

#[test]
fn a_large_list_is_read_again_only_if_its_file_shows_a_change_or_a_check_asks() {
    let folder = tempdir().unwrap();
    let path = folder.path().join(LIST);
    let [source, target] = [77, 20].map(|size| Vec::from_iter((0..300_000).map(|i| i % size)));
    let weights = Vec::from_iter((0..300_000).map(|i| f64::from(i).sin()));
    ListColumns { weight: Some(&weights), ..pairs(&source, &target) }.write(&path).unwrap();
    let (sound, time) = (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap());
    let mut damaged = sound.clone();
    damaged[4..64].fill(0xff);
    let put_with_old_time = |bytes: &[u8]| {
        fs::write(&path, bytes).unwrap();
        fs::File::open(&path).unwrap().set_modified(time).unwrap();
        // A file that has only just been written is never remembered.
        std::thread::sleep(std::time::Duration::from_millis(50));
    };
    put_with_old_time(&sound);
    let id = load(folder.path(), "delay = 1").unwrap().check().unwrap().lists().next().unwrap().id;
    put_with_old_time(&damaged);
    assert!(!id.was_seen_in(&path) && load(folder.path(), "delay = 1").is_err());

    put_with_old_time(&sound);
    assert!(id.was_seen_in(&path));
    // Behind a new link the damage leaves no trace, as with a disk's fault. So this shows who reads and who does not.
    put_with_old_time(&damaged);
    fs::hard_link(&path, folder.path().join("link")).unwrap();
    let network = load(folder.path(), "delay = 1").unwrap().check().unwrap();
    network.index_lists().unwrap();
    assert!(id.was_seen_in(&path));
    assert!(read_in(&network, 80..100).is_err());
    assert!(!id.is_in(&path) && !id.was_seen_in(&path));
}

#[test]
fn a_changed_list_is_a_difference_and_a_moved_one_is_not() {
    let [here, there] = [tempdir().unwrap(), tempdir().unwrap()];
    let with = |folder: &Path, list: ListColumns| {
        list.write(&folder.join(LIST)).unwrap();
        load(folder, "weight = 1\ndelay = 1").unwrap()
    };
    let saved = with(here.path(), pairs(&[1, 2, 3], &[0, 0, 5])).to_json();
    let original = || Model::from_json(&saved).unwrap();
    assert!(with(there.path(), pairs(&[2, 1, 3], &[0, 0, 5])).differences(&original()).is_empty());

    let changed = with(here.path(), pairs(&[1, 2, 4], &[0, 0, 5]));
    assert!(changed.differences(&original())[0].starts_with("projections.V1/E->V1/I.rule is a list of 3"));
    assert!(read(&original(), 80..100).unwrap_err().problem.contains("has changed"));
    drop(here);
    original().check().unwrap();
}

#[test]
fn bad_lists_are_refused() {
    let folder = tempdir().unwrap();
    let path = folder.path().join(LIST);
    let refuses = |keys: &str, expected: &str| {
        let message = load(folder.path(), keys).and_then(|model| model.check()).unwrap_err().to_string();
        assert!(message.contains("projections.5") && message.contains(expected), "{message}");
    };
    refuses("", "cannot read the list");
    fs::write(&path, include_bytes!("pyarrow-null.parquet")).unwrap();
    refuses("", "has rows with no source");

    let one = pairs(&[0], &[0]);
    let table = [
        (pairs(&[80], &[0]), "", "has source 80, but there are 80 sources"),
        (pairs(&[0], &[20]), "", "has target 20, but there are 20 targets"),
        (ListColumns { weight: Some(&[f64::NAN]), ..one }, "", "has a weight of NaN"),
        (ListColumns { delay_ms: Some(&[0.04]), ..one }, "weight = 1", "rounds to 0 steps"),
        (one, "weight = 1", "\"delay\" is missing; add it here, or as a column"),
        (one, "delay = 1\nweight = 'heavy'", "give a number or a distribution"),
        (one, "delay = 1\nweight = 1\nallow_multapses = false", "a list is taken as it is"),
    ];
    for (list, keys, expected) in table {
        list.write(&path).unwrap();
        refuses(keys, expected);
    }
    assert!(pairs(&[0, 1], &[0]).write(&path).is_err());
}

/// Writes a list of one synapse that has both optional columns.
fn write_both_columns(folder: &Path) {
    let list = ListColumns { weight: Some(&[2.0]), delay_ms: Some(&[1.0]), ..pairs(&[0], &[0]) };
    list.write(&folder.join(LIST)).unwrap();
}

#[test]
fn an_override_that_a_column_would_hide_is_refused() {
    let folder = tempdir().unwrap();
    write_both_columns(folder.path());
    let original = load(folder.path(), "delay.uniform = { min = 1, max = 2 }").unwrap();
    for assignment in [
        "projections.5.weight=3",
        "projections.5.delay=banana",
        "projections.5.delay.uniform.max=3",
        "projections.*.weight=3",
    ] {
        let mut model = original.clone();
        let message = model.set(assignment).unwrap_err().to_string();
        assert!(message.contains("projections.5.") && message.contains("has no effect"), "{message}");
        assert_eq!(model, original);
    }
    for assignment in ["projections.5.delay=null", "projections.0.weight=3", "dt=0.05"] {
        original.clone().set(assignment).unwrap();
    }

    ListColumns { delay_ms: Some(&[1.0]), ..pairs(&[0], &[0]) }.write(&folder.path().join(LIST)).unwrap();
    let mut model = load(folder.path(), "weight = 2").unwrap();
    model.set("projections.*.weight=3").unwrap();
    assert_eq!(read(&model, 80..100).unwrap(), [(0, 80, 3.0, 10)]);
}

#[test]
fn a_key_beside_its_column_must_be_a_value_except_in_a_model_that_has_run() {
    let folder = tempdir().unwrap();
    write_both_columns(folder.path());
    let message = load(folder.path(), "delay = 'banana'").and_then(|it| it.check()).unwrap_err().to_string();
    assert!(message.contains("projections.5.delay") && message.contains("banana"), "{message}");

    let model = load(folder.path(), "delay = 123.5").unwrap();
    let saved = Model::from_json(&model.to_json().replace("123.5", "\"banana\"")).unwrap();
    for model in [model, saved] {
        assert_eq!(read(&model, 80..100).unwrap(), [(0, 80, 2.0, 10)]);
        assert_eq!(model.ignored_keys().len(), 1);
    }
}

#[test]
fn a_damaged_list_causes_no_panic() {
    let folder = tempdir().unwrap();
    for (at, flipped) in (0..FOREIGN.len()).flat_map(|at| [0x01, 0x04, 0xff].map(|flipped| (at, flipped))) {
        let mut bytes = FOREIGN.to_vec();
        bytes[at] ^= flipped;
        fs::write(folder.path().join(LIST), bytes).unwrap();
        let _ = load(folder.path(), "").and_then(|model| read(&model, 80..100));
    }
}

/// The model in a store may be a colleague's work.
#[test]
fn a_saved_model_cannot_name_a_list_that_is_yet_to_be_read() {
    for list in [serde_json::json!("private.parquet"), serde_json::json!({"file": "private.parquet"})] {
        let saved = serde_json::json!({"projections": [{"rule": {"list": list}}]});
        assert!(serde_json::from_value::<Model>(saved).is_err());
    }
}
