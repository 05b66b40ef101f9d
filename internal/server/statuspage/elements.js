// Builds elements and formats values. Strings reach the document only as text nodes.
// Protobuf JSON has 64-bit integers as strings and may omit zero values; toNumber accepts both.

export const getElement = (id) => document.getElementById(id);
export const toNumber = (value) => Number(value ?? 0);
export const formatMs = (value) => `${value.toFixed(value < 100 ? 1 : 0)} ms`;

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(byteCount, 1)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

export function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// createTable has one row for each of items. columns maps each heading to a function from an item to its cell.
export function createTable(columns, items, emptyText) {
  if (!items.length) return createElement("p", "note", emptyText);
  const createRow = (tagName, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tagName, "", cell)));
  return createElement("table", "", createRow("th", Object.keys(columns)),
    ...items.map((item) => createRow("td", Object.values(columns).map((getCell) => getCell(item)))));
}
