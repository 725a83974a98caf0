// The nodes twice: a map that takes in hundreds at a glance, and a table with the worst first.

import { byId, html } from './dom.js';
import { bytes, count, percent } from './format.js';

const roles = { meta: 'Metadata', gateway: 'Gateways', repacker: 'Repackers', store: 'Stores, filled as their disks are' };
const nearlyFull = 0.85;
// The map has every node. Laying out a row for each would hold the page up at every status.
const mostRows = 50;
const alphabet = new Intl.Collator('en', { numeric: true });

const holdsSlabs = (node) => node.role === 'store' && node.up;
const fullness = (node) => (holdsSlabs(node) ? node.stored_bytes / (node.stored_bytes + node.free_bytes) || 0 : 0);

function condition(node) {
  if (!node.up) return { rank: 2, mood: 'bad', word: 'down' };
  if (node.disk === 'failed') return { rank: 2, mood: 'bad', word: 'disk failed' };
  if (node.draining) return { rank: 1, mood: 'warn', word: 'draining' };
  if (node.disk === 'foreign') return { rank: 2, mood: 'bad', word: 'foreign folder' };
  if (node.disk === 'full') return { rank: 1, mood: 'warn', word: 'full' };
  if (fullness(node) > nearlyFull) return { rank: 1, mood: 'warn', word: 'nearly full' };
  return { rank: 0, mood: 'good', word: 'up' };
}

const byText = (text) => (a, b) => alphabet.compare(text(a), text(b));
const largestFirst = (number) => (a, b) => number(b) - number(a);
const byName = byText((node) => node.name);
const place = (node) => (node.zone ? `${node.zone}/${node.rack}` : node.rack);
const ofStores = (text) => (node) => (holdsSlabs(node) ? text(node) : '');
const columns = [
  { title: 'Node', order: byName, cell: (node) => node.name },
  { title: 'State', order: largestFirst((node) => condition(node).rank), cell: (node) => html('span', { class: condition(node).mood }, condition(node).word) },
  { title: 'Rack', order: byText(place), cell: place },
  { title: 'Leads', order: largestFirst((node) => node.leads), cell: (node) => (node.role === 'meta' ? count(node.leads) : '') },
  { title: 'Memory', order: largestFirst((node) => node.memory_bytes), cell: (node) => (node.up ? bytes(node.memory_bytes) : '') },
  { title: 'Stored', order: largestFirst((node) => node.stored_bytes), cell: ofStores((node) => bytes(node.stored_bytes)) },
  { title: 'Free', order: largestFirst((node) => node.free_bytes), cell: ofStores((node) => bytes(node.free_bytes)) },
  { title: 'Full', order: largestFirst(fullness), cell: ofStores((node) => percent(fullness(node))) },
];

let nodes = [];
let sortedBy = columns[1];
// A node keeps its cell from one status to the next, and so its focus and its tooltip.
let cells = new Map();

function matches(node) {
  const wanted = byId('node-filter').value.trim();
  const exact = cells.has(wanted);
  return exact ? node.name === wanted : [node.name, node.role, place(node), condition(node).word].some((text) => text.includes(wanted));
}

function buildMap() {
  cells = new Map(nodes.map(({ name }) => [name, html('button', { value: name })]));
  byId('node-map').style.setProperty('--side', nodes.length > 100 ? '12px' : '26px');
  byId('node-map').replaceChildren(...Object.entries(roles).flatMap(([role, title]) => {
    const members = nodes.filter((node) => node.role === role);
    return members.length ? [html('h3', {}, title), html('div', { class: 'cells' }, ...members.map(({ name }) => cells.get(name)))] : [];
  }));
}

function draw() {
  if (nodes.length !== cells.size || !nodes.every(({ name }) => cells.has(name))) buildMap();
  const chosen = new Set(nodes.filter(matches));
  for (const node of nodes) {
    const [cell, { mood, word }] = [cells.get(node.name), condition(node)];
    cell.className = `cell ${mood} ${chosen.has(node) ? '' : 'dimmed'}`;
    cell.title = `${node.name}: ${word}`;
    cell.style.setProperty('--fill', holdsSlabs(node) && mood !== 'bad' ? `${Math.max(100 * fullness(node), 8)}%` : '100%');
  }
  columns.forEach((column, i) => (byId('node-columns').children[i].ariaSort = column === sortedBy ? 'other' : null));
  byId('node-rows').replaceChildren(...[...chosen].sort(sortedBy.order).slice(0, mostRows).map((node) =>
    html('tr', {}, ...columns.map(({ cell }) => html('td', {}, cell(node))))));
  byId('node-count').textContent = chosen.size > mostRows ? `The first ${mostRows} of ${count(chosen.size)}; sort or filter for others` : '';
}

export function showNodes(reported) {
  nodes = reported.toSorted(byName);
  draw();
}

byId('node-columns').append(...columns.map((column) => {
  const button = html('button', { class: 'plain' }, column.title);
  button.onclick = () => {
    sortedBy = column;
    draw();
  };
  return html('th', {}, button);
}));
byId('node-filter').oninput = draw;
byId('node-map').onclick = ({ target }) => {
  if (!cells.has(target.value)) return;
  byId('node-filter').value = byId('node-filter').value === target.value ? '' : target.value;
  draw();
};
