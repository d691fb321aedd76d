// Observes a subject, and waits until a second agent has too:  npm start -- SUBJECT EVIDENCE_URI

import { EventSourceParserStream } from "eventsource-parser/stream";
import createClient from "openapi-fetch";
import type { components, paths } from "./api.js";

const [subject, uri] = process.argv.slice(2);
const memory = createClient<paths>({
  baseUrl: process.env.ECHOMEM_API,
  headers: { Authorization: `Bearer ${process.env.ECHOMEM_TOKEN}` },
});

// To retry a publish, send the same default_at again: it then names the same claim.
const seen = await memory.POST("/v1/claims", {
  body: { kind: "observe", subject, verdict: "crashes", evidence: [{ uri }], default_at: new Date().toISOString() },
});
if (seen.error) throw new Error(seen.error.detail);
console.log(`observed: ${seen.data.status}`);

// To resume a stream that breaks, send its last event's id as Last-Event-ID.
const watch = await memory.GET("/v1/watch", {
  params: { query: { min_count: 2, prefix: seen.data.subject } },
  parseAs: "stream",
});
if (!watch.data) throw new Error(watch.error?.detail);
for await (const event of watch.data.pipeThrough(new TextDecoderStream()).pipeThrough(new EventSourceParserStream())) {
  const finding: components["schemas"]["WatchEvent"] = JSON.parse(event.data);
  if (finding.id === seen.data.finding && !finding.fell) {
    console.log(`confirmed: count ${finding.count}`);
    process.exit(0);
  }
}
throw new Error("the stream ended");
