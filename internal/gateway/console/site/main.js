import { showCluster } from './cluster.js';
import { byId, sleep } from './dom.js';
import { watchFile } from './file.js';
import { plural } from './format.js';
import * as gateway from './gateway.js';
import { offerBuckets, watchListing } from './listing.js';
import { here } from './place.js';

const statusPause = 2000;
const statusPatience = 5000;

function showPlace() {
  const { bucket, prefix, after, key } = here();
  for (const [page, shown] of [['cluster', !bucket], ['files', Boolean(bucket)]]) {
    byId(page).hidden = !shown;
    byId(`${page}-tab`).ariaCurrent = shown ? 'page' : null;
  }
  watchListing(bucket, prefix, after);
  watchFile(bucket, key);
}

function showHealth(mood, text) {
  Object.assign(byId('health'), { className: `pill ${mood}`, textContent: text });
  document.body.classList.toggle('stale', mood === 'bad');
}

function showStatus(status) {
  if (byId('console').hidden) {
    byId('console').hidden = false;
    addEventListener('hashchange', showPlace);
    showPlace();
  }
  showHealth(status.healthy ? 'good' : 'warn', status.healthy ? 'Healthy' : plural(status.problems.length, 'problem'));
  offerBuckets(status.buckets);
  showCluster(status);
}

// signOut loads the page anew, so that nothing of what the token saw stays in it.
function signOut(reason) {
  sessionStorage.clear();
  sessionStorage.setItem('refusal', reason);
  location.reload();
}

async function watchStatus() {
  for (;; await sleep(statusPause)) {
    const overdue = setTimeout(showHealth, statusPatience, 'bad', 'The gateway does not answer');
    const status = await gateway.status().catch((error) => error);
    clearTimeout(overdue);
    if (!(status instanceof Error)) showStatus(status);
    else if (status.status === 401 || status.status === 403) return signOut('That is not an admin token of this cluster.');
    else if (byId('console').hidden) return signOut(`The gateway could not be asked: ${status.message}`);
    else showHealth('bad', 'The gateway does not answer');
  }
}

byId('sign-out').onclick = () => signOut('');
byId('sign-in').onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', byId('token').value.trim());
  byId('sign-in').reset();
  byId('sign-in').hidden = true;
  watchStatus();
};
if (sessionStorage.getItem('token')) {
  watchStatus();
} else {
  byId('refusal').textContent = sessionStorage.getItem('refusal');
  byId('sign-in').hidden = false;
}
