// A live tail. A browser has six connections to a gateway, too few to follow each file of a folder.
// So a listing tells which files have grown, and a search from their last write brings the new lines.

import * as gateway from './gateway.js';
import { addLines, amendLine, keptLines, whileFollowing } from './lines.js';

const leadIn = 10_000;
const pageFiles = 10_000;
const mostLinesAtOnce = 100_000;

async function listAll({ bucket, prefix, key }, signal) {
  if (key) return (await gateway.list(bucket, { prefix: key, limit: 1 }, signal)).files.filter((file) => file.key === key);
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

  constructor(subject, warn) {
    [this.#subject, this.#since, this.#warn] = [subject, subject.since, warn];
  }

  // look shows what is new, and returns the number of files.
  async look(signal) {
    const files = (await listAll(this.#subject, signal)).sort((a, b) => Date.parse(a.modified) - Date.parse(b.modified));
    this.#since ||= new Date(files.length > 0 ? Date.parse(files.at(-1).modified) - leadIn : 0).toISOString();
    for (const file of files) {
      const mark = this.#markOf(file);
      if (mark.size !== file.size && Date.parse(file.modified) >= Date.parse(mark.since)) await this.#catchUp(file, mark, signal);
    }
    return files.length;
  }

  #markOf({ file_id: id, rewrite_version: rewrite, key }) {
    const known = this.#marks.get(id);
    if (known && known.rewrite === rewrite) return known;
    if (known) this.#warn(`${key} was rewritten, so lines may repeat.`);
    return this.#marks.set(id, { rewrite, size: 0, since: known?.since ?? this.#since, offset: -1 }).get(id);
  }

  async #catchUp({ key, size, modified }, mark, signal) {
    const { lines, next, error } = await gateway.search({ ...this.#subject, key, since: mark.since }, { limit: mostLinesAtOnce }, signal);
    if (error && (!error.skip || error.status >= 500)) throw new Error(error.message);
    if (error) this.#warn(`${key} is left out: ${error.message}`);
    if (next) this.#warn(`${key} grows faster than this page can read, so lines are left out.`);
    const fresh = lines.filter(({ offset }) => offset > mark.offset).slice(-keptLines);
    const finished = lines.find(({ offset }) => offset === mark.offset); // It may have lacked its end.
    whileFollowing(() => {
      if (finished) amendLine(mark.element, finished);
      if (fresh.length > 0) Object.assign(mark, { element: addLines(fresh), offset: fresh.at(-1).offset });
    });
    mark.size = size;
    if (Date.parse(modified) > Date.parse(mark.since)) mark.since = modified;
  }
}
