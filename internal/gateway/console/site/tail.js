// A live tail. A browser has six connections to a gateway, too few to follow each file of a folder.
// So a listing tells which files have grown, and a search from their last write brings the new lines.

import * as gateway from './gateway.js';
import { addLines, amendLine, keptLines, whileFollowing } from './lines.js';

const leadIn = 10_000;
const pageFiles = 10_000;
const mostLinesAtOnce = 100_000;

// The name of a log that a rotation has compressed, with any number or date that it has got.
const compressed = /^(.*?)([._-][\d._-]*)?\.(gz|gzip|zst|zstd)$/i;

async function listAll({ bucket, prefix }, signal) {
  const files = [];
  let after = '';
  do {
    const page = await gateway.list(bucket, { prefix, after, limit: pageFiles }, signal);
    files.push(...page.files);
    after = page.next;
  } while (after);
  return files;
}

export class Tail {
  #subject;
  #warn;
  #since;
  // How far each file has been shown, by its id, so that a rotated log is not shown again.
  #marks = new Map();
  // Every name that a listing has had. And the files that the chosen key has led to, by their ids.
  #names = new Set();
  #chosen = new Map();
  // The marks of the last listing, oldest first.
  #listed = new Set();

  constructor(subject, warn) {
    [this.#subject, this.#since, this.#warn] = [subject, subject.since, warn];
  }

  // look shows what is new, and returns the number of files.
  async look(signal) {
    const files = (await (this.#subject.key ? this.#listChosen(signal) : listAll(this.#subject, signal)))
      .sort((a, b) => Date.parse(a.modified) - Date.parse(b.modified));
    this.#since ||= new Date(files.length > 0 ? Date.parse(files.at(-1).modified) - leadIn : 0).toISOString();
    for (const file of files) this.#markOf(file).key = file.key;
    this.#goOnInCopies(files);
    for (const file of files) {
      const mark = this.#markOf(file);
      if (Date.parse(file.modified) < Date.parse(mark.since)) mark.size = file.size;
      if (!mark.isCopy && mark.size !== file.size) {
        if (!(await this.#catchUp(file, mark, signal))) break; // Its lines come before those of its successor.
      }
    }
    for (const { key } of files) this.#names.add(key);
    return files.length;
  }

  // listChosen returns the file of the chosen key, and the one before it, to which a writer may still append after a rotation.
  async #listChosen(signal) {
    const { bucket, key } = this.#subject;
    const present = await gateway.find(bucket, key, signal);
    let all;
    for (const [id, { key: last }] of this.#chosen) {
      let file = last === key ? present : await gateway.find(bucket, last, signal);
      if (file?.file_id !== id) file = (all ??= await listAll(this.#subject, signal)).find((other) => other.file_id === id);
      if (file) this.#chosen.set(id, file);
      else if (this.#chosen.delete(id) && last === key) this.#warn(`${key} was deleted or has left this folder, so its last lines may be missing.`);
    }
    if (present) this.#chosen.set(present.file_id, present);
    for (const [id, { size }] of [...this.#chosen].slice(0, -2)) if (this.#marks.get(id)?.size === size) this.#chosen.delete(id);
    return [...this.#chosen.values()];
  }

  #isCopy(key) {
    const [, stem, number = ''] = compressed.exec(key) ?? [];
    return stem !== undefined && (this.#names.has(stem) || this.#names.has(stem + number));
  }

  // A log that has vanished may have had more lines, so its oldest compressed copy takes over where it was left.
  // Newer copies may be of logs that no listing has had, and are shown whole.
  #goOnInCopies(files) {
    const listed = new Set(files.map((file) => this.#markOf(file)));
    const copies = new Set([...listed].filter(({ isCopy }) => isCopy));
    for (const original of [...this.#listed].filter((mark) => !listed.has(mark) && !compressed.test(mark.key))) {
      const heirs = [...copies].filter(({ key }) => original.key.startsWith(compressed.exec(key)[1]));
      for (const heir of heirs) heir.isCopy = false;
      if (copies.delete(heirs[0])) Object.assign(heirs[0], { offset: original.offset, element: original.element, shownBytes: original.size });
    }
    this.#listed = listed;
  }

  #markOf({ file_id: id, rewrite_version: rewrite, key }) {
    const known = this.#marks.get(id);
    if (known && known.rewrite === rewrite) return known;
    if (known) this.#warn(`${key} was rewritten, so lines may repeat.`);
    return this.#marks.set(id, { rewrite, size: 0, shownBytes: 0, since: known?.since ?? this.#since, offset: -1, isCopy: this.#isCopy(key) }).get(id);
  }

  // catchUp returns false if the file was renamed meanwhile, since a search goes by name.
  async #catchUp({ key, size, modified, file_id: id }, mark, signal) {
    let after = '';
    do {
      const { lines, next, error } = await gateway.search({ ...this.#subject, key, since: mark.since }, { limit: mostLinesAtOnce, after }, signal);
      if ((await gateway.find(this.#subject.bucket, key, signal))?.file_id !== id) return false;
      if (error && (!error.skip || error.status >= 500)) throw new Error(error.message);
      if (error) this.#warn(`${key} is left out: ${error.message}`);
      this.#show(lines, mark);
      after = next;
    } while (after);
    mark.size = size;
    if (Date.parse(modified) > Date.parse(mark.since)) mark.since = modified;
    return true;
  }

  #show(lines, mark) {
    const fresh = lines.filter(({ offset }) => offset > mark.offset && offset >= mark.shownBytes).slice(-keptLines);
    const finished = lines.find(({ offset }) => offset === mark.offset); // It may have lacked its end.
    whileFollowing(() => {
      if (finished) amendLine(mark.element, finished);
      if (fresh.length > 0) Object.assign(mark, { element: addLines(fresh), offset: fresh.at(-1).offset });
    });
  }
}
