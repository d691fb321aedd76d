# Layouts and membership rules at feature level 3

These were in the manual until it was cut. Nobody needs them to check a block, a record or a proof, but whoever changes the store, backups
or membership does. They are as of commit 6a06bd0d.

## A node's store

| Path in `data/` | Holds | If it is lost |
| --- | --- | --- |
| `log/NNNNNNNN.log`, `log/FROM-TO.log` | Accepted blocks, in order of acceptance, and from feature level 3 packed. A file takes about a 32nd of the log. | Refilled from peers. |
| `log/ID.dictionary`, `log/ID.dictionary-copy` | Text that three or more claims repeated, which packed claims refer to. Each goes with the last claim that needs it. | Written again from the other. If both go, their claims are refilled from peers. |
| `log/FROM-TO.kept`, `log/*.zst` | From before level 3: what expiry has left of a range of positions, and files that the `compress` setting made. | Refilled from peers. |
| `log/dropped` | The records that have expired but still take room, and a note of the node's cut: policy, horizon and round, as three big-endian u64, and then the first and last 14-byte prefix of each span of ids that it spares for pending claims, and then any far horizon. A note of 8 bytes is a horizon alone, under the latest policy. `dropped.next` is the next one, while a drop is being committed. | Those records come back, until the next drop. |
| `pending/NNNNNNNN.log` | Blocks that wait for a parent, in the log's format. | If the node finds that out, it fetches those signed on it from the peers that have copies. |
| `pending/00000000.log` | The gate: a segment's header alone, whose version is one more than the store's feature level. A release refuses a store of a level that it does not know, as 0.1.0 and 0.2.0 refuse any with a gate. | Written again at the next start. |
| `index/` | Everything derived from the log, with checksums and its own version. | Rebuilt from the log, as it is when damaged past mending or of another version. |
| `arrivals` | When the node accepted claims: entries of 42 bytes, each with a position in the log, two times and a CRC-32. Old ones are joined, so it stays under 2 MiB. No count reads it. The empty `arrivals.unflushed` says that its end may be torn. | Earlier claims have no `accepted_at`. `void` goes by their dates, and `watch --from now` asks a peer. |
| `drained` | Nothing. It exists once `drain` has succeeded, and a rekeying removes it. | From its next start, the node counts as staying. |
| `undo` | Left by release 0.3.0 while it hid dropped claims in the log. The next start takes those back, and removes it. | Those claims are deleted. |
| `manifest` | All else that the node remembers: see below. | The node counts as an empty disk until it has caught up. |
| `reserve` | Noise, given up when the disk fills: 2 MiB once the log has 1 MiB, and 2 MiB more for each 256 MiB of log. | Made again. |

A segment is a header and then records. Numbers are little-endian.

| Part | Layout |
| --- | --- |
| header | `echomem log\n`, version (4 bytes, 1), CRC-32C of those 16 bytes. |
| record | Checksum (4), payload length (4), stamp (4), signature (64), payload. |

A record's position is its segment's number times 2^28, plus its offset. Its checksum is the CRC-32C of the rest of
the record, continued from the position's low 32 bits, so a record is valid only where it was written. The stamp is
the position plus a salt, which is drawn at each start. Cursors and event ids carry one, which is how a node knows those from a history that it no longer has.
In the pool, a stamp of 0 marks a block that was not published on this node.

A reader passes over damage to the next valid record. A block can appear twice: one whose ancestor was damaged is
appended again once the ancestor has been fetched.

The other two files start with a segment's header. Records keep their positions, and so their checksums.

| File | After the header |
| --- | --- |
| kept | For each record, its position (8) and the record. Then, about every 8 KiB of those, a position (8) and its offset in the file (8). Then the number of those pairs (4) and their CRC-32C. The name gives the range in hex, and the file stands for all of it, whatever other files a crash has left there. |
| `dropped` | Its header has version 2. Varints: a serial number, the length of the note with the note after it, the log's end, and for each span of positions its distance from the one before and its length. A last span of no length has the number of dropped claims for its distance. Then a CRC-32C of the whole file. `dropped-copy` is the same. Version 1, which 0.2.0 wrote, has the horizon in place of the length and the note. |

A compressed file is a table, each 64 KiB of the plain file as a zstd frame, and the table again. The table is its length (4), a segment's header,
the plain size (8), each frame's length (4), a CRC-32C of all that, and its length again. Whatever the frames have beyond the plain size does not count. Damage to a frame costs the records in it.

### Packed files

At level 3 the log writes only packed files, and turns its older files into them. A record keeps the position that it would have in a segment,
where it takes 76 bytes and its payload. A packed file is a segment's header with version 3, entries, and a trailer, which the last file may lack.

