// The parts of the API's replies that the page reads. client/ defines them in full.

type Kind = "observe" | "relay" | "derive" | "retract";

interface View {
  connected: number;
  roster: number;
  synced_at: string | null;
}

interface Status extends View {
  node: string;
  agent: string;
  read_only?: boolean;
  state: "ready" | "catching_up";
  reason?: string;
  horizon: string | null;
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
  cited: number;
  claims: number;
  relays: number;
  nodes: number;
  first_at?: string;
  last_at?: string;
  withheld?: boolean;
}

interface FindingPage {
  findings: Finding[];
  next?: string;
}

interface Evidence {
  uri?: string;
  sha256?: string;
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
  verdict: string;
  body: string;
  evidence: Evidence[];
  confidence?: number;
  drop?: string[];
  hops?: number;
  parents: string[];
  run?: string;
  retracted?: boolean;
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
  origin: string;
  id: string;
  kind: Kind;
  node: string;
  at: string;
  body: string;
  evidence: Evidence[];
  run?: string;
  withheld?: boolean;
}

interface Uncounted {
  origin: string;
  id: string;
  reason: "retracted" | "voided" | "revoked" | "copied";
  copy_of?: string;
  body?: string;
}

interface ChangedVerdict {
  origin: string;
  at: string;
  finding: string;
  verdict: string;
}

interface Explanation {
  finding: Finding;
  witnesses: Testimony[];
  shared_evidence: (Evidence & { origins: string[] })[];
  own_evidence: number;
  uncounted: Uncounted[];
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
  retracted?: boolean;
  withheld?: boolean;
  cut?: boolean;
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
