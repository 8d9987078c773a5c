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

/** @param {string} text */
export const warning = (text) => element("strong", "warn", text);

/** Who made a commit, and its note. Neither can turn the text around it. @param {string} author @param {string} note */
export const signature = (author, note) =>
  element("span", "words", element("bdi", "author", author), note && " ", note && element("bdi", "note", note));

/** @param {string} id */
export const input = (id) => /** @type {HTMLInputElement} */ (byId(id));

/**
 * Gives the element these children. It changes only what differs, so that a selection, the focus
 * and a half-made click all last.
 * @param {string} id @param {...(Node | string)} children
 */
export function update(id, ...children) {
  patch(byId(id), element("div", "", ...children.filter((child) => child !== "")));
}

/** @param {Node} shown @param {Node} wanted */
function patch(shown, wanted) {
  const old = [...shown.childNodes];
  const next = [...wanted.childNodes];
  old.slice(next.length).forEach((child) => child.remove());
  next.forEach((child, i) => {
    if (i >= old.length) shown.appendChild(child);
    else if (old[i].isEqualNode(child)) return;
    else if (old[i].cloneNode().isEqualNode(child.cloneNode())) patch(old[i], child);
    else old[i].replaceWith(child);
  });
}

/**
 * @template T
 * @param {string} table @param {string[]} headings @param {T[]} items
 * @param {(item: T) => (Node | string)[]} cells
 */
export function fill(table, headings, items, cells, none = "none") {
  /** A narrow screen has no row of headings. @param {Node | string} content @param {number} column */
  function labelled(content, column) {
    const cell = element("td", "", content);
    if (content !== "" && headings[column]) cell.dataset.label = headings[column];
    return cell;
  }
  const first = items.length ? headings.map((text) => element("th", "", text)) : [element("td", "quiet", none)];
  update(table, element("tr", "", ...first), ...items.map((item) => element("tr", "", ...cells(item).map(labelled))));
}

/**
 * It has no listener of its own, because `update` may keep an equal button in its place.
 * @param {string} label @param {string} name for `onPress` @param {string} value
 */
export const button = (label, name, value) => Object.assign(element("button", "", label), { name, value });

/** @param {string} name @param {(value: string) => unknown} act */
export function onPress(name, act) {
  document.addEventListener("click", ({ target }) => {
    if (target instanceof HTMLButtonElement && target.name === name) act(target.value);
  });
}

/** @param {unknown} error */
export const reason = (error) => (error instanceof Error ? error.message : String(error));

/** @param {number | string} value */
export const objects = (value) => `${count(value)}\u00a0${Number(value) === 1 ? "object" : "objects"}`;

const MOST_NAMED = 5;

/** @param {string[]} ids */
export const firstFew = (ids) => ids.slice(0, MOST_NAMED).join(", ") + (ids.length > MOST_NAMED ? ", …" : "");

/** A commit's time of day, with its date unless that is today's. @param {string} tid */
export function timeOfDay(tid) {
  const at = new Date(Number(tid) / 1000);
  const day = at.toLocaleDateString("en-GB", { day: "numeric", month: "short" });
  return (at.toDateString() === new Date().toDateString() ? "" : `${day} `) + at.toLocaleTimeString("en-GB");
}

/** @param {number | string} value */
export const count = (value) => Math.round(Number(value)).toLocaleString("en-US");

/** @param {number | string} value */
export function bytes(value) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(Number(value), 1)) / 10), units.length - 1);
  return `${(Number(value) / 1024 ** power).toFixed(power ? 1 : 0)}\u00a0${units[power]}`;
}

/** @param {number | string} value milliseconds */
export function time(value) {
  const millis = Number(value);
  if (millis < 1000) return `${Math.round(millis)}\u00a0ms`;
  if (millis < 120_000) return `${Number((millis / 1000).toFixed(1))}\u00a0s`;
  if (millis < 7_200_000) return `${count(millis / 60_000)}\u00a0min`;
  return `${count(millis / 3_600_000)}\u00a0h`;
}

/** By the time of day, which goes on while the computer sleeps. @param {number} at */
export const age = (at) => time(Math.max(1, Math.round((Date.now() - at) / 1000)) * 1000);
