//! Each mistake gets one message with the place, the problem and the fix.

use ranvier_model::{ErrorKind, Model, PathKey};

use crate::{cases, edited};

#[test]
fn bad_models_get_these_messages() {
    for (overrides, expected) in cases(include_str!("errors.txt")) {
        let message = edited(overrides).and_then(|model| model.check()).map_err(|error| error.to_string());
        assert_eq!(message.err().as_deref(), Some(expected), "after {overrides}");
    }
}

#[test]
fn bad_text_is_located() {
    let table = [
        ("a.json", "{\"dt\": 0.1,\n \"dt\": 1}", "line 2, column 5: dt: duplicate key; keep only one"),
        ("a.json", "{\"populations\": [{\"size\": NaN}]}", "line 1, column 27: populations.0.size: NaN and"),
        ("a.json", "{\"dt\": -Infinity}", "line 1, column 9: dt: NaN and infinity are not allowed; give"),
        ("a.json", "{\"dt\": 1e999}", "line 1, column 12: dt: number out of range"),
        ("a.json", "{\"dt\": 1,\n}", "line 2, column 1: trailing comma; make this valid JSON"),
        ("a.json", "", "line 1, column 1: EOF while parsing a value"),
        ("a.json", "[]", "a list is not allowed here; give a table with keys from name, dt"),
        (
            "a.json",
            "{\"populatoins\": []}",
            "populatoins: unknown key \"populatoins\"; did you mean \"populations\"?",
        ),
        ("a.toml", "dt = 1\ndt = 2", "line 2, column 1: duplicate key; keep only one"),
        ("a.toml", "[[populations]]\nsize = nan", "line 2, column 8: populations.0.size: NaN and infinity"),
        ("a.toml", "name = \"é", "line 1, column 10: "),
        ("a.toml", "name\u{a0}= \"m\"", "line 1, column 5: there is a special space (U+00A0); type a plain"),
        ("a.toml", "name = \"é\" 1 # ü", "line 1, column 12: unexpected"),
        (
            "a.toml",
            "dt = \u{2212}1",
            "line 1, column 6: \u{2212} (U+2212) is not a plain character; type - in",
        ),
        ("a.json", "{“dt”: 1}", "line 1, column 2: “ (U+201C) is not a plain character; type \" in"),
        (
            "a.toml",
            "V_th = inf",
            "line 1, column 8: V_th: NaN and infinity are not allowed; give a finite number, which",
        ),
        (
            "a.toml",
            "max = inf",
            "line 1, column 7: max: NaN and infinity are not allowed; give a finite number, or leave",
        ),
        ("a", "dt = 0.1", "\"populations\" is missing; add it"),
    ];
    let folder = tempfile::tempdir().unwrap();
    for (file, text, expected) in table {
        let path = folder.path().join(file);
        std::fs::write(&path, text).unwrap();
        let message = Model::load(&path).and_then(|model| model.check()).unwrap_err().to_string();
        assert!(message.starts_with(&format!("{}: {expected}", path.display())), "{message}");
    }
    assert_eq!(Model::load(&folder.path().join("absent.json")).unwrap_err().kind, ErrorKind::File);
}

#[test]
fn endless_nesting_is_an_error() {
    assert!(Model::from_json(&"[".repeat(100_000)).is_err());
    assert!(Model::from_toml(&format!("a = {}", "[".repeat(100_000))).is_err());
}

#[test]
fn the_place_is_data_too() {
    let error = edited("projections.2.target=V1/i").unwrap().check().unwrap_err();
    assert_eq!(error.kind, ErrorKind::UnknownName);
    assert_eq!(
        error.place.path,
        [PathKey::Name("projections".into()), PathKey::Index(2), PathKey::Name("target".into())]
    );
    assert_eq!(error.place.owner.as_deref(), Some("thalamus->V1/i"));
}

#[test]
fn durations_must_lie_on_the_grid() {
    let network = edited("").unwrap().check().unwrap();
    let steps = |ms| network.whole_steps("a duration", ms).map_err(|error| error.to_string());
    assert_eq!([0.0, 0.3, 1000.0, 123_456_789.1].map(steps), [0, 3, 10_000, 1_234_567_891].map(Ok));
    assert_eq!(
        steps(0.25).unwrap_err(),
        "a duration of 0.25 ms is not a whole number of steps of 0.1 ms; give 0.2 or 0.3"
    );
    assert!([-1.0, f64::NAN, f64::INFINITY, 1e9].into_iter().all(|ms| steps(ms).is_err()));
}
