# 12103, 13402, 13403. Crashes beneath one cgo call confirm each other

A model testing real processes found it. Two different bugs in a C library had one subject, and counted 2.

**Cause.** Go prints no frame of C, so the Go caller was taken for the top frame.

**Fix.** The address at which the signal came stands for the top frame, with a warning.

**What followed.** A model found that each run of a crash in a shared library was a new bug (13402), and that refusing aborts, which all have one address, dropped every failed assert (13403). An abort is now named by its assert's place, or else kept apart by a hash. In a shared library the last 12 bits of the address name the crash, with the address that it touched.

**Cost.** Those bits alone would join all the faults in `memcpy` or `strlen`. So runs in a shared library still do not meet if they touch 0, or an address that varies. Two bugs in one helper still meet if they touch the same other address, or if the C library has a fixed address.

**Test.** `TestWhichRunsBeneathCgoMeet`; `TestACrashBeneathCgoIsNamedByItsAddress`.

Topic: Importing
