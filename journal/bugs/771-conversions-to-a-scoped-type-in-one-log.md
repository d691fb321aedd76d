# 771. Two conversions to a type with a scope were one fault in one log

**Found by** a model that worked on [749](749-conversion-operators-join.md). A log with crashes in two classes' `operator png::Row*`, both in an anonymous namespace, gave one fault.

**Cause.** The `::` of the type was taken for the function's scope, so the name seemed to leave nothing in doubt.

**Fix.** `doubt` in `sanitizer/name.go` asks `withoutScope`, which knows conversions.

**Test.** `TestAConversionHasTwinsLikeAnyMethod`, which failed without the fix.

**Cost.** Such a log publishes both crashes.

Topic: Importing
