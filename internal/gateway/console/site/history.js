// The cluster reports only totals. Rates and percentiles are the differences between
// two statuses, and are left undefined where those cannot be compared.

const keptMilliseconds = 15 * 60_000;
// Repacks come in bursts, so their rates look back over several statuses.
const lookBack = 5;

// percentile interpolates within a histogram's bucket, as Prometheus does.
function percentile(share, bounds, counts) {
  let rank = share * counts.reduce((sum, count) => sum + count, 0);
  if (rank === 0) return undefined;
  for (const [i, bound] of bounds.entries()) {
    const lower = bounds[i - 1] ?? 0;
    if (rank <= counts[i]) return lower + ((bound - lower) * rank) / counts[i];
    rank -= counts[i];
  }
  return bounds.at(-1);
}

// appendsBetween takes each gateway by its own clock, and leaves out one that restarted.
function appendsBetween(before, after) {
  const earlier = new Map(before.nodes.map((node) => [node.name, node.appends]));
  let rate;
  let bounds = [];
  const counts = [];
  for (const { name, appends: now } of after.nodes) {
    const then = earlier.get(name);
    const appended = (now?.count ?? 0) - (then?.count ?? 0);
    if (!(now?.seconds > then?.seconds) || appended < 0) continue;
    rate = (rate ?? 0) + appended / (now.seconds - then.seconds);
    bounds = now.bounds_seconds;
    now.requests.forEach((count, i) => (counts[i] = (counts[i] ?? 0) + count - then.requests[i]));
  }
  return { appends: rate, p50: percentile(0.5, bounds, counts), p99: percentile(0.99, bounds, counts) };
}

function repacksBetween(before, after) {
  if (before.silent_shards || after.silent_shards) return {};
  const perMinute = (total) => (60_000 * ((total(after.repack) ?? 0) - (total(before.repack) ?? 0))) / (after.time - before.time);
  const causes = Object.keys(after.repack.refused_by_cause);
  return {
    swaps: perMinute((repack) => repack.committed),
    rewritten: perMinute((repack) => repack.bytes_written) / 60,
    refusals: Object.fromEntries(causes.map((cause) => [cause, perMinute((repack) => repack.refused_by_cause[cause])])),
  };
}

export class History {
  points = [];
  #recent = [];

  add(status, time) {
    const now = { ...status, time };
    const point = { time };
    if (!status.silent_shards) Object.assign(point, { backlog: status.repack.backlog_files, garbage: status.garbage_bytes });
    if (this.#recent.length > 0) Object.assign(point, appendsBetween(this.#recent.at(-1), now), repacksBetween(this.#recent[0], now));
    this.#recent = [...this.#recent, now].slice(-lookBack);
    this.points = [...this.points.filter((kept) => kept.time > time - keptMilliseconds), point];
  }
}
