// The page's one way to its node. It only ever reads.

export const session = {
  get token() {
    return sessionStorage.getItem("token") ?? "";
  },
  set token(value) {
    sessionStorage.setItem("token", value);
  },
  /** The reader has chosen to see a node's answers while it catches up. */
  stale: false,
};

/** A refusal by the node, or with status 0, no answer from it. */
export class Problem extends Error {
  /** @param {number} status @param {string} detail */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

const patience = 15_000;

/** @typedef {Record<string, string | number | false | null | undefined>} Query */

/** @param {Query} query Empty values are left out. */
export function queryString(query) {
  const given = Object.entries(query).filter(([, value]) => value);
  return given.length > 0 ? `?${new URLSearchParams(given.map(([name, value]) => [name, String(value)]))}` : "";
}

/**
 * @template T
 * @param {string} path
 * @param {Query} query
 * @returns {Promise<T>}
 */
async function get(path, query) {
  const response = await fetch(`v1/${path}${queryString(query)}`, {
    headers: { Authorization: `Bearer ${session.token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(patience),
  }).catch(() => {
    throw new Problem(0, "The node does not answer.");
  });
  const reply = await response.json();
  if (!response.ok) throw new Problem(response.status, reply.detail ?? reply.title);
  return reply;
}

/** @type {<T>(path: string, query?: Query) => Promise<T>} */
const read = (path, query) => get(path, { ...query, stale: session.stale && "true" });

export const api = {
  /** @type {() => Promise<Status>} */
  status: () => get("status", {}),
  /** @type {(query: Query) => Promise<FindingPage>} */
  findings: (query) => read("findings", query),
  /** @type {(id: string) => Promise<Explanation>} */
  explain: (id) => read(`findings/${encodeURIComponent(id)}/explain`),
  /** @type {(query: Query) => Promise<ClaimPage>} */
  claims: (query) => read("claims", query),
  /** @type {(id: string) => Promise<Claim>} */
  claim: (id) => read(`claims/${encodeURIComponent(id)}`),
  /** @type {(id: string) => Promise<Lineage>} */
  lineage: (id) => read(`claims/${encodeURIComponent(id)}/lineage`),
};
