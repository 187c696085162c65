//! What a controller does for its machines between two calls of the script.

use ranvier_epoch::Instruction;
use tokio::task::yield_now;

use super::Controller;

impl Controller {
    /// Has all steps so far committed, and does not wait for that.
    pub async fn begin_commit(&mut self) {
        let step = self.step();
        if let Some(launch) = self.course.steered.as_mut().filter(|it| it.steering.committed() < step) {
            launch.steering.give(Instruction::ending_window(step));
            self.attend().await;
        }
    }

    /// Call this now and then between other calls. A recovery cannot begin without it, so a stop after a loss could not commit.
    /// It waits for nothing, and leaves all that the script has to hear of to the next call.
    pub async fn attend(&mut self) {
        let Some(launch) = self.course.steered.as_mut().filter(|_| self.machines.is_launched()) else {
            return;
        };
        serve_connections().await;
        launch.answer_new_epochs(&mut self.machines);
        serve_connections().await;
    }
}

/// The runtime takes one turn to find the sockets that are ready, and one to run their tasks.
async fn serve_connections() {
    yield_now().await;
    yield_now().await;
}
