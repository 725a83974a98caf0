// One file's layout as it changes, with the earlier ones below it on the same scale.

import { offerContent, withdrawContent } from './content.js';
import { byId, figure, html, legendEntry } from './dom.js';
import { bytes, clock, count, day, legible, plural } from './format.js';
import * as gateway from './gateway.js';
import { kindOf, kinds, Pieces } from './pieces.js';
import { drawStrip } from './strip.js';
import { Watcher } from './watcher.js';

const layoutPause = 1000;
const keptLayouts = 10;
// A longer layout would take more memory than a tab can be expected to have.
const mostExtents = 500_000;
const hint = 'Point at a piece to see where it is stored. Scroll to zoom; double-click to see the whole.';

const watcher = new Watcher();
// The newest layout in full, and the outlines of it and those before it.
let layout;
let outlines = [];
let zoomed;

const wholeSize = () => Math.max(1, ...outlines.map(({ size }) => size));
const range = () => zoomed ?? { from: 0, to: wholeSize() };
const note = (text) => (byId('file-note').textContent = legible(text));

function draw() {
  if (outlines.length === 0) return;
  const { from, to } = range();
  const position = zoomed ? (offset) => `${count(offset)} B` : bytes;
  byId('ruler').replaceChildren(...[0, 1, 2, 3, 4].map((i) => html('span', {}, position(from + ((to - from) * i) / 4))));
  [byId('strip'), ...byId('earlier').querySelectorAll('canvas')].forEach((canvas, i) => drawStrip(canvas, outlines[i].pieces, range()));
}

function showFacts({ headers, extents, tier, links }) {
  const expires = headers.get('Quarry-Expires-At');
  const retained = headers.get('Quarry-Retained-Until');
  byId('file-facts').replaceChildren(
    figure('Size', bytes(Number(headers.get('Quarry-Size'))), `version ${headers.get('Quarry-Version')}`),
    figure('Pieces', count(extents.length), `on ${plural(new Set(extents.flatMap((extent) => extent.stores)).size, 'store')}`),
    figure('Tier', tier, plural(links, 'name')),
    figure('Expires', expires ? clock(expires) : 'never', expires ? day(expires) : ''),
    ...(retained ? [figure('Retained until', clock(retained), day(retained))] : []),
  );
  const counts = kinds.map(() => 0);
  for (const extent of extents) counts[kindOf(extent)]++;
  byId('kinds').replaceChildren(...kinds.map(({ colour, label }, kind) => legendEntry(colour, count(counts[kind]), label)));
}

function show(found) {
  const sameFile = found.headers.get('Quarry-File-Id') === layout?.headers.get('Quarry-File-Id');
  if (!sameFile) [outlines, zoomed] = [[], undefined];
  const outline = { pieces: new Pieces(found.extents), size: Number(found.headers.get('Quarry-Size')), time: Date.now() };
  if (outlines.length > 0 && outline.pieces.grewFrom(outlines[0].pieces)) outlines.shift();
  outlines = [outline, ...outlines].slice(0, keptLayouts);
  layout = found;
  if (byId('file').hidden) note('');
  byId('file').hidden = byId('repack').hidden = false;
  showFacts(found);
  byId('strip').ariaLabel = plural(found.extents.length, 'piece');
  byId('earlier').replaceChildren(...outlines.slice(1).flatMap(({ pieces, time }) =>
    [html('canvas'), html('p', { class: 'quiet' }, html('span', {}, clock(time)), plural(pieces.count, 'piece'))]));
  draw();
}

function hide(reason) {
  byId('file').hidden = true;
  note(reason);
}

async function look(bucket, key, signal) {
  const headers = await gateway.describe(bucket, key, signal);
  const extents = Number(headers.get('Quarry-Extents'));
  offerContent(bucket, key, headers);
  if (extents <= mostExtents) return show(await gateway.layout(bucket, key, signal));
  byId('repack').hidden = false;
  hide(`It has ${count(extents)} pieces, and will be drawn once it has no more than ${count(mostExtents)}.`);
}

async function repack(bucket, key) {
  const { signal } = watcher;
  byId('repack').disabled = true;
  note('Repacking…');
  const outcome = await gateway.repack(bucket, key, signal).then(() => 'Repacked.', (error) => `Not repacked: ${error.message}`);
  if (signal.aborted) return;
  byId('repack').disabled = false;
  note(outcome);
}

export function watchFile(bucket, key) {
  if (!watcher.begin(bucket, key)) return;
  [layout, outlines] = [undefined, []];
  withdrawContent();
  byId('file-name').textContent = key ? legible(`${bucket}/${key}`) : 'Layout';
  byId('piece').textContent = hint;
  Object.assign(byId('repack'), { hidden: true, disabled: false, onclick: () => repack(bucket, key) });
  hide(key ? 'Reading its layout…' : 'Choose a file, to watch its pieces being written and repacked.');
  if (!bucket || !key) return;
  watcher.repeat(layoutPause, (signal) => look(bucket, key, signal),
    (error) => hide(error.status === 404 ? 'There is no such file.' : error.message));
}

function offsetAt(event) {
  const { from, to } = range();
  return from + (event.offsetX / byId('strip').clientWidth) * (to - from);
}

function describePiece(offset) {
  const extent = layout.extents[outlines[0].pieces.after(offset)];
  if (!extent || extent.offset > offset) return offset < outlines[0].size ? 'A gap, which reads as zeros.' : 'Past the end of the file.';
  const compression = extent.encoding === 'zstd' && `${bytes(extent.stored_length)} with zstd`;
  const storage = [kinds[kindOf(extent)].label, compression, extent.redundancy].filter(Boolean).join(', ');
  return `${bytes(extent.length)} at ${count(extent.offset)}, ${storage}: chunk ${extent.chunk} on ${extent.stores.join(', ')}.`;
}

const strip = byId('strip');
strip.onpointermove = strip.onpointerdown = (event) => (byId('piece').textContent = describePiece(offsetAt(event)));
strip.onpointerleave = () => (byId('piece').textContent = hint);
strip.onwheel = (event) => {
  event.preventDefault();
  const [{ from, to }, centre] = [range(), offsetAt(event)];
  const narrowest = 16;
  const factor = Math.max(2 ** (event.deltaY / 200), narrowest / (to - from));
  zoomed = { from: Math.max(centre - (centre - from) * factor, 0), to: Math.min(centre + (to - centre) * factor, wholeSize()) };
  if (zoomed.to - zoomed.from >= wholeSize()) zoomed = undefined;
  draw();
};
strip.ondblclick = () => {
  zoomed = undefined;
  draw();
};
addEventListener('resize', draw);
