//! What is different for a launch that a machine serves for a controller.

use ranvier_epoch::{OPEN_END, Settings};
use ranvier_store::Store;
use tokio::sync::mpsc::UnboundedSender;

use crate::control::{Invitation, ToController};
use crate::local_ranks::RankProcesses;
use crate::resources::LayoutRequest;

/// What stays on a machine from one launch to the next.
pub struct Resident<'a> {
    pub(crate) ranks: &'a mut RankProcesses,
    pub(crate) controller: UnboundedSender<ToController>,
    /// The number of the present one.
    pub(crate) launch: u64,
    pub(crate) invitation: &'a Invitation,
    /// The store of the last launch that has computed anything.
    pub(crate) tested_store: &'a mut Option<String>,
    pub(crate) lost_machines: usize,
    /// What was available before any rank took its share.
    pub(crate) memory_bytes: u64,
}

impl Resident<'_> {
    /// Lets a launch count on the memory that the ranks hold already.
    pub fn shape(&self, layout: &mut LayoutRequest) {
        layout.memory_bytes.get_or_insert(self.memory_bytes);
    }

    pub(super) fn adjust(&self, settings: &mut Settings, store: &Store) {
        settings.controller = (settings.until == OPEN_END).then(|| self.invitation.controller_id());
        if settings.machines > 1 {
            settings.invitation = Some(self.invitation.for_guests());
        }
        settings.is_store_tested = *self.tested_store == Some(store.to_string());
        settings.lost_machines = self.lost_machines;
    }
}