| Part | Layout |
| --- | --- |
| entry | CRC-32C of the rest (4), first position (8), salt (4), twice the body's length plus 1 if it has a frame (4), body. |
| plain body | Signature, payload. |
| body with a frame | The steps' length (varint), steps, frame. With no steps, each record starts where the last ends. Otherwise each but the first has a varint of twice the gap before it, plus 1 if a new salt (4) follows. |
| trailer | For an entry every 3 KiB or more, two varints: how far its position and offset are from the last such; the ids of the file's dictionaries; six totals (8 each); a CRC-32C. It can be made again from the entries. |
| frame | 2, the number of blocks (1 byte, up to 64), and the dictionary's id (16); or 1 and that number, with no dictionary. Then for each block: the payload's size (varint), twice the code's size plus 1 if it leans (varint), if so on how many blocks just before it (1), the code, the signature. Several payloads take 16 KiB at most. |
| code | The noise's size (varint), noise, and the content of one compressed block of zstd, which follows the payloads that it leans on in one zstd frame with the dictionary. It has no tables of its own, and no copy runs past the dictionary's end. In the text that it gives, `ff 00` is `ff`, `ff 20` is 32 bytes of noise, and `ff 08` is a big-endian time: the last one, or the dictionary's, plus a signed varint of noise. A code as long as its payload is that payload. |
| dictionary | A zstd frame of: a time (8), 112 counts (2 each) that repeat its FSE tables, and a zstd dictionary. Its id is the first 16 bytes of that frame's SHA-256. |

Damage costs only the entries that it touches.

### The index

The index is a `manifest` that names every other file, `.run` files of sorted tables, and `.column` files of 1 KiB pages, in which rows are packed a field at a time. Each 2 MiB of a file has 16 KiB of parity. Its layout belongs to one
release, and no other program should read it. A node maps these files into memory, so `top` counts their cached pages as resident; they are no part of its private memory.

### The manifest

`data/manifest` goes with the store when that is wiped or put back. Its copy beside `data/` does not, and so shows that this has happened. Each file has:

| Offset | Holds |
| --- | --- |
| 0, and again at 256 | A note of how far the log and the pool are flushed, and of the file's own time of birth, which differs in a copy. The outer file's is overwritten after every flush. |
| 4096, and again half way through the rest | The record: whether the disk is trusted or has lost claims, its epoch and its peers', where the node last ran, and the other fields of `internal/manifest/record.go`. |

Each of those is `echomem manifest\n`, a version (1 byte, 1), a length (4), a CBOR map with numbers as keys, and a CRC-32C of all that (4). Unknown keys are dropped, and an unknown version is refused.
A save overwrites one record, flushes it and then overwrites the other. So a torn write or a bad bit leaves one whole, and a full disk takes the save unless its file system copies on write.

Below feature level 3 a node also keeps the files that release 0.3.0 reads: `flushed`, `corrections`, both `mesh.state` and `data/left-out`. It takes them in if that release has run since, and removes them at level 3.

## A backup

Each file of the folder is named by the SHA-256 of its content, in hex. `XX` is that name's first two digits.

| Path | Holds |
| --- | --- |
| `lab-ID` | Nothing. A forget holds it locked alone, with `flock`, and all else shares the lock. |
| `snapshots/NUMBER-HASH` | A CBOR map: 1 version (1), 2 lab, 3 node, 4 time, 5 the lab's time, 6 horizon, 7 its files of records, 8 their digest, 9 a dictionary for plain claims, 10 the *part* of all keys. It is written last. |
| `trees/XX/HASH` | A CBOR array of 16 parts. |
| `packs/XX/HASH` | *Sections*. Each is a chunk of keys, and a chunk with a parcel of those claims in the same order. |
| `records/HASH` | A CBOR array of signed records. |
| `dictionaries/ID` | As in a packed file. |
| `copies/` | All but the packs, again. |
| `partial/` | Files that are being written. A forget clears it. |

| Term | Layout, with numbers in little-endian |
| --- | --- |
| key | The first 24 bytes of an id. In a list: its clock less the one before (zigzag varint), and the other 16 bytes. |
| slice | All the keys that begin with some hex digits. |
| part | A snapshot's claims in a slice, as a map: 1 the node's digest, 2 claims, 3 those that the node lacked, 4 sections, 5 spare sections, which have its retractions again with their nearest ancestors. In place of 4 it may have the parts of each next digit: 6 themselves, or 7 their file. |
| a part's section | A map: 1 pack, 2 offset, 3 dictionaries, 4 a bit for each claim that had expired, lowest first, 5 a spare's retractions' keys. |
| chunk | Its size (4), its xxHash64 (8), its bytes. |
| parcel | Items of a kind (1), a size (4), a bit for each block to skip (8), and bytes. Kind 1 is a frame, 2 a dictionary, and 0 ends it. |

