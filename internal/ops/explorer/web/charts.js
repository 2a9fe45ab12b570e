import { count, duration, html, show, svg } from "./dom.js";

const beats = 60;
const height = 100;

/** Returns a round number that no value exceeds. */
function ceiling(values) {
  const most = Math.max(1, ...values);
  const magnitude = 10 ** Math.floor(Math.log10(most));
  return [1, 2, 4, 6, 10].find((step) => step * magnitude >= most) * magnitude;
}

function line(values, top, tone) {
  const point = (value, n) => `${beats - values.length + n},${(height * (1 - value / top)).toFixed(1)}`;
  const steps = values.map((value, n) =>
    value === null ? "" : `${(values[n - 1] ?? null) === null ? "M" : "L"}${point(value, n)}h0`,
  );
  return svg("path", { class: tone, d: steps.join("") });
}

/** Each series is a field of the pulses, its label and its tone. */
function chart(pulses, series, format) {
  const valuesOf = (field) => pulses.map((pulse) => pulse[field]);
  const top = ceiling(series.flatMap(([field]) => valuesOf(field)));
  const figures = series.map(([field, label, tone]) => {
    const now = pulses.at(-1)?.[field] ?? null;
    return html("p", { class: tone }, html("strong", {}, now === null ? "–" : format(now)), label);
  });
  const plot = svg(
    "svg",
    { viewBox: `0 0 ${beats - 1} ${height}`, preserveAspectRatio: "none", "aria-hidden": true },
    svg("path", { class: "grid", d: [0, height / 2, height].map((y) => `M0,${y}H${beats - 1}`).join("") }),
    series.toReversed().map(([field, , tone]) => line(valuesOf(field), top, tone)),
  );
  const axis = (name, labels) =>
    html(
      "div",
      { class: name },
      labels.map((label) => html("span", {}, label)),
    );
  return [
    html("div", { class: "figures" }, figures),
    html("div", { class: "plot" }, axis("values", [format(top), "0"]), plot, axis("times", [`${beats} s ago`, "now"])),
  ];
}

export function showCharts({ pulses, auditor }) {
  const heading = (title, detail) => html("h2", {}, title, html("small", {}, detail));
  const whose = auditor === false ? "your attempts a second" : "attempts a second";
  const rates = [
    ["committed", "committed", "good"],
    ["failed", "failed", "bad"],
  ];
  const delays = [
    ["medianMs", "median", "accent"],
    ["tailMs", "99th percentile", "warning"],
  ];
  show(
    "throughput",
    heading("Throughput", pulses.at(-1)?.sampled ? `${whose}, from a sample` : whose),
    chart(pulses, rates, count),
  );
  show("latency", heading("Latency", "of deals across ledgers, from start to commit"), chart(pulses, delays, duration));
}
