// The parts of the API's replies that the page reads. client/ defines them in full.

type Kind = "observe" | "relay" | "derive" | "retract" | "resolve";

type Withdrawal = "retraction" | "void" | "roots";
type Reason = "retracted" | "voided" | "revoked" | "copied" | "borrowed" | "too_many_runs" | "roots_withdrawn";

interface View {
  connected: number;
  roster: number;
  synced_at: string | null;
}

interface Status extends View {
  stand_in?: string;
  node: string;
  agent: string;
  read_only?: boolean;
  state: "ready" | "catching_up";
  reason?: string;
  catch_up?: { task: "refill" | "rebuild" };
  lab_time: string;
  horizon: string | null;
  warnings?: string[];
  claims: number;
  pending: number;
  findings: number;
}

interface Finding {
  id: string;
  subject: string;
  verdict: string;
  body: string;
  count: number;
  copies: number;
  open_count: number;
  resolved_at?: string;
  resolved_by?: string;
  cited: number;
  cited_withdrawn?: number;
  cited_unchecked?: boolean;
  claims: number;
  relays: number;
  nodes: number;
  methods: number;
  first_at?: string;
  last_at?: string;
  withheld?: boolean;
  joined_count: number;
  joined_open_count: number;
  group?: { findings: number; oldest: string; copies?: number } & Pick<
    Finding,
    "cited" | "nodes" | "methods" | "claims" | "first_at" | "last_at" | "resolved_at" | "resolved_by"
  >;
  same_as?: string;
  holds?: boolean;
}

interface Link extends Finding {
  by: { origin: string; id: string; curator?: boolean }[];
}

interface Match extends Finding {
  score: number;
  why: string;
}

interface FindingPage {
  findings: Finding[];
  next?: string;
}

interface Evidence {
  uri?: string;
  sha256?: string;
  /** Only in shared evidence. */
  withheld?: boolean;
}

interface Claim {
  id: string;
  status: "accepted" | "pending";
  kind: Kind;
  agent: string;
  at: string;
  missing?: string[];
  source?: string;
  asserted_by?: string;
  observed_at?: string;
  subject: string;
  same_as?: string;
  verdict: string;
  body: string;
  evidence: Evidence[];
  confidence?: number;
  drop?: string[];
  method?: string;
  built_at?: string;
  hops?: number;
  parents: string[];
  run?: string;
  about?: string[];
  withdrawn_by?: Withdrawal;
  stands?: boolean;
  reason?: Reason;
  why?: string;
  withheld?: boolean;
  revoked?: boolean;
  count?: number;
  finding?: string;
}

interface ClaimPage {
  claims: Claim[];
  next?: string;
}

interface Testimony {
  subject: string;
  method?: string;
  built_at?: string;
  origin: string;
  id: string;
  kind: Kind;
  node: string;
  at: string;
  body: string;
  evidence: Evidence[];
  run?: string;
  about?: string[];
  withheld?: boolean;
}

interface Uncounted {
  origin: string;
  id: string;
  reason: Reason;
  copy_of?: string;
  body?: string;
}

interface ChangedVerdict {
  origin: string;
  at: string;
  finding: string;
  verdict: string;
}

interface Witnessed {
  witnesses: Testimony[];
  shared_evidence: (Evidence & { origins: string[] })[];
  own_evidence?: number;
  uncounted: Uncounted[];
  /** An earlier release gives none for a group. */
  changed?: ChangedVerdict[];
}

interface Explanation extends Witnessed {
  finding: Finding;
  members?: Finding[];
  links?: Link[];
  group_too_large?: boolean;
  alike?: Finding[];
  joined_rivals?: Finding[];
  joined?: Witnessed;
  resolve?: Claim;
  concerning?: Finding[];
  concerning_partial?: boolean;
  seen_since?: Testimony[];
  changed: ChangedVerdict[];
  similar: Finding[];
  echoes: number;
  rivals: Finding[];
  more?: boolean;
}

interface LineageNode {
  id: string;
  kind: Kind;
  agent: string;
  at: string;
  subject: string;
  summary: string;
  count: number;
  revoked?: boolean;
  withdrawn_by?: Withdrawal;
  run?: string;
  withheld?: boolean;
  cut?: boolean;
  copied?: boolean;
  /** Set by the page: the observations that this one stands for, itself included. */
  group?: LineageNode[];
}

interface LineageLink {
  from: string;
  to: string;
  paths: number;
  relays: number;
  derives: number;
}

interface Agents {
  agents: {
    name: string;
    node: string;
    claims: number;
    bytes: number;
    recent_claims: number;
    recent_bytes: number;
    revoked?: boolean;
    read_only?: boolean;
    curator?: boolean;
  }[];
  recent_seconds: number;
  more?: boolean;
}

interface Lineage {
  count: number;
  standing: number;
  nodes: LineageNode[];
  links: LineageLink[];
  cut: boolean;
  beyond: LineageNode[];
}

interface Roster {
  nodes: {
    name: string;
    host: string;
    version?: string;
    ephemeral?: boolean;
    health: "ok" | "slow" | "catching_up" | "silent";
    why?: string;
    seen_at?: string;
    warnings?: string[];
  }[];
}
