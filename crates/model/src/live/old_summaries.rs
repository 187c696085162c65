//! Completing the summaries of lists in a model that an earlier release has stored. Those lack a digest for each column.

use serde_json::{Value as Json, json};

use super::histories::is_set_list;
use crate::error::Result;
use crate::{Model, Network};

impl Model {
    /// Whether it has a list with assignments and weights of its own that an earlier release has summarised. Its summary then
    /// cannot tell whether another list has the same weights.
    pub fn has_old_summaries(&self) -> bool {
        self.tree["projections"].as_array().into_iter().flatten().any(has_old_summary)
    }

    /// Completes those summaries from the lists of its `network`.
    pub fn complete_summaries(&mut self, network: &Network) -> Result<()> {
        for projection in network.projections.iter().filter(|it| it.is_static_list()) {
            let table = &mut self.tree["projections"][projection.number];
            if let Some(list) = projection.rule.list().filter(|_| has_old_summary(table)) {
                table["rule"]["list"]["column_digests"] = json!(list.summary()?.column_digests);
            }
        }
        Ok(())
    }
}

fn has_old_summary(table: &Json) -> bool {
    let list = &table["rule"]["list"];
    is_set_list(table) && list["weight"].is_array() && list.get("column_digests").is_none()
}
