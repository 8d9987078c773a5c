// Everything reaches the document through these, as text and never as markup.

/** @param {string} id */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {string} className @param {...(Node | string)} children */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/**
 * Gives the element these children, and leaves it alone if it has such, so that a selection lasts.
 * @param {string} id @param {...(Node | string)} children
 */
export function update(id, ...children) {
  const next = /** @type {HTMLElement} */ (byId(id).cloneNode());
  next.append(...children);
  if (!next.isEqualNode(byId(id))) byId(id).replaceChildren(...next.childNodes);
}

/** @param {number | string} value */
export const count = (value) => Math.round(Number(value)).toLocaleString("en-US");

/** @param {number | string} value */
export function bytes(value) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(Number(value), 1)) / 10), units.length - 1);
  return `${(Number(value) / 1024 ** power).toFixed(power ? 1 : 0)} ${units[power]}`;
}

/** @param {number | string} value milliseconds */
export function time(value) {
  const millis = Number(value);
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 120_000) return `${Number((millis / 1000).toFixed(1))} s`;
  return `${count(millis / 60_000)} min`;
}
