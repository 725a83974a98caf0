// Where one is in the console stands in the address, so that it can be shared.

export const here = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

// link leads to the present place with some changes. An empty value removes its part.
export const link = (changes) =>
  `#${new URLSearchParams(Object.entries({ ...here(), ...changes }).filter(([, value]) => value))}`;

export const folderOf = (key) => key.slice(0, key.lastIndexOf('/') + 1);
