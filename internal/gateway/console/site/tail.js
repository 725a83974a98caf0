// A live tail. A browser has six connections to a gateway, too few to follow each file of a folder.
// So the feed tells which files have grown, and a search of each from its last write brings the new lines.

import { Feed } from './feed.js';
import { count } from './format.js';
import * as gateway from './gateway.js';
import { addLines, amendLine, keptLines, removeLine, removeLines, whileFollowing } from './lines.js';

const leadIn = 10_000;
const mostLinesAtOnce = 100_000;
// A writer may not yet have noticed a rotation. So the last few files that have left the prefix are still looked at.
const mostLingering = 4;

// The name of a log that a rotation has compressed, with any number or date that it has got.
const compressed = /^(.*?)([._-][\d._-]*)?\.(gz|gzip|zst|zstd|bz2|xz|lz4|lzma|zip)$/i;

// namesCopyOf tells whether a key is what a rotation would call the compressed copy of a log with one of these names.
function namesCopyOf(key, names) {
  const [, stem, number = ''] = compressed.exec(key) ?? [];
  return stem !== undefined && (names.has(stem) || names.has(stem + number));
}

const isOlder = (time, other) => Date.parse(time) < Date.parse(other);

const endOf = ({ offset, line, length, base64 }) => offset + (length ?? (base64 ? atob(base64) : new TextEncoder().encode(line)).length);

export class Tail {
  #subject;
  #warn;
  #since;
  #feed;
  // How far each file has been shown, by its id, so that a rotated log is not shown again.
  #marks = new Map();
  // The marks whose files have changed since they were shown, those that have lately left, and the compressed copies that are not shown.
  #due = new Set();
  #lingering = [];
  #copies = new Set();
  // Every name that a log has had.
  #names = new Set();
  #started = false;

