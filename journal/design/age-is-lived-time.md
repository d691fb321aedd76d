# Age is lived time

## The problem

`--at-least` promises that young claims stay, with any clocks. But a claim's age was the lab's wall clock less its date, and either can be wrong.
A fast clock made every claim old (3507, 3266, 3258b). A slow one made new claims old at birth (3508, 3268). Each lost 201s that were seconds old.
Three guesses guarded against that: wait a grace after a step, wait after a start, and trust three hosts.

## The choice

Each node keeps a *lived time*, which runs with the monotonic clock and is saved in the manifest. It follows a step of the lab's time, either way, only once that has stood for `--at-least` within a majority.

- No node leads a drop by a later time. So a fast clock drops nothing early.
- No node dates a claim by a much earlier one. So a slow clock gets 503, and makes no claim that needs saving.

A step back of up to 5 s, or 1% of `--at-least`, is followed at once, so that a correction by NTP refuses nothing. A claim that is dated in such a spell can go that much early.
A node takes a peer's lived time, up to its own clock. `retain --now` is the operator's word that the clocks are right.

## What failed

Each of these was built, passed its own cases, and was broken by a model that tested it from outside.

| Tried | What broke it |
| --- | --- |
| Each node has only its own lived time | Where disks are replaced in turn, none lives for `--at-least`, and nothing ever expires (3726). After an upgrade even `--now` waited (3727). |
| A node with no past starts from its horizon, and counts no later claim | An upgrade stopped expiry for 39 s of an `--at-least` of 40, and 1,610 claims became 2,390 (4005). |
| Lived time falls at once with the clock | A moment's slow clock each day stopped expiry (4007). A new node raised it again, and the slow claims went (4001, 4012). |
| Spare all that a node dates while cut off, until it has run for `--at-least` | Restarts made the hold endless (3720, 3721). A full disk stayed full (3722). Held claims pushed all 100 confirmed findings out of a total (3723), and reopened a bug (3724). The hold left with its node (3725). |
| If such dates prove slow, the whole lab expires by as slow a time | One claim stopped all expiry (4004), and there were still ways to lose it (4000, 4002, 4003). |

Our wrong guess was that a publish must never be refused for its clock. Refusing is a few lines, and it replaced both kinds of hold.

## Cost

- After the whole lab has been down, claims stay longer by that time, for up to twice `--at-least`.
- A node whose clock was fast for over `--at-least`, with too few hosts to outvote it, refuses undated publishes once it is put right, until `retain --now`.
- Each node writes its manifest once a minute, and heartbeats under a policy have one more number. A node of an earlier release can still lead an early drop.

[4300](../bugs/4300-a-clock-that-stood-still-dates-claims-that-expire-early.md) is what a node cannot notice. Such claims [age by the clock that dated them](aging-by-the-dating-clock.md).

Topic: Expiry
