//! Completing an edit of weights with the ranges in which it leaves its lists.

use ranvier_model::Edit;

use super::Controller;
use crate::live::{ControlError, Script};

impl Controller {
    /// The `edit` with its ranges, or `None` if those have to be [asked for](Self::with_asked_ranges).
    pub fn with_known_ranges(&self, edit: &Edit) -> Result<Option<Edit>, ControlError> {
        let (editor, now) = (&self.stage.editor, self.step());
        let is_known = editor.range_query(edit, now)?.is_none();
        Ok(is_known.then(|| editor.with_ranges(edit.clone(), now, None)).transpose()?)
    }

    /// The `edit` with the ranges that the ranks find. It is not made yet.
    pub async fn with_asked_ranges(
        &mut self,
        edit: Edit,
        script: &mut dyn Script,
    ) -> Result<Edit, ControlError> {
        // A script that only follows a run without such answers needs none.
        if self.is_in_the_past(script).await?
            && self.course.past.as_ref().is_some_and(|it| !it.history.header().saves_ranges())
        {
            return Ok(edit);
        }
        let answer = match self.stage.editor.range_query(&edit, self.step())? {
            Some(query) => Some(self.get(&query, script).await?),
            None => None,
        };
        Ok(self.stage.editor.with_ranges(edit, self.step(), answer.as_ref())?)
    }
}
