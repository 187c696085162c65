//! Reading the network: from the ranks, or from what the store has.

use std::sync::Arc;

use ranvier_model::{Answer, Query};
use ranvier_request::other_numerics;

use super::Controller;
use crate::control::encode;
use crate::live::past::{end_of_run, question, start_of_changed_run};
use crate::live::{ControlError, Script};
use crate::{Error, Replay};

/// A larger answer is not saved, and a script that is run again has it computed.
const LARGEST_SAVED_ANSWER: usize = 256 << 10;

impl Controller {
    /// Reads the network as it is now.
    pub async fn get(&mut self, query: &Query, script: &mut dyn Script) -> Result<Answer, ControlError> {
        self.stage.network().check_query(query)?;
        let Some(pieces) = self.stage.network().pieces_of(query)? else {
            let may_recur = self.stage.input.edits.is_empty() && !matches!(query, Query::Ranges(_));
            return self.get_at_once(query, may_recur, script).await;
        };
        let (mut synapses, known) = (Vec::new(), self.course.answers.len());
        for piece in &pieces {
            if let Answer::Weights(more) = self.get_at_once(piece, false, script).await? {
                synapses.extend(more);
            }
            self.course.answers.truncate(known);
        }
        Ok(Answer::Weights(synapses))
    }

    /// Has the ranks answer a whole `query`. If it `may_recur`, they do so again after the next steps.
    async fn get_at_once(
        &mut self,
        query: &Query,
        may_recur: bool,
        script: &mut dyn Script,
    ) -> Result<Answer, ControlError> {
        let (asked, usual) = (encode(query), &mut self.course.usual_queries);
        if may_recur && usual.iter().all(|(usual, _)| *usual != asked) {
            usual.push((asked.clone(), query.clone()));
        }
        let answer = loop {
            if let Some((_, answer)) = self.course.answers.iter().find(|(known, _)| *known == asked) {
                break answer.clone();
            } else if self.is_in_the_past(script).await? {
                let (past, stage) = (self.course.past.as_mut().expect("the script is in it"), &self.stage);
                self.asked.hold(Some(past.history.run())).await;
                let (answer, is_saved) = past.answer(stage, self.asked.network(stage), query).await?;
                past.warn_of_numerics(is_saved, script)?;
                break answer;
            } else if let Some(answer) = self.read_stored_state(query).await? {
                break answer;
            }
            self.instruct(self.step(), vec![(asked.clone(), query.clone())], None, script).await?;
        };
        let (question, saved, answers) =
            (question(&self.stage.input, &asked), encode(&answer), &mut self.stage.input.answers);
        if saved.len() <= LARGEST_SAVED_ANSWER && answers.iter().all(|(known, _)| *known != question) {
            answers.push((question, saved));
        }
        Ok(answer)
    }

    /// The answer to a `query`, if the store has the present state in a run that no launch of this model could open.
    async fn read_stored_state(&mut self, query: &Query) -> Result<Option<Answer>, Error> {
        let step = self.step();
        if self.course.steered.is_some() {
            return Ok(None);
        }
        // A later model may be the run's. Its launch then opens the run, and so makes that give way as it did the first time.
        let first = self.stage.first.clone();
        self.course
            .stored_state
            .take_if(|(model, replay)| replay.step() != step || !Arc::ptr_eq(model, &first));
        if self.course.stored_state.is_none() {
            self.course.stored_state = self.stored_state().await?.map(|replay| (first, replay));
        }
        let Some((_, replay)) = &mut self.course.stored_state else { return Ok(None) };
        Ok(Some(replay.read_with(&self.asked.network(&self.stage).await?, query)?))
    }

    /// No launch goes on with a run of other numerics or one that has just run away, or begins one with another model.
    async fn stored_state(&mut self) -> Result<Option<Replay>, Error> {
        let (step, Self { asked, stage, machines, .. }) = (self.step(), &*self);
        let Some(run) = self.run_id() else {
            if asked.options.request.overwrite || machines.opened.is_some() {
                // The launch replaces the run then.
                return Ok(None);
            }
            return start_of_changed_run(&asked.store, asked.experiment(stage), step).await;
        };
        let store = asked.store.of_run(run);
        let is_old = store.header().await?.is_some_and(|header| other_numerics(&header).is_some());
        if is_old || self.runaway_at_end().await?.is_some() {
            end_of_run(&store, step).await
        } else {
            Ok(None)
        }
    }
}
