// Elements are built, never parsed: a string can only ever become text.

export const byId = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('--')) node.style.setProperty(name, value);
    else if (value !== undefined) node.setAttribute(name, value);
  }
  node.append(...children);
  return node;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const figure = (label, value, remark = '') =>
  html('div', {}, html('dt', {}, label), html('dd', {}, value, html('small', {}, remark)));

export const legendEntry = (colour, value, label) =>
  html('li', { '--colour': `var(--${colour})` }, html('b', {}, value), label);

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));