| Call | Gives |
| --- | --- |
| `GET /v1/backup` | `as_of`, which stands for the claims held now. Another node, or this one after a restart, refuses it with 410. |
| `GET /v1/backup/slices` | The count and digest of a `slice`, and of its 16 parts. It takes `as_of`. |
| `GET /v1/backup/keys` | The keys that a `slice` of up to 65,536 claims had, `as_of` then. |
| `POST /v1/backup/frames` | For rising keys, a parcel with the first 4 MiB of their claims. This and the next need the operator's token when an export does. |
| `GET /v1/backup/dictionaries/{id}` | The dictionary that a frame names. |
| `POST /v1/restore/held` | For rising keys, a bit for each that is set if its claim is held. |
| `POST /v1/restore/frames` | For a parcel of up to 65,536 blocks and 8 dictionaries, `{"accepted", "refused"}`, once it is flushed. A block that lacks a parent is refused. |

## What follows from the set of records

- Of the enrolments of one name, the one with the greatest `issued` is the *latest*; the greater id breaks a tie. It supersedes the others.
- Of the addresses of one node enrolment, only the latest is kept, and one without `joining` counts as later than any with it. So a node that has joined stays joined through a wipe. No other record is ever dropped. A node takes one change of
  another's address every 2 s, or a few in a row if they change its release, and keeps the latest that came too soon until its turn.
- Policies apply in the order of `issued`. If the one before is later than the one that a policy replaces, the unset values come from the one before.
  Where that changes any, the policy's `issued` is raised by the number of policies before it, so that it names other cuts.
- A node is *admitted* if it holds the key of its name's latest enrolment, and that is not revoked.
- The *roster* is the admitted nodes that have an address and are not retired, ordered by the SHA-256 of `echomem rank 1`, a line feed and the key.
  A key whose address is not known has the place of its name's last key that had one: it is at that address, and is joining, retired or revoked if that is.
  While none of those has first caught up, it has the retired ones too. They go on trading claims, but none counts as a second copy.
  It leaves out the nodes of the first N retirements if every later one has `earlier` of N or more, and those later ones take two or more nodes that had caught up and are not revoked. The largest such N holds.
- Hosts are compared without letter case or a final dot, and IP addresses by value. `localhost`, `::1` and `127.0.0.1` are one host.
- An observation counts for its enrolment's name unless that enrolment is revoked. A superseded enrolment still counts.
- A token works while its enrolment is the latest. A superseded one gets 401, as do all on a node whose key is superseded, and a revoked one 403.
- A founder's token is also revoked, or read-only, if that of the name's enrolment before it was. This does not change which claims count.
- The digest in `/v1/status` covers every kind but 5 and 6.
- A new key for a node on the roster is joining only if the old one was, or if that has announced nothing since the lab was founded again.
- A revocation's `follows` is at least that of every enrolment that it was known to cover.

## Between peers

Peers use mutual TLS 1.3. Each shows a self-signed certificate for its node key, with one URI: `echomem-enrolment:` and its
enrolment record in unpadded base64url. A listener shows its certificate to anybody, so its URI is `echomem-sealed:` and the record under AES-256-GCM, after a nonce of 12 bytes.
The key is the SHA-256 of `echomem certificate 1`, a line feed and the authority's public key. The other side checks the record against the authority, keeps it if it is new, and goes
on only if the node is admitted. A dialler also checks the name. Certificates' dates are not used.

A dialler's one ALPN name is its enrolment's id and its signature of `echomem caller 1` and a line feed, sealed and encoded in the same way. If that key is revoked or superseded, the listener's URI is
`echomem-ended:` and the sealed record that ends it. The dialler keeps that record, and the handshake fails.

An address that only announces a release, and lowers no level, holds up no link. A node saves those in batches, up to 5 s apart in a large or busy lab, so
`upgrade status` may be some seconds behind. Every other record is saved before the link's next frame is read.

To find what differs, a node sends a *summary*: for each value of an id's first byte, the first 16 bytes of the SHA-256 of the
ids that start with it, in ascending order (4,096 bytes). The peer answers with all its records in the buckets that differ.
`GET /v1/records` and `POST /v1/records` carry records in base64.

## Records on disk

| File | Content |
| --- | --- |
| `records/bundled` | The records known when the node was enrolled. It never changes. |
| `records/learned` | All later records, in order of arrival. It is replaced atomically, and flushed before a change shows. |
| `records/recent` | At level 3, once `learned` has 2,048 records, up to as many new ones gather here in the same way, so that a change writes little. |
| `node.key`, `agents/NAME.key`, `authority.key` | JSON with `version` (1), `role`, `seed` (the RFC 8032 secret, base64), and where they apply `enrolment` (base64) and `token`. |

A file of records is a CBOR map (0: version, which is 1; 1: the authority's public key; 2: an array of records), then the
big-endian CRC-32C of that map. A node checks only the checksum as it starts; `echomem verify` checks every signature.

Topic: The store
