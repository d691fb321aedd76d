# 11611, 11710, 11613. `similar` misread frames and words

A model testing real processes found it. It was sure of two unrelated crashes in a C++ namespace called `core`, and of overflows in two operators of one class. It missed a function's name beside a long dash, a curly quote or Chinese text.

**Cause.** Rust's crates and Go's library were known by a prefix alone, so a program lost its own frames and only `main` was left. Every operator went by its class. Every byte that is not ASCII was a letter.

**Fix.** `core::` and `alloc::` are Rust's only with a Rust source or with no parameters, and `/go/src/` is Go's only for the package of that folder. An operator or destructor has its own name. A word ends at any punctuation, and where Latin meets another script.

**Cost.** The terms have changed, so each node rebuilds its index once.

**Test.** `TestAProgramsOwnFramesAreNotTakenForARuntimes`, `TestOperatorsOfOneClassAreDifferentFunctions` and `TestAWordEndsAtAnyPunctuationOrScript`.

Topic: The API, clients and the page
