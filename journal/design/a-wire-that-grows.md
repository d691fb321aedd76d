# A wire that can grow

## The problem

In version 3 of the peer protocol a field was known by its place in the frame. One more byte at the end of a frame, a new kind or another version each made the receiver log the sender as
misbehaving and avoid it for a minute. So every change to the protocol stopped the whole lab, and the log blamed the wrong thing.

## The options

| Option | |
| --- | --- |
| Keep places, and ignore what follows the last known field | Not built. Nested messages would each need a length, and no field could ever be removed. |
| Generated protobuf | Not built. It copies byte fields, where a wave is ingested in the buffer that it was read into, and it cannot have the log read straight into a frame. |
| **Protobuf's wire form by `protowire`, under the codec that was there** (6537cab) | One description of a message still serves both directions. |

Fields are visited by rising tag, so the decoder needs no table: it skips what is lower than the tag that it wants. Blocks have the highest tag, and their length is a varint padded to four bytes, which
is filled in after the log has been read into the frame. Rows of lists have no tags, since ids are most of what lists hold. A row therefore cannot grow, and a new list must be added beside it.

A Hello still begins with one bare byte, now the lowest version spoken. So 0.2.0 and later releases can each name the other's version, though 0.2.0 goes on calling it misbehaviour.

The frame in the protocol's page went from 27 bytes to 30. We did not time the codec by itself: it does not show in a node's profile.

Topic: Spreading claims
