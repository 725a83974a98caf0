// The files under a prefix, kept up to date by its feed of changes.

import * as gateway from './gateway.js';

const pageFiles = 10_000;

export class Feed {
  #bucket;
  #prefix;
  #cursor = '';
  // What the feed has asked for, until a listing has succeeded.
  #mustList = false;
  #mayLackEnds = false;
  // The files that have the prefix, by their ids.
  present = new Map();

  constructor(bucket, prefix) {
    [this.#bucket, this.#prefix] = [bucket, prefix];
  }

  // look calls changed with each file that has changed, and gap if whole files may have come and gone unseen.
  // A file that has left the prefix is `gone`. If it is also `missing`, it is not known how it ended.
  async look(changed, gap, signal) {
    const note = (file) => {
      if (file.gone) this.present.delete(file.file_id);
      else this.present.set(file.file_id, file);
      changed(file);
    };
    for (let more = true; more; ) {
      const page = await gateway.changes(this.#bucket, this.#prefix, this.#cursor, signal);
      signal.throwIfAborted();
      page.files.forEach(note);
      if (page.gap) gap();
      this.#mustList ||= page.list;
      this.#mayLackEnds ||= page.gap || !page.next;
      [this.#cursor, more] = [page.next, page.more];
    }
    if (this.#mustList) await this.#list(note, signal);
  }

  async #list(note, signal) {
    const listed = new Map();
    for (let after = '', more = true; more; more = Boolean(after)) {
      const page = await gateway.list(this.#bucket, { prefix: this.#prefix, after, limit: pageFiles }, signal);
      for (const file of page.files) if (file.file_id && !listed.has(file.file_id)) listed.set(file.file_id, file);
      after = page.next;
    }
    if (this.#mayLackEnds) for (const [id, file] of this.present) if (!listed.has(id)) note({ ...file, gone: true, missing: true });
    for (const [id, file] of listed) if (JSON.stringify(file) !== JSON.stringify(this.present.get(id))) note(file);
    this.#mustList = this.#mayLackEnds = false;
  }
}
