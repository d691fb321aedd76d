# 742. A program's own impl of a library's trait was left out of a crash's name

**Found by** a model that tested the clients. Panics in `impl From<Row> for u32` and `impl From<Col> for u32` were one finding with a count of 2. So were crashes in two `std::hash<Key>` in C++.

**Cause.** A frame was the library's if its type and trait were, or if it was in `std::`.

**Fix.** In Rust the module of the `impl` decides, or else the frame's source. The trait's arguments cannot, since the newer mangling puts the program's types in the library's frames too. In C++ the source decides, for the templates that programs specialise.

**Test.** `TestAProgramsOwnImplOfALibrarysTraitNamesItsFault`, which fails without the fix.

**Cost.** Those subjects and runs change.

**What is left.** With the newer mangling and no debug data, nothing tells. Two such functions in one file with the same callers are one finding, as overloads are.

Topic: Importing
