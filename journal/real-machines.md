# On real machines

## The problem

One machine cannot show what a power cut does to unflushed writes, and its nodes share a kernel, a clock and a loopback.
The aim was 800 nodes on 50 or more machines. **That run has not been made.** A small rehearsal was; after it, no
machines could be had.

## The rehearsal (1dd8193)

60 nodes with 300 agents, on 12 virtual machines of 4 EPYC cores in two sites, with a thirteenth running
`labcheck -for 250s -seed 4101 -feeds 12` at 1,333 claims a second. Traffic went through tunnels that use the machines'
own cores, with a least round trip of 3 ms and packets of up to 60,000 bytes. One run. Times are p99 in each 10 s window.

| From | Fault | To a 201 | Publish to counted | Outcome |
| --- | --- | --- | --- | --- |
| 0 s | None | 27-30 ms | 180-183 ms; worst followed node 192 | |
| 25 s | One machine loses power for 8 s | 27-47 ms | | Ready again within 7 s of its start. |
| 50 s | All 12 lose power; half do again 1 s after restarting | 329 ms | | All 60 ready within 3 s of the last start. |
| 85 s | One machine is frozen for 15 s | | | Its five nodes each saw the pause and caught up. |
| 115 s | 80 ms and 1% loss between the sites, for 40 s | 184-226 ms | 307-372 ms; worst 429 | Kept up. |
| 165 s | The sites are split for 60 s | 13-15 ms | | Level within 10 s of the heal, under load. |

The empty cells are windows in which the followed feeds included the failed nodes, so their delays only measure the fault's length.

332,627 claims were sent and 325,374 held; the rest were sent to dead nodes or cite parents that never came. The checker
found every promise kept: no 201 or 202 was lost. `verify` found all 60 stores sound afterwards.

## What it found

- Two honest uplinks were shunned for withholding claims, somewhere among the pause, the slow link and the heal. They were only late.
  A node now needs several peers' word before it leaves an uplink, and does not log that as misbehaviour.
- The heal began 5 to 8 s after the network returned, which is a large part of a 20 s allowance.

The protocol has changed a good deal since ([repair-and-readiness.md](repair-and-readiness.md)), and none of that has run on real machines.

## What it cannot say

The slow link ran with very large packets, so 1% loss hit few bytes. With 1,500-byte packets and loss-based congestion
control, one connection should carry far less than the lab's peak; docs/protocol.md states that limit, which is unmeasured.

## Wrong guess

That machines would be there when wanted. We gave the rehearsal's machines back and waited for the speed work before asking for
more. The power-loss run should have had 100 nodes from the start, and the large run should have followed it at once.
