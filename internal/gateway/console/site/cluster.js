import { byId, figure, html } from './dom.js';
import { bytes, count, percent, plural, roughly, seconds } from './format.js';
import { History } from './history.js';
import { showNodes } from './nodes.js';
import { Plot } from './plot.js';

const mostProblems = 4;
const causeColours = { extents: 'red', size: 'amber', expiry: 'blue', horizon: 'violet', links: 'lime', tier: 'teal', file: 'pink' };

const history = new History();
const plots = {
  appends: new Plot('appends', 'Appends', roughly),
  latency: new Plot('latency', 'Append latency', seconds),
  garbage: new Plot('garbage', 'Garbage waiting', bytes),
  swaps: new Plot('swaps', 'Repacks', roughly),
  backlog: new Plot('backlog', 'Repack backlog', roughly),
  refusals: new Plot('refusals', 'Refused repacks, by what changed', roughly),
};
byId('plots').append(...Object.values(plots).map((plot) => plot.element));

function showPlots({ repack }) {
  const { points } = history;
  const series = (name, colour, label) => ({ label, colour, value: (point) => point[name] });
  const causes = Object.keys(repack.refused_by_cause).filter((cause) => points.some((point) => point.refusals?.[cause]));
  const refused = (cause) => (point) => point.refusals && (point.refusals[cause] ?? 0);
  const refusals = causes.map((cause) => ({ label: cause, colour: causeColours[cause] ?? 'sand', value: refused(cause) }));
  const rewriting = `rewriting ${bytes(points.at(-1).rewritten ?? 0)}/s`;

  plots.appends.show(points, [series('appends', 'amber', 'a second')], 'all gateways');
  plots.latency.show(points, [series('p50', 'teal', 'median'), series('p99', 'violet', '99th percentile')], 'of each request');
  plots.garbage.show(points, [series('garbage', 'sand', 'that no file needs')], 'copies not counted');
  plots.swaps.show(points, [series('swaps', 'teal', 'swaps a minute')], repack.paused ? 'paused' : rewriting);
  plots.backlog.show(points, [series('backlog', 'blue', 'files')], repack.overdue_seconds >= 1 ? `${seconds(repack.overdue_seconds)} late` : 'on time');
  plots.refusals.show(points, causes.length > 0 ? refusals : [{ label: 'refused', colour: 'quiet', value: refused() }], 'a minute');
}

function showTotals(status) {
  const stores = status.nodes.filter((node) => node.role === 'store' && node.up);
  const free = stores.reduce((sum, store) => sum + store.free_bytes, 0);
  const up = status.nodes.filter((node) => node.up).length;
  const { repack } = status;
  byId('totals').replaceChildren(
    figure('Nodes up', `${count(up)} of ${count(status.nodes.length)}`, `${plural(stores.length, 'store')} among them`),
    figure('Files', count(status.files), status.silent_shards ? `without ${plural(status.silent_shards, 'shard')}` : `in ${plural(status.buckets.length, 'bucket')}`),
    figure('Their size', bytes(status.logical_bytes), `${bytes(status.written_bytes)} ever written`),
    figure('Stored', bytes(status.stored_bytes), 'with all copies'),
    figure('Free', bytes(free), `stores are ${percent(status.stored_bytes / (status.stored_bytes + free) || 0)} full`),
    figure('Repacks', count(repack.committed), `${count(repack.refused)} refused`),
  );
}

function showProblems(problems) {
  const lines = problems.slice(0, mostProblems).map(({ what, doing, advice }) =>
    html('li', {}, html('b', {}, what), html('span', { class: 'quiet' }, `${doing} ${advice}`)));
  if (problems.length > mostProblems) lines.push(html('li', {}, `And ${count(problems.length - mostProblems)} more, which "quarry status" lists.`));
  byId('problems').replaceChildren(...lines);
}

function showZones(status) {
  byId('zones').hidden = !status;
  if (!status) return;
  const verdict = status.redundant ? 'The cluster can do without any one.' : status.gaps.join(' ');
  byId('zones').replaceChildren(
    html('div', { class: 'heading' }, html('h2', {}, 'Zones'), html('span', { class: status.redundant ? 'quiet' : 'warn' }, `${verdict} ${status.imbalance ?? ''}`)),
    html('dl', { class: 'figures' }, ...status.zones.map((zone) =>
      figure(zone.name, zone.state, `${count(zone.stores)} stores, ${bytes(zone.stored_bytes)} stored, ${bytes(zone.free_bytes)} free`))),
  );
}

export function showCluster(status) {
  history.add(status, Date.now());
  showProblems(status.problems);
  showTotals(status);
  showZones(status.zones);
  showPlots(status);
  showNodes(status.nodes);
}
