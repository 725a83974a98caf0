import { html, legendEntry, svg } from './dom.js';
import { bytes, clock } from './format.js';

const margin = { left: 52, bottom: 18 };
const shortestMilliseconds = 60_000;
// Points further apart than this are not joined: nobody was looking in between.
const longestStep = 15_000;

// ceiling is a round number at or above a value, whose half is round too.
function ceiling(value, format) {
  if (format === bytes) return 2 ** Math.ceil(Math.log2(Math.max(value, 1024)));
  if (value === 0) return 2;
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value * 0.999);
}

// runs splits points wherever a value is unknown.
function runs(points, value) {
  const all = [];
  points.forEach((point, i) => {
    if (value(point) === undefined) return;
    const last = points[i - 1];
    if (!last || value(last) === undefined || point.time - last.time > longestStep) all.push([]);
    all.at(-1).push(point);
  });
  return all;
}

// A Plot draws series over time. Each has a label, a colour and a function of a point.
export class Plot {
  #format;
  #remark = html('span', { class: 'quiet' });
  #legend = html('ul', { class: 'legend' });
  #drawing = svg('svg', { role: 'img' });
  #points = [];
  #series = [];
  #pointer;

  constructor(id, title, format) {
    this.#format = format;
    this.#drawing.ariaLabel = title;
    this.#drawing.onpointermove = (event) => this.#point(event.clientX - this.#drawing.getBoundingClientRect().left);
    this.#drawing.onpointerleave = () => this.#point(undefined);
    this.element = html('article', { id, class: 'card plot' },
      html('div', { class: 'heading' }, html('h2', {}, title), this.#remark), this.#legend, this.#drawing);
    new ResizeObserver(() => requestAnimationFrame(() => this.#draw())).observe(this.element);
  }

  show(points, series, remark = '') {
    [this.#points, this.#series, this.#remark.textContent] = [points, series, remark];
    this.#draw();
  }

  #point(x) {
    this.#pointer = x;
    this.#draw();
  }

  #draw() {
    const { width, height } = this.#drawing.getBoundingClientRect();
    const points = this.#points;
    if (width === 0 || points.length === 0) return;
    const end = points.at(-1).time;
    const span = Math.max(end - points[0].time, shortestMilliseconds);
    const top = ceiling(Math.max(0, ...this.#series.flatMap(({ value }) => points.map((point) => value(point) ?? 0))), this.#format);
    const x = (time) => width - ((end - time) / span) * (width - margin.left);
    const y = (value) => (1 - value / top) * (height - margin.bottom);

    const shapes = [0, top / 2, top].flatMap((level) => [
      svg('line', { x1: margin.left, x2: width, y1: y(level), y2: y(level) }),
      svg('text', { x: margin.left - 8, y: y(level) + 3.5, 'text-anchor': 'end' }, level ? this.#format(level) : '0'),
    ]);
    ['start', 'middle', 'end'].forEach((anchor, i) => {
      const time = end - span + (span * i) / 2;
      shapes.push(svg('text', { x: x(time), y: height, 'text-anchor': anchor }, clock(time)));
    });
    for (const { colour, value } of this.#series) {
      for (const run of runs(points, value)) {
        const trace = `M${run.map((point) => `${x(point.time)},${y(value(point))}`).join('L')}h0`;
        shapes.push(svg('g', { '--colour': `var(--${colour})` },
          svg('path', { class: 'area', d: `${trace}V${y(0)}H${x(run[0].time)}Z` }), svg('path', { class: 'trace', d: trace })));
      }
    }
    const read = points.find((point) => x(point.time) >= this.#pointer) ?? points.at(-1);
    if (this.#pointer !== undefined) shapes.push(svg('line', { class: 'cursor', x1: x(read.time), x2: x(read.time), y1: 0, y2: y(0) }));
    this.#drawing.replaceChildren(...shapes);
    this.#legend.replaceChildren(...this.#series.map(({ label, colour, value }) =>
      legendEntry(colour, value(read) === undefined ? '–' : this.#format(value(read)), label)));
  }
}
