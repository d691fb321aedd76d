# How old claims could expire

This is worked on paper, and is not built. The store only grows: 200 million claims is 42 hours of peak.

## Why the obvious ways break a promise

| Way | What breaks |
| --- | --- |
| Each node deletes by its own clock | Digests never agree, and repair brings the claims back (promise 5). |
| Delete all below an agreed clock | A later claim cites a deleted one and waits for ever, or is accepted without its ancestors (2, 4). Counts fall or, if a stored number is kept, cannot follow a revocation (3). |
| Keep only what recent claims reach | One rolling summary reaches everything. And what is unreachable today can be cited tomorrow from the far side of a split. |
| Take a summary of the old claims from a peer | One dishonest peer then sets a count. |

An id's clock is also chosen by its author. A claim backdated to last year may have been published a second ago, so "old"
must mean "held everywhere for long", never "has a low clock".

## What would work: drop the text, keep the skeleton

A node has verified each claim once, and a count needs only its row, its origin set and its id. Those are the index, about
115 of each 815 bytes.

1. The authority signs a **horizon**: a clock, the range tree's digest of the claims below it, and the archive nodes that keep
   them whole. It replicates like a revocation.
2. A node whose own digest below that clock matches, and which has had each archive confirm the same, may replace the log
   segments that hold only such claims with a skeleton: id, parents, enrolment, kind and finding id. A backdated claim that
   comes later is in no horizon, and stays whole until the next one.
3. Counts, `cited`, comparisons, revocations and digests are unchanged, and old claims can still be cited. Reading an expired
   claim's text fetches it from an archive and checks it against the id, or answers 503.
4. A new node streams the old blocks from an archive, verifies them, and keeps their skeletons. It takes nothing on trust.

Promise 1 then rests on the archives, so there must be at least two, on different hosts. Promise 2's "held" becomes "verified
here, and held by the lab". The skeleton and index come to about 250 bytes a claim, so the same disk lasts three times as long.
It is still not a bound.

## A real bound needs a weaker promise

Only forgetting ids bounds the store. The honest form is an **epoch**: after a signed cut, a claim may cite only claims of this
epoch and the last, and an older parent is refused openly, which promise 4 allows. What must last is carried over by an
authority-signed list of the witnesses' original observations, which have no ancestors and so verify alone. A finding's `count`
survives exactly; its `cited` and its echoes do not. Today a lab can do the crude version by hand: start a new lab, and keep an
export of the old.
