# A default time that follows a retraction

## The problem

A retraction withdraws its origin's claims with a lower id, so an agent that observes again needs a later one. The node can see
to that when it chooses `at`. But every client chose `at` itself, so that a retry would give the same id. With a client's clock a
second behind, or a retraction dated ahead because its parent was, the new observation would be born withdrawn, with a 201.

## Options

| Option | Verdict |
| --- | --- |
| Move any `at` | It changes ids that were released, and restoring history would bring retracted claims back. |
| Clients send no time | A retry after a lost reply is a second claim. |
| The client asks for the retraction's time first | A second call for every publish, in each client. |
| **`default_at`: a time to take as now** | The same id as `at` unless it has to move. |

A retraction's default time likewise follows its origin's latest statement in the finding, or it would leave a claim dated ahead standing.

## What we nearly got wrong

A retry can come late. If the observation was taken, then retracted, and its retry were moved, the mistake would stand again
under a new id; a retried retraction would likewise withdraw what was observed since. So before moving a claim, the node looks
for the unmoved one, and answers with it if it is held. A claim that was moved on its first attempt, and is retried after yet
another retraction, is still moved twice.

[A later entry](../bugs/320-retry-of-a-moved-claim.md) mends that, by leaving `at` alone.

Topic: Claims and records
