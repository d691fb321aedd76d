# Fuzzing the decoders

Topic: Tests

Each target had one worker for ten minutes of a busy machine, at the lowest priority: `go test PACKAGE -run '^$' -fuzz TARGET -fuzztime 10m -fuzzminimizetime 20x -parallel 1`.
Without the bound on minimising, one target made 12 tries in its ten minutes. The first two rows ran without it.
`FuzzABlockIsRefusedOrReadAsZstd` holds the assembly decoder against the library's.

It found [4420](../bugs/4420-a-crash-with-an-empty-name.md), after which that target ran again, and [4421](../bugs/4421-a-padded-report-could-not-be-passed-on.md).
The rows of c813577b ran later, with no bound on minimising. The four targets of backups and exports ran apart, for eight or nine minutes each, and found nothing. The decoders of the node's own files were not run.

| Package | Target | Commit | Tries | Result |
| --- | --- | --- | --- | --- |
| internal/pack | `FuzzABlockIsRefusedOrReadAsZstd` | 89ecf4c1 | 8,287,758 | nothing |
| internal/pack | `FuzzAPeersFrameReadsTheSameInParts` | 89ecf4c1 | 8,673,220 | nothing |
| internal/tools/importer/crashlog | `FuzzRead` | 5903262e | 5,457,162 | nothing |
| internal/pack | `FuzzAPeersDictionaryPacksOrIsRefused` | 5903262e | 2,456,734 | nothing |
| internal/tools/importer/sarif | `FuzzReport` | 5903262e | 4,200,706 | nothing |
| internal/pack/parcel | `FuzzRead` | 5903262e | 12,514,880 | nothing |
| internal/pack/parcel | `FuzzParseKeys` | 5903262e | 12,133,417 | nothing |
| claim | `FuzzDecode` | 5903262e | 7,564,433 | nothing |
| claim | `FuzzDecodeEqualsTheLibrary` | 5903262e | 6,991,671 | nothing |
| claim | `FuzzParseID` | 5903262e | 8,284,436 | nothing |
| claim/sig | `FuzzADamagedImageIsRefused` | 5903262e | 11,970,351 | nothing |
| internal/identity | `FuzzKeyFile` | 5903262e | 3,500,152 | nothing |
| internal/identity | `FuzzRecord` | 5903262e | 1,174,994 | nothing |
| client | `FuzzAnAttachmentComesBackWholeUnderASafeName` | 5903262e | 2,114,750 | nothing |
| internal/mesh/wire | `FuzzFrame` | 5903262e | 1,288,228 | a bug |
| internal/identity | `FuzzRecordFile` | 5903262e | 3,418,572 | nothing |
| internal/mesh/wire | `FuzzPackedBlocks` | 5903262e | 5,157,775 | nothing |
| internal/api | `FuzzOutline` | 5903262e | 1,040,847 | nothing |
| internal/query/next | `FuzzNotice` | 5903262e | 5,212,628 | nothing |
| internal/store | `FuzzPositions` | 5903262e | 674,889 | nothing |
| internal/proof | `FuzzDecode` | 5903262e | 1,674,241 | nothing |
| internal/tools/importer | `FuzzOpen` | 5903262e | 1,742,377 | nothing |
| internal/cluster | `FuzzMembers` | 5903262e | 67,696 | the target's own fault, after 31 s: it wanted an address of a node that has none |
| internal/cluster | `FuzzMembers` | c813577b | 203,303 | nothing |
| internal/mesh/wire | `FuzzFrame` | c813577b | 624,608 | nothing |
| claim | `FuzzDecodeEqualsTheLibrary` | c813577b | 3,321,418 | nothing |
| internal/store | `FuzzPositions` | c813577b | 371,043 | nothing |
| internal/reconcile | `FuzzAnswer` | 5903262e | 3,860,040 | nothing |
| internal/reconcile | `FuzzReceive` | 5903262e | 583,289 | nothing |
| internal/node | `FuzzSettings` | 5903262e | 1,240,170 | nothing |
| internal/manifest | `FuzzDecode` | 5903262e | 6,249,215 | nothing |
