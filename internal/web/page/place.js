// Keeps the reader's place: the scroll position, the focus and the tab's title, also through Back and Forward.

import { byID, show } from "./dom.js";
import { conceal } from "./withholding.js";

/** @import { Child } from "./dom.js" */
/** @typedef {{href: string | null, nth: number}} Link Several links may have one address. */
/** @typedef {{view: Node[], top: number, link: Link, readAt: string | undefined}} Place */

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

/** @type {(href: string | null | undefined) => HTMLAnchorElement[]} */
const linksTo = (href) => [...main.querySelectorAll("a")].filter((a) => a.getAttribute("href") === href);

/** @returns {Link} */
function focusedLink() {
  const href = document.activeElement?.getAttribute("href") ?? null;
  return { href, nth: linksTo(href).findIndex((a) => a.matches(":focus")) };
}

/** @type {(link: Link | undefined) => void} */
function focusOn(link) {
  const same = linksTo(link?.href);
  (same[link?.nth ?? 0] ?? same[0] ?? main.querySelector("h1"))?.focus({ preventScroll: true });
}

/** The address that a filter has just chosen. @type {string | undefined} */
let refinedTo;

/** Goes to the same list with other filters. The focus, and all that has been typed, stay. @param {string} address */
export function refine(address) {
  if (address === (location.hash || "#/")) return;
  refinedTo = address;
  location.hash = address;
}

export const isRefining = () => refinedTo === location.hash;

/** Shows the current address's view. @param {Child} view */
export function present(view) {
  const arriving = !hasArrived();
  const [focused, link] = [document.activeElement, focusedLink()];
  shown = currentEntry();
  show(main, view);
  main.dataset.address = location.hash || "#/";
  document.title = `${main.querySelector("h1")?.textContent} · echomem`;
  const lost = !focused?.isConnected;
  const refined = isRefining();
  if (arriving) refinedTo = undefined;
  if (!arriving || refined) return lost ? focusOn(link) : undefined;
  main.querySelector("form")?.reset();
  const place = places.get(shown);
  scrollTo(0, place?.top ?? 0);
  // A reader who is at a filter, or has begun another search, keeps the focus.
  const typing = focused instanceof HTMLInputElement && focused.value !== focused.defaultValue;
  if (lost || !(typing || focused?.closest(".filters"))) focusOn(place?.link);
}

/**
 * Notes where the reader was, once the address has changed. If they have come back to a place, it
 * returns that, without its bodies and evidence, to be shown until the node gives a fresh view.
 * @type {(readAt: string | undefined) => Place | undefined}
 */
export function move(readAt) {
  const copy = /** @type {Element} */ (main.cloneNode(true));
  conceal(copy, main);
  places.delete(shown);
  places.set(shown, { view: [...copy.childNodes], top: scrollY, link: focusedLink(), readAt });
  for (const oldest of [...places.keys()].slice(0, -mostPlaces)) places.delete(oldest);
  return places.get(currentEntry());
}

export function forget() {
  places.clear();
  shown = 0;
  show(main);
  document.title = "echomem";
}
