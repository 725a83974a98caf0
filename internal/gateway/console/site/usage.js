import { byId } from './dom.js';
import { bytes, percent, plural } from './format.js';
import * as gateway from './gateway.js';
import { Watcher } from './watcher.js';

const usagePause = 5000;

const watcher = new Watcher();
// Only admins may ask.
let forbidden = false;

function describe({ usage, quota_bytes: quota }) {
  if (!usage) return '';
  const charged = usage.bytes + (usage.trash_bytes ?? 0) + (usage.upload_bytes ?? 0);
  const ofQuota = quota ? `, and uses ${percent(charged / quota)} of its quota of ${bytes(quota)}` : '';
  return `The bucket has ${bytes(usage.bytes)} in ${plural(usage.files, 'file')}${ofQuota}.`;
}

export function watchUsage(bucket) {
  if (!watcher.begin(bucket)) return;
  byId('usage').textContent = '';
  if (!bucket) return;
  watcher.repeat(usagePause, async (signal) => {
    if (!forbidden) byId('usage').textContent = describe(await gateway.describeBucket(bucket, signal));
  }, ({ status }) => {
    forbidden = status === 403;
    byId('usage').textContent = '';
  });
}
