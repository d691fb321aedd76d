# 3054. Panics under singleflight were one finding

Found by a model that tested the unchanged program from outside. Two Go bugs made one finding of count 2.

**Cause.** The library raises a panic again, and quotes the first stack with no `goroutine` line, so the second stack named it. Under `http.TimeoutHandler` a stack of only Go's packages was taken for the program's.

**Fix.** A quoted stack names the fault, from its `panic` frame on. The run is still named by the second, as earlier imports did. A stack of only Go's own packages is refused, unless `--own` names one.

**Test.** `TestAPanicThatIsRaisedAgainIsNamedByItsFirstStack` and `TestAStackOfGosOwnPackagesNamesNoBug`.

Topic: Importing
