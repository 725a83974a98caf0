import { byId, html } from './dom.js';
import { bytes, legible, plural } from './format.js';
import * as gateway from './gateway.js';
import { here, link } from './place.js';
import { Watcher } from './watcher.js';

const pageFiles = 200;
const listPause = 5000;

const watcher = new Watcher();
let page = { files: [] };
let offered;

function draw() {
  const { key: chosen, after } = here();
  byId('keys').replaceChildren(...page.files.map(({ key, size }) =>
    html('a', { href: link({ key }), title: legible(key), 'aria-current': key === chosen ? 'true' : undefined },
      html('bdi', {}, legible(key)), html('span', { class: 'quiet' }, bytes(size)))));
  Object.assign(byId('first-page'), { href: link({ after: '' }), hidden: !after });
  Object.assign(byId('next-page'), { href: link({ after: page.next }), hidden: !page.next });
}

function show(found, remark) {
  byId('listed').textContent = remark;
  if (JSON.stringify(found) === JSON.stringify(page)) return;
  page = found;
  draw();
}

export function watchListing(bucket, prefix = '', after = '') {
  draw();
  if (!watcher.begin(bucket, prefix, after) || !bucket) return;
  byId('bucket').value = bucket;
  if (document.activeElement !== byId('prefix')) byId('prefix').value = prefix;
  show({ files: [] }, 'Listing…');
  watcher.repeat(listPause, async (signal) => {
    const found = await gateway.list(bucket, { prefix, after, limit: pageFiles }, signal);
    show(found, plural(found.files.length, 'file'));
  }, (error) => show({ files: [] }, legible(error.message)));
}

export function offerBuckets(buckets) {
  if (offered === buckets.join('/')) return;
  offered = buckets.join('/');
  byId('bucket').replaceChildren(...buckets.map((bucket) => html('option', {}, bucket)));
  byId('bucket').value = here().bucket ?? '';
}

byId('bucket').onchange = ({ target }) => location.assign(link({ bucket: target.value, after: '', key: '' }));
byId('prefix').oninput = ({ target }) => location.replace(link({ prefix: target.value, after: '' }));
