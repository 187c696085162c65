// Rates over time, as curves for a few bands and as a heat map for many, and each population's mean.

const MOST_CURVES = 12;
const HEAT = ramp([255, 252, 240], [251, 214, 128], [238, 130, 62], [184, 50, 76], [92, 24, 98], [
  20,
  12,
  48,
]);

function showRates(section, { edges_ms, by_area, from_spikes, series }) {
  if (edges_ms.length < 2) return caption(section, "Nothing is committed in this span of time.");
  const source = from_spikes ? "" : ", from the counts that each window commits";
  const asCurves = series.length <= MOST_CURVES;
  const binMs = rough(edges_ms[1] - edges_ms[0]);
  caption(
    section,
    `The mean rate of each ${by_area ? "area" : "population"} in bins of ${binMs} ms${source}.`,
    asCurves
      ? "Each curve rises from 0 to the peak that is given on its right."
      : "The curve on top is the mean over all neurons.",
  );

  const neurons = sum(series.map((band) => band.neurons));
  const overall = edges_ms.slice(1).map((_, bin) =>
    sum(series.map((band) => band.rates_hz[bin] * band.neurons)) / neurons
  );
  const all = series.length > 1 ? [{ name: "all", rates_hz: overall, colour: INK }] : [];
  const curves = asCurves ? [...all, ...series.map((band) => ({ ...band, colour: colourOf(band) }))] : all;
  const cells = asCurves ? [] : series;
  const curveHeight = clamp(480 / curves.length, 44, asCurves ? 150 : 84);
  const cellHeight = Math.min(16, 640 / cells.length);

  // One to three decades: with fewer a steady rate would look like silence, and with more all looks alike.
  const firing = cells.flatMap((band) => band.rates_hz).filter(Boolean).sort((a, b) => a - b);
  const high = firing.at(-1) ?? 1;
  const low = clamp(firing[Math.floor(firing.length / 100)] ?? 0, high / 1000, high / 10);
  const heat = (hz) => HEAT(Math.log(hz / low) / Math.log(high / low));

  const height = curves.length * curveHeight + cells.length * cellHeight + MARGINS[0] + MARGINS[2];
  figure(section, "Rates over time", { height }, (plot) => {
    const x = plot.xAxis([edges_ms[0], edges_ms.at(-1)], "time (ms)");
    curves.forEach(({ name, rates_hz, colour }, row) => {
      const [top, floor, peak] = [
        plot.top + row * curveHeight,
        plot.top + (row + 1) * curveHeight - 6,
        greatest(rates_hz),
      ];
      const y = scale([0, peak], [floor, top + 2]);
      const points = rates_hz.flatMap((hz, bin) => {
        const [from, to] = [x(edges_ms[bin]), x(edges_ms[bin + 1])];
        return (to - from > 6 ? [from, to] : [(from + to) / 2]).map((across) => [across, y(hz)]);
      });
      plot.curve(points, floor, colour);
      plot.namesLeft([{ name, from: top, to: floor }]);
      plot.text(`${rough(peak)} Hz`, plot.right + 6, top + 6, { align: "left" });
    });
    const border = (row) => plot.top + curves.length * curveHeight + row * cellHeight;
    cells.forEach(({ rates_hz }, row) => {
      rates_hz.forEach((hz, bin) =>
        plot.box(x(edges_ms[bin]), border(row), x(edges_ms[bin + 1]), border(row + 1), heat(hz))
      );
    });
    plot.namesLeft(stretches(cells, border));
    return (across, down) => {
      const bin = edges_ms.findLastIndex((edge) => edge <= x.value(across));
      const band = curves[Math.floor((down - plot.top) / curveHeight)] ??
        cells[Math.floor((down - border(0)) / cellHeight)];
      return [
        `${band.name}: ${rough(band.rates_hz[bin])} Hz`,
        `${exact(edges_ms[bin])} to ${exact(edges_ms[bin + 1])} ms`,
      ];
    };
  });
  if (!asCurves) legend(section, [[HEAT.css, `${rough(high)} Hz, on a log scale`, `${rough(low)} or less`]]);
}

function showMeans(section, { edges_ms, estimated, means }) {
  if (edges_ms.length < 2) return section.remove();
  caption(
    section,
    `For each population, recorded or not, from ${exact(edges_ms[0])} to ${exact(edges_ms.at(-1))} ms.`,
    estimated ? "Where spikes were not read, a window that this span cuts counts with its mean rate." : "",
  );
  const few = means.length <= 16;
  const margins = MARGINS.with(0, 18).with(2, few ? 40 : 66);
  figure(section, "Mean rate of each population", { height: 250, margins }, (plot) => {
    const y = plot.yAxis([0, greatest(means.map((band) => band.rate_hz))], "rate (Hz)");
    const x = scale([0, means.length], [plot.left, plot.right]);
    const labels = stretches(means, x, 30);
    if (labels.length < means.length) legible(labels, 8).forEach(({ from }) => plot.down(from));
    plot.namesBelow(labels);
    const half = Math.min(36, (x(1) - x(0)) * 0.38);
    means.forEach(({ rate_hz }, index) => {
      plot.box(x(index + 0.5) - half, y(rate_hz), x(index + 0.5) + half, plot.bottom, colourOf(means[index]));
      if (few) plot.text(rough(rate_hz), x(index + 0.5), y(rate_hz) - 9, { colour: INK });
    });
    return (across) => {
      const { name, rate_hz, neurons } = means[Math.floor(x.value(across))];
      return [`${name}: ${rough(rate_hz)} Hz`, counted(neurons, "neuron")];
    };
  });
}

showRates(document.getElementById("rates"), report.rates);
showMeans(document.getElementById("means"), report.rates);
