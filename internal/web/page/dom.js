// Builds elements. A string always becomes a text node, never markup.

/** @typedef {Node | string | false | undefined | Child[]} Child */
/** @typedef {Record<string, string | number | false | undefined>} Attributes */

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {E}
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value !== undefined) element.setAttribute(name, String(value));
  }
  for (const child of children) {
    if (Array.isArray(child)) fill(element, {}, child);
    else if (child) element.append(child);
  }
  return element;
}

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => HTMLElement} */
export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => SVGElement} */
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @param {string} id An id in index.html. */
export const byID = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Makes parent hold the children. Where only text and attributes differ it edits
 * in place, so that a live view keeps its focus, selection and scroll positions.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function show(parent, ...children) {
  patchChildren(parent, html("div", {}, children));
}

/** @type {(old: Node, fresh: Node) => void} */
function patchChildren(old, fresh) {
  const wanted = [...fresh.childNodes];
  while (old.childNodes.length > wanted.length) old.lastChild?.remove();
  wanted.forEach((child, i) => {
    const current = old.childNodes[i];
    if (!current) old.appendChild(child);
    else if (current.isEqualNode(child)) return;
    else if (current instanceof Element && child instanceof Element && alike(current, child)) patch(current, child);
    else current.replaceWith(child);
  });
}

/** @type {(a: Element, b: Element) => boolean} */
const alike = (a, b) => a.namespaceURI === b.namespaceURI && a.tagName === b.tagName;

/** @type {(old: Element, fresh: Element) => void} */
function patch(old, fresh) {
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  patchChildren(old, fresh);
}
