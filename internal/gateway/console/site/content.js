// Plays, downloads and uploads files. A player or a download sends no token, so each gets a shared URL.

import { byId, html } from './dom.js';
import { legible, plural } from './format.js';
import * as gateway from './gateway.js';
import { searchAgain } from './logs.js';
import { folderOf, here, link } from './place.js';

const playSeconds = 12 * 3600;
const downloadSeconds = 3600;

// ffmpeg gives its uploads no type, so the name counts too.
const players = [
  ['video', /^video\/|mpegurl/i, /\.(m3u8|mp4|m4v|webm|mkv|mov|ogv)$/i],
  ['audio', /^audio\//i, /\.(mp3|m4a|aac|ogg|oga|opus|flac|wav)$/i],
  ['img', /^image\//i, /\.(jpe?g|png|gif|webp|avif)$/i],
];

const report = (id, text) => (byId(id).textContent = legible(text));
const reportUpload = (text, failed) => Object.assign(byId('uploaded'), { textContent: legible(text), className: failed ? 'bad' : 'quiet' });

let offers = new AbortController();

// A playlist's segments lie beside it, so its link opens more than the file, and the user is asked. A key that reaches only part of that folder shares its part.
async function sharePlaylist(bucket, key, seconds, signal) {
  const [{ prefix = '' }, folder] = [await gateway.access(), folderOf(key)];
  const scope = prefix.length > folder.length ? prefix : folder;
  const opened = scope ? `every file whose name begins with ${bucket}/${scope}` : `the whole bucket ${bucket}`;
  if (!confirm(legible(`To play a playlist, the console makes a link that opens ${opened} for ${seconds / 3600} hours, to anyone who has it. Make that link?`))) return undefined;
  return (await gateway.sharePrefix(bucket, scope, seconds, signal)) + encodeURIComponent(key.slice(scope.length));
}

// A player or a download would not say why its URL is refused.
const checkShared = (url, signal) => gateway.probe(url, signal).catch((error) => {
  throw error.status === 403 || error.status === 404 ? new Error(`It cannot be opened from here: ${error.message}. A link to another bucket's file opens only under its name there.`) : error;
});

async function play(bucket, key, type, tag, signal) {
  const share = /mpegurl/i.test(type) || /\.m3u8$/i.test(key) ? sharePlaylist : gateway.shareFile;
  const src = await share(bucket, key, playSeconds, signal);
  if (!src) return;
  await checkShared(src, signal);
  const player = html(tag, { src, controls: '', autoplay: '', alt: legible(key) });
  player.onerror = () => signal.aborted || report('file-note', 'This browser cannot play it.');
  byId('player').replaceChildren(player);
}

// A download has the stored bytes, so the name of an encoded file must say so.
const endings = new Map([['gzip', ['.gz', /\.(t?gz|gzip|svgz)$/i]], ['zstd', ['.zst', /\.(t?zst|zstd)$/i]], ['br', ['.br', /\.br$/i]]]);

async function download(bucket, key, encoding, signal) {
  const [ending, present] = endings.get(encoding?.toLowerCase()) ?? ['', /$/];
  const name = key.slice(folderOf(key).length) + (present.test(key) ? '' : ending);
  const url = await gateway.shareFile(bucket, key, downloadSeconds, signal);
  await checkShared(url, signal);
  html('a', { href: `${url}?download`, download: name }).click();
}

// withdrawContent ends what offerContent has begun.
export function withdrawContent() {
  offers.abort();
  offers = new AbortController();
  byId('player').replaceChildren();
  byId('play').hidden = byId('download').hidden = true;
}

export function offerContent(bucket, key, headers) {
  const [type, encoding] = [headers.get('Content-Type'), headers.get('Content-Encoding')];
  const { signal } = offers;
  const failed = (error) => signal.aborted || report('file-note', error.message);
  const [tag] = players.find(([, types, names]) => types.test(type) || names.test(key)) ?? [];
  Object.assign(byId('play'), { hidden: !tag, textContent: tag === 'img' ? 'Show' : 'Play', onclick: () => play(bucket, key, type, tag, signal).catch(failed) });
  Object.assign(byId('download'), { hidden: false, onclick: () => download(bucket, key, encoding, signal).catch(failed) });
}

const otherNames = (headers) => Number(headers?.get('Quarry-Other-Names') ?? 0);

// uploadOne reports whether the file was stored.
async function uploadOne(bucket, key, file) {
  const progress = (share) => reportUpload(`Uploading ${file.name}: ${Math.floor(100 * share)} %`);
  const found = await gateway.describe(bucket, key).catch((error) => (error.status === 404 ? undefined : Promise.reject(error)));
  const retained = found?.get('Quarry-Retained-Until');
  if (Date.parse(retained) > Date.parse(found?.get('Date'))) throw new Error(`it is retained until ${retained}, and cannot be replaced`);
  const expiry = found?.has('Quarry-Expires-At') ? ` It expires at ${found.get('Quarry-Expires-At')}. The new file will expire only as the bucket's rules say.` : '';
  const others = otherNames(found);
  const links = others > 0 ? ` It has ${plural(others, 'other name')}, whose content changes too.` : '';
  if (found && !confirm(`Replace ${legible(key)}?${links}${expiry}`)) return false;
  if (found && otherNames(await gateway.describe(bucket, key)) > others) throw new Error('it has got another name meanwhile');
  const unchanged = found && { 'If-Match': found.get('ETag'), ...(others === 0 && { 'Quarry-If-Only-Name': 'true' }) };
  await gateway.put(bucket, key, file, unchanged ?? { 'If-None-Match': '*' }, progress);
  return true;
}

async function upload(files) {
  const { bucket, prefix = '' } = here();
  const outcomes = [];
  let failed = false;
  byId('upload').disabled = true;
  for (const file of files) {
    const key = folderOf(prefix) + file.name;
    const stored = await uploadOne(bucket, key, file).catch((error) => error);
    failed ||= stored instanceof Error;
    outcomes.push(stored instanceof Error ? `${key} failed: ${stored.message}.` : `${key} was ${stored ? 'stored' : 'left as it is'}.`);
    if (stored === true && here().bucket === bucket) location.replace(link({ key }));
  }
  byId('upload').disabled = false;
  reportUpload(outcomes.join(' '), failed);
  if (here().view === 'logs' && !here().live) searchAgain();
}

byId('upload').onclick = () => byId('chosen').click();
byId('chosen').onchange = ({ target }) => {
  upload([...target.files]);
  target.value = '';
};
