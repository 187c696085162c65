//! The advice for a launch that asks for more of a run of other numerics, which this release never extends.

use ranvier_model::Step;
use ranvier_store::{LogSummary, Store};

use crate::numerics::draws_alike;
use crate::{Error, Experiment, RunName, RunRequest, differences_after, last_inputs_within};

impl Experiment {
    /// How a user can take the run of `log` from a committed `step` on to `until`, which is [`Step::MAX`] for a closed loop.
    /// The advice has a command only if that gives a fork with this very model.
    pub(crate) async fn way_to_go_on(
        &self,
        store: &Store,
        log: &LogSummary,
        step: Step,
        until: Step,
    ) -> Result<String, Error> {
        let (header, ms) = (log.header(), log.header().time_grid().ms(step));
        let only =
            format!("only a release of numerics version {} can take it beyond {ms} ms", header.numerics);
        if !draws_alike(header.numerics) || step == 0 {
            return Ok(only);
        }
        let parent = format!("{store}@{ms}");
        let has_last_inputs = !last_inputs_within(store, log, step..step + 1).await?.is_empty();
        let caveat = "which lacks what a script has set in the run at that time";
        if until == Step::MAX || self.request.as_ref().is_some_and(|it| it.is_of_script) {
            let was_edited_last = has_last_inputs || log.change().is_some_and(|change| change.step == step);
            let fork = if was_edited_last { format!("a fork, {caveat}") } else { "a fork".to_owned() };
            return Ok(format!(
                "{only}; to go on from there in {fork}, give the simulation a new store and start_from={parent:?}"
            ));
        }
        let (request, words) = self.fork_command(store, &parent, header.time_grid().ms(until));
        let fork = Box::pin(request.resolve()).await?.experiment;
        let mut differences = differences_after(header, &fork.model, &self.model, step);
        if fork.network.rate_limit_hz != self.network.rate_limit_hz {
            differences.push("it has another rate_limit".into());
        }
        if differences.is_empty() {
            let command = shlex::try_join(words.iter().map(String::as_str)).expect("a command has no NUL");
            return Ok(format!("{only}; to go on from there in a fork, give `{command}`"));
        }
        let fork = if has_last_inputs {
            format!("a fork of its model, {caveat},")
        } else {
            "a fork of its model".into()
        };
        Ok(format!(
            "{only}, and {fork} would be another experiment ({}); to go on, start a new store from {parent} with a model \
             that has what this one lacks",
            differences.join(", ")
        ))
    }

    /// A request for a fork of the run in `store`, and the words of its command. If this launch was given as a command, they
    /// are that command's, so the fork keeps all its options. Any other launch has no lasting file, so the store is the model.
    fn fork_command(&self, store: &Store, parent: &str, duration_ms: f64) -> (RunRequest, Vec<String>) {
        let place = store.to_string();
        let typed = self.request.as_deref().and_then(|request| {
            let words = shlex::split(&request.caller.command)?;
            words.starts_with(&["ranvier".into(), "run".into()]).then(|| (request.clone(), words))
        });
        let (request, typed) = typed.unwrap_or_else(|| {
            let request = RunRequest { model: RunName::parse(&place), ..RunRequest::default() };
            (
                request,
                ["ranvier", "run", &place, "--duration", &duration_ms.to_string()].map(String::from).into(),
            )
        });
        let (mut typed, mut words) = (typed.into_iter(), Vec::new());
        while let Some(word) = typed.next() {
            match word.split('=').next() {
                Some("--out" | "--from" | "--change-at") if !word.contains('=') => _ = typed.next(),
                Some("--out" | "--from" | "--change-at" | "--overwrite") => {}
                _ => words.push(word),
            }
        }
        let stem = place.trim_end_matches('/');
        // The name beside that of a whole bucket would be another bucket, which may be a stranger's.
        let is_bucket = stem.strip_prefix("s3://").is_some_and(|rest| !rest.contains('/'));
        let out = format!("{stem}{}continued", if is_bucket { '/' } else { '-' });
        words.extend(["--from", parent, "--out", &out].map(String::from));
        let parent = Some(RunName::parse(parent));
        (RunRequest { parent, out, change_at_ms: None, overwrite: false, ..request }, words)
    }
}
