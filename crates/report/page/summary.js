// The run in a few numbers.

function showSummary(header, run, epochs, { launch, note }) {
  const simulatedMs = run.committed_ms - run.start_ms;
  const perSecond = (total, format) => (simulatedMs ? format((total * 1e3) / simulatedMs) : "–");
  const state = !simulatedMs
    ? "Nothing is committed yet."
    : run.until_ms === null
    ? `Unfinished: committed through ${exact(run.committed_ms)} ms, and its script has not closed it.`
    : run.committed_ms >= run.until_ms
    ? `Finished at ${exact(run.committed_ms)} ms.`
    : `Unfinished: committed through ${exact(run.committed_ms)} of ${exact(run.until_ms)} ms.`;
  const origin = run.parent ? ` It continues ${run.parent} from ${exact(run.start_ms)} ms.` : "";
  const recoveries = epochs.recoveries
    ? ` It made ${counted(epochs.recoveries, "recovery", "recoveries")}.`
    : "";

  document.title = `${run.model} · Ranvier report`;
  add(header, "h1", { textContent: run.model });
  caption(header, state + origin + recoveries);
  if (run.changes_ms.length) {
    const times = listed(run.changes_ms.slice(0, 5).map((ms) => `${exact(ms)} ms`), run.changes_ms.length);
    const shown = `This page describes the one that held from ${exact(run.model_from_ms)} ms.`;
    const more = run.has_edits ? ", and a script may have edited it at other times" : "";
    caption(header, `The model was changed at ${times}${more}. ${shown}`);
  }
  if (note) caption(header, note);
  const list = (className, facts) => {
    const element = add(header, "dl", { className });
    for (const [name, value] of Object.entries(facts)) {
      const fact = add(element, "div");
      add(fact, "dt", { textContent: name });
      add(fact, "dd", { textContent: value });
    }
  };
  list("tiles", {
    neurons: amount(run.neurons),
    synapses: amount(run.synapses),
    simulated: simulatedMs < 1e4 ? `${exact(simulatedMs)} ms` : `${exact(simulatedMs / 1e3)} s`,
    spikes: amount(run.spikes),
    "mean rate": perSecond(run.spikes / run.neurons, (hz) => `${rough(hz)} Hz`),
    "a biological second": perSecond(run.wall_s, duration),
  });
  list("facts", {
    "spike digest": run.spike_digest,
    seed: run.trial ? `${run.seed}, trial ${run.trial}` : run.seed,
    step: `${run.dt_ms} ms`,
    populations: exact(run.populations),
    "synaptic events": amount(run.synaptic_events),
    [report.is_one_process ? "memory" : "largest rank"]: run.peak_rss_bytes ? `${rough(run.peak_rss_bytes / 2 ** 20)} MiB` : "–",
    version: `${run.version}, numerics ${run.numerics}`,
    ...launch && { "made by": `${launch.user}, ${new Date(launch.unix_ms).toISOString().slice(0, 10)}` },
    ...launch?.git && { git: launch.git.commit.slice(0, 12) + (launch.git.modified ? ", modified" : "") },
  });
}

showSummary(document.getElementById("summary"), report.summary, report.epochs, report.provenance);
