// Builds elements. A string always becomes a text node, never markup.

/** @typedef {Node | string | false | null | undefined | Child[]} Child */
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
 * Makes parent hold the children. It edits in place, so that a live view keeps its focus and selection.
 * An element with a data-key, or a link, is only ever reused for the same key or address.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function show(parent, ...children) {
  patchChildren(parent, html("div", {}, children));
}

/** @param {Node} node */
const identity = (node) =>
  node instanceof Element
    ? `${node.namespaceURI} ${node.tagName} ${node.getAttribute("data-key") ?? node.getAttribute("href")}`
    : "text";

/** @type {(old: Node, fresh: Node) => void} */
function patchChildren(old, fresh) {
  const spare = Map.groupBy(old.childNodes, identity);
  const wanted = [...fresh.childNodes].map((child) => {
    const current = spare.get(identity(child))?.shift();
    if (current instanceof Element && child instanceof Element) patch(current, child);
    else if (current && current.nodeValue !== child.nodeValue) current.nodeValue = child.nodeValue;
    return current ?? child;
  });
  for (const unused of [...spare.values()].flat()) unused.remove();
  wanted.forEach((child, i) => {
    // An element that is moved loses the focus, so the others move round it.
    const stays = child.parentNode === old && child.contains(document.activeElement);
    while (stays && old.childNodes[i] !== child) old.childNodes[i]?.remove();
    if (old.childNodes[i] !== child) old.insertBefore(child, old.childNodes[i] ?? null);
  });
}

/** @type {(old: Element, fresh: Element) => void} */
function patch(old, fresh) {
  if (old.hasAttribute("open")) fresh.setAttribute("open", ""); // the reader unfolded it
  if (old.isEqualNode(fresh)) return;
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    if (old.getAttribute(name) === value) continue;
    // The page's policy forbids a style that is set as an attribute.
    if (name === "style" && (old instanceof HTMLElement || old instanceof SVGElement)) old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  patchChildren(old, fresh);
}
