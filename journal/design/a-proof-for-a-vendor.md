# A proof that a vendor can check with no node

> Superseded in part by [The node signs a proof](a-signed-proof.md).

## The problem

No command checked a block outside a node, and the keys came only among all of the lab's records, with every name and address.
To show one finding's count, a lab had to hand over everything.

## What was chosen

Only the chosen options were built. The others were set aside by argument.

| Question | Chosen | Set aside |
| --- | --- | --- |
| Who counts? | A temporary store, which takes the blocks as a peer's. Its files have no names. | Calling `counting` directly would restate how blocks get roles, origins and runs. |
| Who gathers? | The command, through calls that exist. The rule for withheld blocks then applies as it is. | A new call would see one moment, and be faster. Instead, the command verifies its own file, and tries again unless the count lies between the node's before and after it listed the claims. |
| How does any byte fail it? | The file has one spelling and a checksum. Every number and name that `verify` prints comes from signed bytes. | A node's signature would stop a go-between from dropping lines, but not the lab, and its enrolment may have an address. |
| CRLF, or a byte order mark? | It fails, and says what happened and to use a zip file. | Taking them would put exceptions in "any altered byte". |
| A withheld claim? | Refused without the operator's token, and noted with it. | A block without its text cannot be checked, and leaving it out can change the count either way. |
| Is the key in the file? | No. | People would check the file against the key that came in it. |

## Claims and ancestors are not enough

A conclusion falls with its roots, and a root's retraction lies in another finding and is nobody's ancestor. A root is also withdrawn
if its key repeats a withdrawn claim. Taking all of that origin's retractions there would show unrelated ones. So the
command offers them to a temporary store one by one, and keeps those that withdraw a root.

## Figures

- On 100 seeds of 90 claims, with runs, keys, voids, revocations and rekeyed agents, each finding's proof gave the node's count, open count, nodes and witnesses. The test keeps 8 seeds.
- That test fails when other findings' withdrawals are left out, and when only the repeated keys are.
- A finding of 20,001 claims gave 16 MB, in 5.8 s to export and 0.6 s to verify. That is one run, on loopback and three cores of a busy machine.
  An export makes one call for each block, in turn, so a far node will be much slower.

Topic: Claims and records
