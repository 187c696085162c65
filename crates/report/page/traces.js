// The recorded variables of a few neurons, and the signals of a few populations, one variable at a time.

function showTraces(section, variables, dtMs, what) {
  if (!variables.length) return section.remove();
  choices(section, variables, variables[0], ({ name }) => name, (variable, stage) => {
    const { name, unit, from_ms, to_ms, recorded, lines } = variable;
    const values = lines.flatMap(({ points }) => points.map(([, value]) => value));
    if (!values.length) return caption(stage, `No sample of ${name} is committed in this span of time.`);
    const who = lines.length < recorded ? `${lines.length} of the ${amount(recorded)} recorded ${what}s` : "";
    caption(
      stage,
      `${name} of ${who || counted(recorded, `recorded ${what}`)}, from ${exact(from_ms)} to ${exact(to_ms)} ms.`,
    );
    const colours = [BLUE, RED, TEAL];
    const labels = lines.map(({ population, neuron }) => population + (neuron === null ? "" : `, neuron ${neuron}`));
    figure(stage, `Traces of ${name}`, { height: 280 }, (plot) => {
      const y = plot.yAxis([Math.min(...values), Math.max(...values)], unit ? `${name} (${unit})` : name);
      const x = plot.xAxis([from_ms, to_ms], "time (ms)");
      lines.forEach(({ points }, index) =>
        plot.line(points.map(([step, value]) => [x(from_ms + step * dtMs), y(value)]), colours[index])
      );
      return (across) => {
        const now = (x.value(across) - from_ms) / dtMs;
        const near = ({ points }) => points.find(([step]) => step >= now) ?? points.at(-1);
        const readings = lines.map((line, index) => near(line) && `${labels[index]}: ${near(line)[1]} ${unit}`);
        return [`about ${x.value(across).toFixed(1)} ms`, ...readings.filter(Boolean)];
      };
    });
    legend(stage, labels.map((label, index) => [colours[index], label]));
  });
}

showTraces(document.getElementById("traces"), report.traces, report.summary.dt_ms, "neuron");
showTraces(document.getElementById("signals"), report.signals, report.summary.dt_ms, "population");
