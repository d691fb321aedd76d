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
  /** Its last status said that it is catching up. */
  catchingUp: false,
  /** How far the browser's clock is ahead of the lab's time, in milliseconds. */
  clockAhead: 0,
};

/** A refusal by the node, or with status 0, no answer from it. */
export class Problem extends Error {
  /** @param {number} status @param {string} detail @param {string} field @param {string} path @param {string} type */
  constructor(status, detail, field = "", path = "", type = "") {
    super(detail);
    this.status = status;
    this.field = field;
    this.path = path;
    this.type = type;
  }
}

// Milliseconds. A node gives up on an exact answer after 5 s, and its status takes no work.
const patience = { read: 10_000, status: 4000 };

/** @typedef {Record<string, string | number | false | null | undefined>} Query */

/** @param {Query} query Empty values are left out. */
export function queryString(query) {
  const given = Object.entries(query).filter(([, value]) => value);
  return given.length > 0 ? `?${new URLSearchParams(given.map(([name, value]) => [name, String(value)]))}` : "";
}

/** @type {<T>(path: string, token: string, signal: AbortSignal, covers?: (header: string) => void) => Promise<T>} */
async function get(path, token, signal, covers) {
  let response, reply;
  try {
    response = await fetch(`v1/${path}`, {
      // A node that is rebuilding its index gives its status only to a caller that can do without its numbers.
      headers: { Authorization: `Bearer ${token}`, ...(path === "status" && { Prefer: "return=minimal" }) },
      cache: "no-store",
      redirect: "error",
      signal,
    });
    reply = await response.json(); // a proxy that has lost the node sends none
  } catch {
    throw new Problem(0, "The node does not answer.");
  }
  covers?.(response.headers.get("Echomem-Connected") ?? "");
  if (!response.ok) throw new Problem(response.status, reply.detail ?? reply.title, reply.field, path, reply.type);
  return reply;
}

/** @type {(token: string) => Promise<Status>} */
export const readStatus = (token) => get("status", token, AbortSignal.timeout(patience.status));

/** Refuses an id that is cut or mangled, which in a path could lead to another call. @param {string} id */
function whole(id) {
  if (!/^([0-9a-f]{16}-)?[0-9a-f]{64}$/.test(id)) throw new Problem(422, "is not whole", "id");
  return id;
}

/** The calls behind one showing of a view. */
export class Reading {
  #end = new AbortController();
  /** The fewest nodes that any of its answers covered. */
  connected = Infinity;

  abandon() {
    this.#end.abort();
  }

  get abandoned() {
    return this.#end.signal.aborted;
  }

  /** @type {<T>(path: string, query: Query) => Promise<T>} */
  #get = (path, query) =>
    get(
      path + queryString(query),
      session.token,
      AbortSignal.any([this.#end.signal, AbortSignal.timeout(patience.read)]),
      (header) => {
        this.connected = Math.min(this.connected, Number.parseInt(header, 10) || Infinity);
      },
    );

  /** @type {<T>(path: string, query?: Query) => Promise<T>} */
  #read = (path, query) => this.#get(path, { ...query, stale: session.stale && "true" });

  /** @type {(query: Query) => Promise<FindingPage>} */
  findings = (query) => this.#read("findings", query);
  /** @type {(id: string) => Promise<Explanation>} */
  explain = (id) => this.#read(`findings/${whole(id)}/explain`);
  /** @type {(query: Query) => Promise<{matches: Match[]}>} */
  similar = (query) => this.#read("similar", query);
  /** @type {(query: Query) => Promise<ClaimPage>} */
  claims = (query) => this.#read("claims", query);
  /** @type {(id: string) => Promise<Claim>} */
  claim = (id) => this.#read(`claims/${whole(id)}`);
  /** @type {(id: string) => Promise<Lineage>} */
  lineage = (id) => this.#read(`claims/${whole(id)}/lineage`);
  /** @type {(query: Query) => Promise<{ids: string[]}>} */
  ids = (query) => this.#read("ids", query);
  /** @type {(query: Query) => Promise<Agents>} */
  agents = (query) => this.#get("agents", query);
  /** @type {() => Promise<Roster>} */
  roster = () => this.#get("roster", { health: "true" });
}
