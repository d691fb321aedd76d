// The parts of the API's replies that the page reads. client/ defines them in full.

type Kind = "observe" | "relay" | "derive";

interface View {
  connected: number;
  roster: number;
  synced_at: string | null;
}

interface Status extends View {
  node: string;
  agent: string;
  state: "ready" | "catching_up";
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
  at: string;
  body: string;
  evidence: Evidence[];
}

interface Explanation {
  finding: Finding;
  witnesses: Testimony[];
  shared_evidence: (Evidence & { origins: string[] })[];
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
  cut?: boolean;
}

interface LineageLink {
  from: string;
  to: string;
  paths: number;
  relays: number;
  derives: number;
}

interface Lineage {
  count: number;
  nodes: LineageNode[];
  links: LineageLink[];
  cut: boolean;
  beyond: LineageNode[];
}
