// The log viewer: the lines of one file or of all under a prefix, by pattern and time, or live.

import { byId } from './dom.js';
import { legible, plural } from './format.js';
import * as gateway from './gateway.js';
import { addLines, clearLines } from './lines.js';
import { here, link } from './place.js';
import { Tail } from './tail.js';
import { Watcher } from './watcher.js';

const pageLines = 1000;
const keptWarnings = 4;
const tailPause = 500;
const tailPatience = 5000;

const watcher = new Watcher();
// Pressing Search again must look again, though the address stays the same.
let searches = 0;

const note = (text) => (byId('log-note').textContent = legible(text));

// The last few warnings stay, so that a slight one does not hide a loss.
let warnings = [];
function warn(text, topic = text) {
  warnings = [...warnings.filter((warning) => warning.topic !== topic), { text, topic }].slice(-keptWarnings);
  byId('log-warning').textContent = legible(warnings.map((warning) => warning.text).join(' '));
}

// aim has a search keep to the file that the chosen key leads to now, whatever name that gets.
async function aim(subject, signal) {
  if (!subject.key || subject.file) return;
  const found = await gateway.find(subject.bucket, subject.key, signal);
  if (!found) throw new Error('there is no such file');
  if (!found.file_id) throw new Error("it is a link to another bucket's file");
  Object.assign(subject, { prefix: subject.key, file: found.file_id });
}

// findPage goes on behind a file that cannot be searched, and names it.
async function findPage(subject, progress, signal) {
  await aim(subject, signal);
  const wanted = progress.lines + pageLines;
  while (progress.after !== undefined && progress.lines < wanted) {
    const { lines, next, error } = await gateway.search(subject, { ...subject.arrangement, limit: wanted - progress.lines, after: progress.after }, signal);
    addLines(lines);
    progress.lines += lines.filter((line) => !line.context).length;
    if (error?.code === 'search_incomplete') {
      Object.assign(progress, { after: undefined, incomplete: true });
      return warn('Files were renamed during the search, and some may have been missed. Search again.');
    }
    progress.after = error ? error.skip || error.retry || '' : next;
    if (error && !error.skip) throw new Error(error.message);
    if (error) warn(`${plural(++progress.skipped, 'file')} could not be searched, such as ${error.key}: ${error.message}`, 'skipped');
  }
}

async function showPage(subject, progress, signal) {
  byId('more-lines').hidden = true;
  note('Searching…');
  const failure = await findPage(subject, progress, signal).catch((error) => error);
  if (signal.aborted) return;
  const done = progress.after === undefined;
  note(failure ? `The search failed: ${failure.message}` : `${plural(progress.lines, 'line')}${done ? '' : ' so far'}${progress.incomplete ? ', which may not be all' : ''}`);
  Object.assign(byId('more-lines'), { hidden: done, textContent: failure ? 'Try again' : 'More', onclick: () => showPage(subject, progress, signal) });
}

function follow(subject) {
  const tail = new Tail(subject, warn);
  note('Listing…');
  watcher.repeat(tailPause, async (signal) => {
    const overdue = setTimeout(() => signal.aborted || note('Waiting for the gateway…'), tailPatience);
    note(`Following ${plural(await tail.look(signal).finally(() => clearTimeout(overdue)), 'file')}`);
  }, (error) => {
    note(`${error.status === 400 ? 'The search failed' : 'Trying again'}: ${error.message}`);
    if (error.status === 400) watcher.end();
  });
}

// The fields are in UTC, like most logs and the names of ingested files.
const toField = (time) => (Date.parse(time) ? new Date(time).toISOString().slice(0, 19) : '');
const fromField = (id) => byId(id).value && new Date(`${byId(id).value}Z`).toISOString();

// A comma parts two fields only before the next name, so that a value can have one.
const fieldsIn = (text) => text.split(/,\s*(?=[^\s,=]+=)/).map((field) => field.trim()).filter(Boolean);

// Live shows lines as they come, so it has no use for these.
const arrangementOf = ({ by, order }) => (order === 'newest' ? { by, order } : { by, 'context-before': order, 'context-after': order });

function fillForm({ grep = '', exact, invert, fields = '', by, order = '', since, until, live }) {
  byId('invert').checked = Boolean(invert);
  byId('fields').value = fields;
  byId('by-event').checked = Boolean(by);
  byId('order').value = order;
  byId('pattern').value = grep;
  byId('exact').checked = Boolean(exact);
  byId('since').value = toField(since);
  byId('until').value = toField(until);
  byId('live').ariaPressed = Boolean(live);
}

export function watchLogs(place) {
  const { bucket, prefix = '', key, grep = '', exact, invert, fields = '', by, order, since, until, live } = place;
  if (!watcher.begin(bucket, key ?? prefix, Boolean(key), grep, exact, invert, fields, by, order, since, until, live, searches) || !bucket) return;
  fillForm(place);
  clearLines();
  [warnings, byId('log-warning').textContent] = [[], ''];
  byId('more-lines').hidden = true;
  byId('log-name').textContent = legible(key ? `${bucket}/${key}` : `${bucket}/${prefix}…`);
  Object.assign(byId('whole-folder'), { href: link({ key: '' }), hidden: !key });
  const subject = { bucket, prefix, key, since, pattern: grep && !exact ? `(?i)${grep}` : grep, invert: invert && 'true', fields: fieldsIn(fields) };
  if (invert && !grep) return note('"Not matching" needs a pattern. It does not apply to fields.');
  if (fields && !exact) warn('Fields always match case.');
  if (live && (order || by)) warn('Live shows lines as they are stored, without the lines around them.');
  if (live) follow(subject);
  else if (key || grep || fields || order === 'newest' || since || until) showPage({ ...subject, until, arrangement: arrangementOf(place) }, { after: '', lines: 0, skipped: 0 }, watcher.signal);
  else note('Choose a file. For all files under this prefix, give a pattern or a time, or press Live.');
}

function ask(changes) {
  const asked = { grep: byId('pattern').value, exact: byId('exact').checked && 'yes', since: fromField('since'), until: fromField('until') };
  const options = { invert: byId('invert').checked && 'yes', fields: byId('fields').value, by: byId('by-event').checked && 'event', order: byId('order').value };
  location.assign(link({ ...asked, ...options, ...changes }));
  searchAgain();
}

export function searchAgain() {
  searches++;
  watchLogs(here());
}

byId('log-query').onsubmit = (event) => {
  event.preventDefault();
  ask(fromField('until') ? { live: '' } : {});
};
byId('live').onclick = () => ask(here().live ? { live: '' } : { live: 'yes', since: '', until: '' });
byId('recent').onchange = ({ target }) => {
  ask({ since: new Date(Date.now() - 60_000 * target.value).toISOString(), until: '', live: '' });
  target.value = '';
};
