// A dot for each spike, and a row for each neuron of a sample.

function showRaster(section, { from_ms, to_ms, bands, neurons, steps }, dtMs) {
  if (!bands.length) return caption(section, "No spikes were recorded.");
  if (from_ms === to_ms) return caption(section, "Nothing is committed in this span of time.");
  const rows = neurons.flatMap((ids, band) => ids.map((neuron) => ({ neuron, band })));
  const all = sum(bands.map((band) => band.neurons));
  const sample = `${exact(rows.length)} evenly spaced neurons, of the ${amount(all)} that were recorded`;
  const who = rows.length < all ? sample : counted(all, "recorded neuron");
  caption(
    section,
    `Every spike from ${exact(from_ms)} to ${exact(to_ms)} ms of ${who}.`,
    "Excitatory populations are blue, and inhibitory ones red.",
  );

  const firstRow = (band) => sum(neurons.slice(0, band).map((ids) => ids.length));
  const height = clamp(rows.length * 14 + 60, 140, bands.length > 24 ? 860 : 540);
  figure(section, "Raster of spikes", { height }, (plot) => {
    const x = plot.xAxis([from_ms, to_ms], "time (ms)");
    const y = scale([0, rows.length], [plot.top, plot.bottom]);
    const labels = stretches(bands, (band) => y(firstRow(band)));
    plot.namesLeft(labels);
    legible(labels, 6).forEach(({ from }) => plot.across(from));
    const half = Math.max(0.75, (y(1) - y(0)) * 0.4);
    steps.forEach((train, row) => {
      for (const step of train) {
        const [across, down] = [x(from_ms + step * dtMs), y(row + 0.5)];
        plot.box(across - 0.75, down - half, across + 0.75, down + half, colourOf(bands[rows[row].band]));
      }
    });
    return (across, down) => {
      const { neuron, band } = rows[Math.floor(y.value(down))];
      return [`${bands[band].name}, neuron ${neuron}`, `${x.value(across).toFixed(1)} ms`];
    };
  });
}

showRaster(document.getElementById("raster"), report.raster, report.summary.dt_ms);
