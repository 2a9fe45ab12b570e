// Everything on the page is built here, from text nodes. Nothing is ever parsed as HTML, which the server's policy forbids.

function build(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.assign(node.style, value);
    else if (name === "onclick") node.addEventListener("click", value);
    else node.setAttribute(name, value);
  }
  node.append(...present(children));
  return node;
}

const present = (children) => children.flat().filter((child) => child !== false && child !== undefined);

export const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Replaces an element's content if it has changed, so that a reader keeps their selection. The focus stays with its key. */
export function show(id, ...children) {
  const target = document.getElementById(id);
  const next = build(target.cloneNode(), {}, children);
  if (next.isEqualNode(target)) return;
  const focused = target.contains(document.activeElement) && document.activeElement.dataset.key;
  target.replaceChildren(...next.childNodes);
  [...target.querySelectorAll("[data-key]")].find((node) => node.dataset.key === focused)?.focus({ preventScroll: true });
}

export const note = (text) => html("p", { class: "note" }, text);

export const badge = (tone, text) => html("span", { class: `badge ${tone}` }, text);

/** Each column is a heading, what an item shows there, and perhaps the cells' class. */
export function table(columns, items, rowAttributes = () => ({})) {
  const headings = columns.map(([heading, , kind = ""]) => html("th", { class: kind, scope: "col" }, heading));
  const cells = (item) => columns.map(([, cell, kind = ""]) => html("td", { class: kind }, cell(item)));
  const rows = items.map((item) => html("tr", rowAttributes(item), cells(item)));
  return html("table", {}, html("thead", {}, html("tr", {}, headings)), html("tbody", {}, rows));
}

export const count = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });

export const duration = (ms) => (ms < 1000 ? `${ms} ms` : `${(ms / 1000).toFixed(1)} s`);

export const list = (names) => new Intl.ListFormat("en-GB").format(names);
