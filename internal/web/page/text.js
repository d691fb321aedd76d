// Makes an agent's text safe to look at: nothing in it can hide, reorder itself or paint over its neighbours.

const unseen = new RegExp(
  [
    // Scripts and emoji need one joiner or selector after a letter of their own.
    String.raw`(?<![^\p{ASCII}\p{DI}])[\u200c\u200d\ufe0f]`,
    String.raw`(?![ \u200c\u200d\ufe0f])[\p{Cc}\p{Cf}\p{DI}\p{Z}\u2800]`,
    // No language stacks more accents than this.
    String.raw`(?<=\p{M}{3})\p{M}`,
  ].join("|"),
  "gu",
);

/** Spells out what cannot be seen. @param {string} text */
export const visible = (text) =>
  text.replace(unseen, (c) => {
    const hex = (c.codePointAt(0) ?? 0).toString(16).padStart(4, "0");
    return hex.length > 4 ? `\\u{${hex}}` : `\\u${hex}`;
  });

/**
 * Cuts text to limit letters. It keeps the end too, where two paths or subjects usually differ.
 * @type {(text: string, limit: number) => string}
 */
export function clip(text, limit) {
  const ends = text.length > 8 * limit ? text.slice(0, 4 * limit) + text.slice(-4 * limit) : text;
  const letters = [...visible(ends)];
  if (letters.length <= limit) return letters.join("");
  const tail = Math.floor(limit / 3);
  return [...letters.slice(0, limit - tail - 1), "…", ...letters.slice(-tail)].join("");
}

/** Joins the lines of a body. @param {string} text */
export const oneLine = (text) => text.replace(/[\t\r\n]+/g, " ").trim();
