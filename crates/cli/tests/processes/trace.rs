//! The timeline that `--trace` writes.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use ranvier_epoch::Timing;
use serde_json::Value;

use crate::lab::{Lab, results};

/// The events in all files of the directory `trace`, joined as the documentation says.
pub fn joined_events(lab: &Lab) -> Vec<Value> {
    let join = "echo '['; tail -qn +2 trace/*.json";
    let joined = Command::new("sh").args(["-c", join]).current_dir(lab.path("")).output().unwrap();
    // Viewers drop the last comma and add the closing bracket themselves.
    let text = String::from_utf8(joined.stdout).unwrap();
    serde_json::from_str(&format!("{}]", text.strip_suffix(",\n").unwrap())).unwrap()
}

fn timings(lab: &Lab, store: &str) -> Vec<Timing> {
    let records = fs::read_dir(lab.path(store).join("log")).unwrap();
    let records = records.map(|file| fs::read(file.unwrap().path()).unwrap());
    let records = records.map(|bytes| serde_json::from_slice::<Value>(&bytes).unwrap());
    let timings = records.filter_map(|record| record.pointer("/body/record/commit/timing").cloned());
    timings.map(|timing| serde_json::from_value(timing).unwrap()).collect()
}

#[test]
fn a_trace_of_two_machines_accounts_for_all_of_each_rank_s_time() {
    let lab = Lab::new();
    let line = "run model --out store --duration 200 --window 50 --machines 2 --min-machines 2 --ranks 2 \
                --threads 1 --address 127.0.0.1 --placement interleaved --no-replan --timeout 1000 --trace trace";
    for mut machine in [(); 2].map(|()| lab.start(line, "summary")) {
        assert_eq!(machine.exit_code(), Some(0));
    }
    assert_eq!(results(&lab.status("store")), results(&lab.run("untraced", 200.0, "")));
    assert_eq!(fs::read_dir(lab.path("trace")).unwrap().count(), 2);

    let (events, timings) = (joined_events(&lab), timings(&lab, "store"));
    let number =
        |event: &Value, key: &str| event[key].as_u64().expect("a fraction would be rounded by viewers");
    let mut spans_by_rank = BTreeMap::<u64, Vec<&Value>>::new();
    for span in events.iter().filter(|event| event["ph"] == "X") {
        spans_by_rank.entry(number(span, "tid") - 1).or_default().push(span);
    }
    assert_eq!(spans_by_rank.keys().copied().collect::<Vec<_>>(), [0, 1, 2, 3]);

    let mut named_waits = 0;
    for (rank, spans) in spans_by_rank {
        let title = events.iter().find(|event| event["name"] == "thread_name" && event["tid"] == rank + 1);
        assert!(title.unwrap()["args"]["name"].as_str().unwrap().starts_with(&format!("rank {rank} on ")));
        for pair in spans.windows(2) {
            assert_eq!(number(pair[0], "ts") + number(pair[0], "dur"), number(pair[1], "ts"), "{pair:?}");
        }
        let steps: Vec<_> = spans.iter().map(|span| number(&span["args"], "step")).collect();
        assert!(steps.is_sorted() && steps.last() == Some(&2000));

        let names = spans.iter().map(|span| span["name"].as_str().unwrap());
        for peer in names.filter_map(|name| name.strip_prefix("wait for rank ")) {
            assert!(matches!(peer.parse::<u64>(), Ok(peer) if peer < 4 && peer != rank), "{rank} for {peer}");
            named_waits += 1;
        }

        // Only rounding sets the two apart: half a microsecond for each phase of each window, and one at either end.
        let phases = timings
            .iter()
            .flat_map(|it| [&it.update_us, &it.deliver_us, &it.exchange_us, &it.wait_us, &it.commit_us]);
        let recorded_us: u64 = phases.map(|times_us| times_us[rank as usize]).sum();
        let traced_us: u64 = spans.iter().map(|span| number(span, "dur")).sum();
        assert!(traced_us.abs_diff(recorded_us) <= 12, "{traced_us} traced, {recorded_us} recorded");
    }
    assert!(named_waits > 0);
}

#[test]
fn a_link_with_the_name_of_the_timeline_is_not_followed() {
    let lab = Lab::new();
    fs::create_dir(lab.path("timeline")).unwrap();
    fs::write(lab.path("private"), "thesis").unwrap();
    let line = format!(
        "ln -s ../private timeline/$(uname -n)-$$.json && exec {} run model --out run --duration 10 --threads 1 --trace timeline",
        env!("CARGO_BIN_EXE_ranvier")
    );
    assert!(
        Command::new("sh").args(["-c", &line]).current_dir(lab.path("")).output().unwrap().status.success()
    );
    assert_eq!(fs::read_to_string(lab.path("private")).unwrap(), "thesis");
}
