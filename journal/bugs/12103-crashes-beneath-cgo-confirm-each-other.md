# 12103. Crashes beneath one cgo call confirm each other

A model testing real processes found it. Two different bugs in a C library had one subject, and counted 2.

**Cause.** Go prints no frame of C, so the Go caller was taken for the top frame.

**Fix.** The address at which the signal came stands for the top frame, with a warning. An abort is refused, since every abort has one address.

**Cost.** In a shared library the address differs from run to run, so true witnesses do not meet until someone joins them. Its last 12 bits would let them meet, but would also join all the faults in `memcpy`. That still happens where the C library has a fixed address.

**Test.** `TestACrashBeneathCgoIsNamedByItsAddress`.

Topic: Importing
