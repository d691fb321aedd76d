// The authority may withhold a body or evidence at any time. So a view that the reader comes back to
// shows neither until the node has given them again.

/** The attributes of every element that holds a body or evidence. */
export const withholdable = { "data-withholdable": "" };

/** @param {Element} root */
const partsOf = (root) => /** @type {HTMLElement[]} */ ([...root.querySelectorAll("[data-withholdable]")]);

/**
 * Empties the bodies and evidence of a view. They keep their height, so that the reader keeps their place.
 * @param {Element} view
 * @param {Element} laidOut The view itself, or the one that it is a copy of.
 */
export function conceal(view, laidOut = view) {
  const heights = partsOf(laidOut).map((part) => part.getBoundingClientRect().height);
  partsOf(view).forEach((part, i) => {
    part.textContent = "…";
    part.style.minHeight = `${heights[i]}px`;
  });
}
