// The pane of log lines. It keeps the newest, and stays at its end unless the reader has scrolled away.

import { byId, html } from './dom.js';
import { count, legible } from './format.js';

export const keptLines = 5000;
const shownCharacters = 4000;

const pane = byId('lines');
let lastKey;

function lineOf({ line, offset, truncated, context, apart }) {
  const text = line.slice(0, shownCharacters).split('\t').map(legible).join('\t');
  const rest = truncated || line.length > shownCharacters ? html('span', { class: 'quiet' }, ' … (download the file for the rest)') : '';
  return html('p', { title: `At byte ${count(offset)}`, class: [context && 'quiet', apart && 'apart'].filter(Boolean).join(' ') }, text, rest);
}

export function clearLines() {
  pane.replaceChildren();
  lastKey = undefined;
}

// owners has what each line was added for.
const owners = new WeakMap();

// addLines returns the element of the last.
export function addLines(records, owner) {
  for (const record of records) {
    if (record.key !== lastKey) pane.append(html('section', {}, html('h3', {}, legible(record.key))));
    lastKey = record.key;
    owners.set(pane.lastChild.appendChild(lineOf(record)), owner);
  }
  return pane.lastChild?.lastChild;
}

export function removeLine(line) {
  const section = line.parentNode;
  if (!section) return;
  line.remove();
  if (section.childElementCount > 1) return;
  if (section === pane.lastChild) lastKey = undefined;
  section.remove();
}

export function removeLines(owner) {
  for (const line of pane.querySelectorAll('p')) if (owners.get(line) === owner) removeLine(line);
}

export const amendLine = (element, record) => element.replaceChildren(...lineOf(record).childNodes);

// whileFollowing makes a change, drops the oldest lines, and keeps the end in sight if it was. It reports whether it has dropped any.
export function whileFollowing(change) {
  const atEnd = pane.scrollHeight - pane.scrollTop - pane.clientHeight < 40;
  change();
  const dropped = [...pane.querySelectorAll('p')].slice(0, -keptLines);
  dropped.forEach(removeLine);
  if (atEnd) pane.scrollTop = pane.scrollHeight;
  return dropped.length > 0;
}
