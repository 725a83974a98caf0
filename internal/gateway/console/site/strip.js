import { kinds } from './pieces.js';

// A piece at least this many pixels wide is drawn by itself, with a gap after it.
const ownWidth = 3;

// drawStrip draws the pieces within a range of bytes. Those too narrow to tell apart
// share a bar, so the work of drawing is bounded by the pixels, not by the pieces.
export function drawStrip(canvas, pieces, { from, to }) {
  const ratio = devicePixelRatio;
  const [width, height] = [canvas.clientWidth, canvas.clientHeight];
  Object.assign(canvas, { width: width * ratio, height: height * ratio });
  const pen = canvas.getContext('2d');
  const style = getComputedStyle(canvas);
  const colours = kinds.map(({ colour }) => style.getPropertyValue(`--${colour}`));
  const x = (offset) => Math.round(Math.min(Math.max((offset - from) / (to - from), 0), 1) * width);

  for (let first = pieces.after(from); first < pieces.count && pieces.starts[first] < to; ) {
    const left = x(pieces.starts[first]);
    let [last, kind] = [first, pieces.kinds[first]];
    const narrow = (i) => x(pieces.ends[i]) - x(pieces.starts[i]) < ownWidth;
    while (narrow(first) && last + 1 < pieces.count && pieces.starts[last + 1] < to && x(pieces.ends[last + 1]) - left <= ownWidth) {
      kind = Math.min(kind, pieces.kinds[++last]); // The least settled piece must not be hidden.
    }
    pen.fillStyle = colours[kind];
    pen.fillRect(Math.min(left, width - 1) * ratio, 0, Math.max(x(pieces.ends[last]) - left - 1, 1) * ratio, height * ratio);
    first = last + 1;
  }
}
