// Line plots of the last few minutes, in SVG.

// The time axis starts at minSpanMillis, and grows to maxSpanMillis as it fills.
const minSpanMillis = 30_000, maxSpanMillis = 300_000;
// A line is broken where there was no sample for maxGapMillis.
const maxGapMillis = 10_000;
const width = 360, height = 112, left = 48, top = 8, bottom = height - 18;

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

// element takes children that are nodes or text, never markup.
export const element = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const shape = (tag, attributes, ...children) => fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const formatRate = n => (n >= 1000 ? +(n / 1000).toFixed(1) + "k" : String(+n.toFixed(n < 10 ? 1 : 0)));
export const formatSeconds = s => (s >= 1 ? +s.toFixed(1) + " s" : formatRate(s * 1000) + " ms");

export function formatBytes(n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${(n / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// ceiling returns a round number, with a round half, that is at least n.
function ceiling(n) {
  if (n <= 0) return 1;
  const power = 10 ** Math.floor(Math.log10(n));
  return [1, 1.2, 1.6, 2, 3, 4, 6, 8, 10].find(step => step * power >= n) * power;
}

export class Plot {
  #samples = [];

  // Each series is a function from what add is given to a number, or to null.
  constructor(title, format, series) {
    Object.assign(this, {title, format, series});
    this.figure = element("figure", {class: "card"});
    this.#draw(performance.now());
  }

  add(input) {
    const now = performance.now();
    this.#samples = this.#samples.filter(sample => now - sample.time <= maxSpanMillis);
    this.#samples.push({time: now, values: Object.values(this.series).map(measure => measure(input))});
    this.#draw(now);
  }

  #draw(now) {
    const span = Math.max(minSpanMillis, now - (this.#samples[0]?.time ?? now));
    const most = ceiling(Math.max(0, ...this.#samples.flatMap(sample => sample.values)));
    const x = time => width - 2 - ((now - time) / span) * (width - 2 - left);
    const y = value => bottom - (value / most) * (bottom - top);
    const names = Object.keys(this.series);

    const legend = names.map((name, i) => {
      const value = this.#samples.at(-1)?.values[i] ?? null;
      return element("span", {class: "series" + i}, name, " ", element("b", {}, value === null ? "–" : this.format(value)));
    });
    const grid = [0, most / 2, most].flatMap(value => [
      shape("line", {x1: left, x2: width, y1: y(value), y2: y(value)}),
      shape("text", {x: left - 6, y: y(value) + 3, "text-anchor": "end"}, value ? this.format(value) : "0"),
    ]);
    this.figure.replaceChildren(
      element("figcaption", {}, element("b", {class: "grow"}, this.title), ...legend),
      shape("svg", {viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": this.title},
        ...grid,
        shape("text", {x: left, y: height - 3}, `${Math.round(span / 1000)} s ago`),
        shape("text", {x: width, y: height - 3, "text-anchor": "end"}, "now"),
        ...names.map((_, i) => shape("path", {class: "series" + i, d: this.#line(i, x, y)})).reverse()),
    );
  }

  // A line starts with a step of no length, so that a lone sample shows as a dot.
  #line(i, x, y) {
    let path = "", last = -Infinity;
    for (const {time, values} of this.#samples) {
      if (values[i] === null) {
        last = -Infinity;
        continue;
      }
      const point = `${x(time).toFixed(1)} ${y(values[i]).toFixed(1)}`;
      path += time - last > maxGapMillis ? `M${point}h0` : `L${point}`;
      last = time;
    }
    return path;
  }
}
