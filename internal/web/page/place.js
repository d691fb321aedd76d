// Keeps the reader's place: the scroll position, the focus and the tab's title, also through Back and Forward.

import { byID, show } from "./dom.js";

/** @import { Child } from "./dom.js" */
/** @typedef {{view: Node[], top: number, link: string | null, readAt: string | undefined}} Place */

const main = byID("main");
const mostPlaces = 30;

/** What the reader left, by entry of the tab's history. @type {Map<number, Place>} */
const places = new Map();
/** The entry whose view is in main. */
let shown = 0;

history.scrollRestoration = "manual";

/** @returns {number} */
function currentEntry() {
  if (history.state?.address !== location.hash)
    history.replaceState({ entry: Math.random(), address: location.hash }, "");
  return history.state.entry;
}

export const hasArrived = () => shown === currentEntry();

/** @type {(link: string | null | undefined) => void} */
function focusOn(link) {
  const same = [...main.querySelectorAll("a")].find((a) => a.getAttribute("href") === link);
  (same ?? main.querySelector("h1"))?.focus({ preventScroll: true });
}

/** Shows the current address's view. @param {Child} view */
export function present(view) {
  const arriving = !hasArrived();
  const focused = document.activeElement;
  shown = currentEntry();
  show(main, view);
  main.dataset.address = location.hash || "#/";
  document.title = `${main.querySelector("h1")?.textContent} · echomem`;
  const lost = !focused?.isConnected;
  if (!arriving) return lost ? focusOn(focused?.getAttribute("href")) : undefined;
  main.querySelector("form")?.reset();
  const place = places.get(shown);
  scrollTo(0, place?.top ?? 0);
  // A reader who is at a filter, or has begun another search, keeps the focus.
  const typing = focused instanceof HTMLInputElement && focused.value !== focused.defaultValue;
  if (lost || !(typing || focused?.closest(".filters"))) focusOn(place?.link);
}

/**
 * Notes where the reader was, once the address has changed. If they have come back to a place, it
 * returns that, to be shown until the node gives a fresh view.
 * @type {(readAt: string | undefined) => Place | undefined}
 */
export function move(readAt) {
  const view = [...main.childNodes].map((node) => node.cloneNode(true));
  places.delete(shown);
  places.set(shown, { view, top: scrollY, link: document.activeElement?.getAttribute("href") ?? null, readAt });
  for (const oldest of [...places.keys()].slice(0, -mostPlaces)) places.delete(oldest);
  return places.get(currentEntry());
}

export function forget() {
  places.clear();
  shown = 0;
  show(main);
  document.title = "echomem";
}
