// The kinds of piece, in the order in which bytes pass through them.
export const kinds = [
  { label: 'as written', colour: 'amber', fits: (extent) => extent.staged },
  { label: 'packed', colour: 'teal', fits: () => true },
  { label: 'compressed', colour: 'blue', fits: (extent) => extent.encoding === 'zstd' },
  { label: 'erasure-coded', colour: 'violet', fits: (extent) => extent.redundancy?.includes('+') },
];

export const kindOf = (extent) => (kinds[0].fits(extent) ? 0 : kinds.findLastIndex(({ fits }) => fits(extent)));

// Pieces is the outline of a layout: small enough to keep several of 100,000 extents.
export class Pieces {
  constructor(extents) {
    this.count = extents.length;
    this.starts = Float64Array.from(extents, (extent) => extent.offset);
    this.ends = Float64Array.from(extents, (extent) => extent.offset + extent.length);
    this.kinds = Uint8Array.from(extents, kindOf);
  }

  // grewFrom reports whether nothing but appends lies between an earlier outline and this one.
  grewFrom(earlier) {
    return earlier.starts.every((start, i) => start === this.starts[i] && earlier.kinds[i] === this.kinds[i] && earlier.ends[i] === this.ends[i]);
  }

  // after returns the first piece that ends after an offset, or the count if none does.
  after(offset) {
    let [low, high] = [0, this.count];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (this.ends[middle] > offset) high = middle;
      else low = middle + 1;
    }
    return low;
  }
}
