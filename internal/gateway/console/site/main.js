import { showCluster } from './cluster.js';
import { byId, sleep } from './dom.js';
import { watchFile } from './file.js';
import { legible, plural } from './format.js';
import * as gateway from './gateway.js';
import { offerBuckets, watchListing } from './listing.js';
import { watchLogs } from './logs.js';
import { here, link } from './place.js';
import { watchUsage } from './usage.js';

const statusPause = 2000;
const statusPatience = 5000;

let firstBucket;
let keyPrefix = '';

function showPlace() {
  const place = here();
  const page = place.bucket ? (place.view === 'logs' ? 'logs' : 'files') : 'cluster';
  const bucket = place.bucket ?? firstBucket;
  byId('files-tab').href = link({ bucket, view: '' });
  byId('logs-tab').href = link({ bucket, view: 'logs' });
  if (page === 'cluster' && byId('cluster-tab').hidden) return location.replace(byId('logs-tab').href);
  if (place.bucket && !(place.prefix ?? '').startsWith(keyPrefix)) return location.replace(link({ prefix: keyPrefix, after: '' }));
  for (const tab of ['cluster', 'files', 'logs']) byId(`${tab}-tab`).ariaCurrent = tab === page ? 'page' : null;
  const shown = { cluster: page === 'cluster', files: page !== 'cluster', layout: page === 'files', logs: page === 'logs' };
  for (const id in shown) byId(id).hidden = !shown[id];
  watchListing(place.bucket, place.prefix, place.after);
  watchUsage(place.bucket);
  watchFile(shown.layout && bucket, place.key);
  watchLogs(shown.logs ? place : {});
}

function showHealth(mood, text) {
  Object.assign(byId('health'), { className: `pill ${mood}`, textContent: text });
  document.body.classList.toggle('stale', mood === 'bad');
}

function open(buckets) {
  firstBucket = buckets.includes('default') ? 'default' : buckets[0] ?? 'default';
  offerBuckets(buckets);
  if (!byId('console').hidden) return;
  byId('console').hidden = false;
  byId('sign-in').hidden = true;
  addEventListener('hashchange', showPlace);
  showPlace();
}

function showStatus(status) {
  open(status.buckets);
  showHealth(status.healthy ? 'good' : 'warn', status.healthy ? 'Healthy' : plural(status.problems.length, 'problem'));
  showCluster(status);
}

function showAccess({ buckets, write, prefix = '', expires }) {
  keyPrefix = prefix;
  document.body.classList.toggle('read-only', !write);
  open(buckets);
  const limits = [write ? 'Read and write' : 'Read only', prefix && `under ${legible(prefix)}`, expires && `until ${expires}`];
  showHealth('quiet', limits.filter(Boolean).join(' '));
}

// refresh shows the cluster to a key that may see it, and to any other its buckets.
function refresh() {
  if (byId('cluster-tab').hidden) return gateway.access().then(showAccess, showFailure);
  return gateway.status().then(showStatus, (error) => {
    if (error.status !== 403) return showFailure(error);
    byId('cluster-tab').hidden = true;
    return refresh();
  });
}

// signOut loads the page anew, so that nothing of what the token saw stays in it.
function signOut(reason) {
  sessionStorage.clear();
  sessionStorage.setItem('refusal', reason);
  location.reload();
}

function showFailure({ status, message }) {
  if (status === 401) signOut('That is not a token of this cluster, or it has expired.');
  else if (status === 403) signOut('That key cannot read, so the console has nothing to show it.');
  else if (byId('console').hidden) signOut(`Not signed in: ${message}.`);
  else showTrouble(status ? message : undefined);
}

function showTrouble(reason = 'the gateway does not answer') {
  const text = legible(reason[0].toUpperCase() + reason.slice(1));
  showHealth('bad', text);
  byId('refusal').textContent = `${text}. Waiting…`;
  Object.assign(byId('sign-in'), { hidden: !byId('console').hidden, inert: true });
}

async function watchStatus() {
  for (; sessionStorage.getItem('token'); await sleep(statusPause)) {
    let waiting = true;
    const overdue = setTimeout(async () => {
      const reason = await gateway.whyUnready().catch(() => {});
      if (waiting) showTrouble(reason);
    }, statusPatience);
    await refresh();
    waiting = false;
    clearTimeout(overdue);
  }
}

byId('sign-out').onclick = () => signOut('');
byId('sign-in').onsubmit = (event) => {
  event.preventDefault();
  const token = byId('token').value.trim();
  byId('sign-in').reset();
  if (!/^[!-~]+$/.test(token)) { // A browser refuses to send some other characters.
    byId('refusal').textContent = 'That is not a token: a token is one word, of plain letters, digits and punctuation.';
    return;
  }
  sessionStorage.setItem('token', token);
  byId('sign-in').inert = true;
  watchStatus();
};
if (sessionStorage.getItem('token')) {
  watchStatus();
} else {
  byId('refusal').textContent = sessionStorage.getItem('refusal');
  byId('sign-in').hidden = false;
}
