//! Keeps a rank's cores awake, except while other programs want them.

use std::time::Instant;

use ranvier_engine::Engine;

use crate::host::awake::{AwakeCores, allowed_cores};
use crate::host::other_programs::OtherPrograms;

pub struct KeepingAwake {
    cores: AwakeCores,
    others: OtherPrograms,
    /// What the engine was last told.
    are_awake: Option<bool>,
}

impl KeepingAwake {
    pub fn start() -> Self {
        Self { cores: AwakeCores::start(), others: OtherPrograms::on(allowed_cores()), are_awake: None }
    }

    /// Call it before each batch of steps that the `engine` takes.
    pub fn renew(&mut self, engine: &mut dyn Engine, now: Instant) {
        let are_awake = !self.others.are_busy(now);
        if self.are_awake.replace(are_awake) != Some(are_awake) {
            engine.set_cores_stay_awake(are_awake);
        }
        if are_awake {
            self.cores.renew();
        }
    }
}
