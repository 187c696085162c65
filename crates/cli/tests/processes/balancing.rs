//! The balancer with real ranks.

use serde_json::json;

use crate::lab::{Lab, eventually};
use crate::moving::epochs;

/// No theory gives the rates of these neurons, so the first plan takes the two populations for equally busy.
#[test]
fn an_uneven_plan_is_mended_without_waiting_for_a_commit() {
    let cells = |name, current| json!({"name": name, "size": 2000, "model": "izhikevich", "params": {"I_e": current}});
    let own = |name| json!({"source": name, "target": name, "rule": {"fixed_indegree": 5000}, "weight": 1e-9, "delay": 5});
    let model = json!({"populations": [cells("busy", 100), cells("silent", 0)], "projections": [own("busy"), own("silent")]});
    let lab = Lab::with_model(&model.to_string());
    let _run = lab.start_run("store", "--ranks 2 --window 1e7");
    eventually("the run to begin", || !lab.status("store").is_null());
    eventually("another plan", || epochs(&lab).len() > 1);
}
