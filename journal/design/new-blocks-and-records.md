# New blocks and records beside released ones

## The problem

Retractions, runs, voids, policies and withholding all needed new signed data. Released blocks stay valid for ever, and a request that uses
nothing new must keep its id, or a retry across the upgrade would make a second claim. The options below were weighed on paper.

## Blocks (fd25524)

| Option | Why not |
| --- | --- |
| Sign everything as version 2 | Every id changes. |
| Put `run` in the evidence, under a reserved URI | Old blocks could already spell that, and would change their meaning. |
| A fourteenth item that may be absent | Two encodings of a claim with no run. |
| **Version 2 exactly when the claim needs it** | Chosen. Each claim still has one encoding, and a version 2 block that could be version 1 is refused. |

Respelling happens before signing, and is never checked on arrival. Otherwise validity would depend on each node's Unicode tables. The price
is that old findings keep their old spelling, so filters try both, and `finding: ID` signs a finding's spelling as it is (`SealAsSpelt`).

## Who counts towards a majority (69f1d12)

A new node must be left out of the fractions until it has first been level, or enrolling 795 machines stops the first five. Every node must
agree on that, and a wipe must not undo it: a wiped founder that looked new would shrink the majority just when it is most needed.

| Option | Why not |
| --- | --- |
| Each node remembers whom it has seen level | It is lost with the disk, and differs between nodes. |
| A new record that says "I have been level" | Every node of a released lab lacks it, so the upgraded lab would have no voters. |
| **A flag, `joining`, in the node's own address** | Chosen. Released addresses lack it, so they count. |

An address without the flag supersedes any with it, whatever their times. So a wiped node that announces itself as joining again changes nothing.

## A revocation on a full disk (36d8fa6)

Records are flushed before any view shows them. So a node with no room went on honouring a token whose revocation it had been sent. It now
remembers the unsaved revocation for tokens alone. Counts still wait for the disk, and the node refuses reads meanwhile.

Topic: Claims and records