  constructor(subject, warn) {
    [this.#subject, this.#since, this.#warn] = [{ ...subject, prefix: subject.key ?? subject.prefix }, subject.since, warn];
    this.#feed = new Feed(subject.bucket, this.#subject.prefix);
  }

  // look shows what is new, and returns the number of files.
  async look(signal) {
    await this.#readFeed(signal);
    // Shards answer at different moments. The second time, a copy is known that was made before its original went.
    if ([...this.#due].some(({ file }) => file.gone)) await this.#readFeed(signal);
    await this.#findDeparted(signal);
    this.#started = true;
    this.#since ||= new Date([...this.#due].reduce((last, { file }) => Math.max(last, Date.parse(file.modified) - leadIn), 0)).toISOString();
    for (const mark of this.#oldestFirst(this.#due)) {
      await this.#catchUp(mark, signal);
      if (!mark.file.gone || mark.size === mark.file.size) this.#due.delete(mark); // The feed says no more about one that has left.
    }
    return this.#subject.key ? [...this.#marks.values()].filter(({ shown, file }) => shown && !file.gone).length : this.#feed.present.size;
  }

  #oldestFirst(marks) {
    return [...marks].sort((a, b) => Date.parse(a.file.modified) - Date.parse(b.file.modified) || Number(!a.hasMoved) - Number(!b.hasMoved));
  }

  async #readFeed(signal) {
    const files = [];
    const gap = () => this.#warn('This page has been away for too long. Logs that have come and gone meanwhile may be missing.');
    try {
      await this.#feed.look((file) => files.push(file), gap, signal);
    } finally {
      if (this.#started) for (const { key, former_keys: former = [] } of files) for (const name of [key, ...former]) this.#names.add(name);
      for (const file of files) this.#note(file);
      for (const { key } of files) this.#names.add(key);
    }
  }

  #note(file) {
    const { key } = this.#subject;
    const names = [file.key, ...(file.former_keys ?? [])];
    let mark = this.#marks.get(file.file_id);
    if (!mark) {
      mark = { rewrite: file.rewrite_version, size: 0, shownBytes: 0, offset: -1, names: new Set() };
      this.#marks.set(file.file_id, mark);
      if (this.#started && namesCopyOf(file.key, this.#names)) this.#copies.add(mark);
    }
    for (const name of names) mark.names.add(name);
    if (file.size !== mark.file?.size) mark.written = file.modified; // That also counts renames.
    Object.assign(mark, { file, hasMoved: names.length > 1 });
    if (file.gone) this.#copies.delete(mark);
    mark.shown ||= key ? names.includes(key) : !this.#copies.has(mark) && !(file.gone && compressed.test(file.key));
    if (mark.shown || file.gone) this.#due.add(mark);
  }

  // findDeparted looks for the files that have left the prefix. One that is nowhere to be found may have had more lines.
  async #findDeparted(signal) {
    const { bucket, prefix, key } = this.#subject;
    for (const mark of this.#oldestFirst(new Set([...this.#lingering, ...this.#due].filter(({ file }) => file.gone)))) {
      const { file } = mark;
      if (!mark.shown) {
        this.#forget(mark);
        this.#copies.delete(this.#copiesOf(mark)[0]); // It must not pass for the copy of a later log.
        continue;
      }
      const isIdle = !this.#since || isOlder(file.modified, mark.since ?? this.#since);
      const lacksLines = !isIdle && (mark.size !== file.size || mark.rewrite !== file.rewrite_version);
      const found = isIdle && !file.missing ? undefined : await gateway.findById(bucket, prefix, file.file_id, signal);
      if (found) {
        if (!this.#lingering.includes(mark)) this.#lingering = [...this.#lingering, mark].slice(-mostLingering);
        mark.file = { ...found, modified: found.size === file.size ? file.modified : found.modified, gone: true };
        this.#due.add(mark);
        continue;
      }
      this.#forget(mark);
      const heir = this.#goOnInCopy(mark);
      if (heir && lacksLines) this.#warn(`${file.key} went before its last lines were shown. They are taken from ${heir.file.key}.`);
      else if (!heir && (lacksLines || (file.missing && key))) this.#warn(`${file.key} was deleted or is out of reach, so its last lines may be missing.`);
    }
    for (const mark of this.#copies) if (mark.shown) this.#copies.delete(mark);
  }

  #forget(mark) {
    this.#lingering = this.#lingering.filter((other) => other !== mark);
    this.#due.delete(mark);
    this.#marks.delete(mark.file.file_id);
  }

  // copiesOf leaves out those that were made before the log's last write, as they lack its end.
  #copiesOf({ file, names: own }) {
    if (compressed.test(file.key)) return [];
    const unrotated = file.key.replace(/[._-][\d._-]*$/, ''); // It may have had that name before this page was opened.
    const names = this.#names.has(unrotated) ? new Set([...own, unrotated]) : own;
    return this.#oldestFirst(this.#copies).filter((copy) => !isOlder(copy.written, file.modified) && [...copy.names].some((key) => namesCopyOf(key, names)));
  }

  // The oldest new compressed copy of a log that has vanished takes over where that was left.
  // Newer copies may be of logs that were never seen, and are shown whole.
  #goOnInCopy(original) {
    const copies = this.#copiesOf(original);
    for (const copy of copies) this.#due.add(Object.assign(copy, { shown: true }));
    const [heir] = copies;
    if (this.#copies.delete(heir)) Object.assign(heir, { offset: original.offset, element: original.element, shownBytes: original.size });
    return heir;
  }

  async #catchUp(mark, signal) {
    const { key, size, modified, file_id: file, rewrite_version: rewrite } = mark.file;
    const subject = { ...this.#subject, file };
    try {
      if (mark.rewrite !== rewrite) await this.#startOver(mark, subject, signal);
      mark.since ??= this.#since;
      if (isOlder(modified, mark.since)) mark.size = size;
      if (mark.size === size) return;
      mark.firstLine ??= await firstLineOf(subject, signal);
      let after = '';
      do {
        const { lines, next, error } = await gateway.search({ ...subject, since: mark.since }, { limit: mostLinesAtOnce, after }, signal);
        if (error && (!error.skip || error.status >= 500)) throw new Error(error.message);
        if (!after && !error) this.#withdraw(lines, mark);
        this.#show(lines, mark);
        if (error?.code === 'file_changed') return; // The next look shows what has become of it.
        if (error) this.#warn(`${key} is left out: ${error.message}`);
        after = next;
      } while (after);
    } catch (error) {
      if (error.status !== 404) throw error;
      return; // Likewise.
    }
    mark.size = size;
    if (isOlder(mark.since, modified)) mark.since = modified;
  }

  // A log that has been emptied and begun anew is like a rotated one, whose lines stay in sight.
  // One that begins as it did has been cut or edited, and its lines are shown again as they are now.
  async #startOver(mark, subject, signal) {
    const { key, rewrite_version: rewrite } = mark.file;
    const firstLine = await firstLineOf(subject, signal);
    if (firstLine !== undefined && mark.firstLine !== undefined && (mark.firstLine.startsWith(firstLine) || firstLine.startsWith(mark.firstLine))) {
      whileFollowing(() => removeLines(mark));
      mark.since = this.#since;
      this.#warn(`${key} was cut or edited, and is shown as it is now.`);
    } else {
      this.#warn(`${key} was rewritten, so lines may repeat or be missing.`);
    }
    Object.assign(mark, { rewrite, firstLine, size: 0, shownBytes: 0, offset: -1, mayLackEnd: false });
  }

  // withdraw removes a line that lacked its end, and is not found again now that its file has grown.
  #withdraw(lines, mark) {
    if (!mark.mayLackEnd || lines.some(({ offset }) => offset === mark.offset)) return;
    whileFollowing(() => removeLine(mark.element));
    Object.assign(mark, { mayLackEnd: false, offset: mark.offset - 1 });
  }

  #show(lines, mark) {
    const fresh = lines.filter(({ offset }) => offset > mark.offset && offset >= mark.shownBytes);
    const finished = lines.find(({ offset }) => offset === mark.offset); // It may have lacked its end.
    const last = fresh.at(-1) ?? finished;
    const dropped = whileFollowing(() => {
      if (finished) amendLine(mark.element, finished);
      if (fresh.length > 0) Object.assign(mark, { element: addLines(fresh.slice(-keptLines), mark), offset: last.offset });
    });
    if (last) mark.mayLackEnd = endOf(last) >= mark.file.size && !compressed.test(mark.file.key);
    if (dropped || fresh.length > keptLines) this.#warn(`Only the last ${count(keptLines)} lines are kept here. Search for the earlier ones.`);
  }
}

const firstLineOf = async ({ bucket, prefix, file }, signal) =>
  (await gateway.search({ bucket, prefix, file, pattern: '' }, { limit: 1 }, signal)).lines[0]?.line.slice(0, 200);
