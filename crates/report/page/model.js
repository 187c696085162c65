// What was simulated: equations, parameters, input and projections.

/** Long decimals, such as those of a computed weight, are cut to six digits. */
const shortened = (text) => text.replace(/\b\d+\.\d{7,}\b/g, (number) => Number(Number(number).toPrecision(6)));

function showNeuronModel(section, { name, neurons, texts, columns }) {
  const title = add(section, "h3", { textContent: `${name} ` });
  add(title, "small", { textContent: counted(neurons, "neuron") });
  const definition = add(section, "dl", { className: "definition" });
  for (const [label, text] of texts) {
    add(definition, "dt", { textContent: label });
    add(definition, "dd", { textContent: text });
  }

  // A value that all populations share is given once, and only the others get a table.
  const sets = columns.first.map(({ populations, values }) => ({ populations, values: new Map(values) }));
  const names = [...new Set(sets.flatMap(({ values }) => [...values.keys()]))];
  const isShared = (name) => sets.every(({ values }) => values.get(name) === sets[0].values.get(name));
  const shared = add(section, "dl", { className: "parameters" });
  for (const name of names.filter(isShared)) {
    const parameter = add(shared, "div");
    add(parameter, "dt", { textContent: name });
    add(parameter, "dd", { textContent: shortened(sets[0].values.get(name)) });
  }
  if (sets.length === 1) return;
  const differing = names.filter((name) => !isShared(name));
  table(section, "wordy", sets, {
    populations: ({ populations }) => listed(populations.first, populations.count),
    ...Object.fromEntries(differing.map((name) => [name, ({ values }) => shortened(values.get(name) ?? "–")])),
  });
  if (columns.count > sets.length) {
    caption(section, `These are the first ${sets.length} of ${exact(columns.count)} sets of parameters.`);
  }
}

/** A table that is folded away if it is long. `headings` gives the field of the rows under each. */
function showEntries(section, noun, { first, count }, headings) {
  if (!count) return;
  const details = add(section, "details", { open: count <= 12 });
  const which = first.length < count ? `, of which these are the first ${first.length}` : "";
  add(details, "summary", { textContent: counted(count, noun) + which });
  const filled = Object.entries(headings).filter(([, field]) => first.some((row) => row[field]));
  const columns = filled.map(([heading, field]) => [heading, (row) => shortened(row[field])]);
  table(details, "wordy", first, Object.fromEntries(columns));
}

function showModel(section, { neuron_models, inputs, projections }) {
  caption(
    section,
    "Plain numbers are in ms, mV, pA, nS and pF, and the rates of inputs in Hz. Defaults are included.",
    neuron_models.first.length < neuron_models.count &&
      `These are the first ${neuron_models.first.length} of ${neuron_models.count} neuron models.`,
  );
  neuron_models.first.forEach((model) => showNeuronModel(section, model));
  showEntries(section, "input", inputs, { population: "population", kind: "kind", details: "details" });
  showEntries(section, "projection", projections, {
    source: "source",
    target: "target",
    rule: "rule",
    weight: "weight",
    "delay (ms)": "delay",
    also: "other",
  });
}

showModel(document.getElementById("model"), report.model);
