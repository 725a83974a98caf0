const threeDigits = new Intl.NumberFormat('en', { maximumSignificantDigits: 3 });
const compact = new Intl.NumberFormat('en', { maximumSignificantDigits: 3, notation: 'compact' });
const whole = new Intl.NumberFormat('en', { maximumFractionDigits: 0 });

export const count = (number) => whole.format(number);
export const roughly = (number) => compact.format(number);
export const percent = (share) => `${(100 * share).toFixed(share < 0.1 ? 1 : 0)} %`;
export const seconds = (span) => (span < 1 ? `${threeDigits.format(1000 * span)} ms` : `${threeDigits.format(span)} s`);
export const clock = (time) => new Date(time).toLocaleTimeString('en-GB');
export const day = (time) => new Date(time).toLocaleDateString('en-GB', { year: 'numeric', month: 'short', day: 'numeric', timeZoneName: 'short' });
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? '' : 's'}`;

export function bytes(size) {
  const units = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB', 'EiB'];
  let unit = 0;
  for (; size >= 1024; size /= 1024) unit++;
  return `${size >= 1000 || unit === 0 ? count(size) : threeDigits.format(size)} ${units[unit]}`;
}

// legible spells out the characters by which one name could pass for another: those
// that are invisible, break the line or turn the text around. Joiners between two characters
// beyond ASCII stay, as Persian words and many emoji need them.
export const legible = (name) =>
  name.replace(/(?!(?<=[^\0-\x7f\p{C}])[\u200c\u200d][^\0-\x7f\p{C}])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
