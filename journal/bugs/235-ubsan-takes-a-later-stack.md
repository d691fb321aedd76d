# 235: A UBSan report took any later stack in the log

**Found by** a model that tested the importers.

**How it showed.** gcc's UBSan prints one line and the program goes on. A watchdog's stack, or gdb's with a password among its arguments, came 500
lines later and was published as the fault's.

**Cause.** A report stayed open until a frame #0 came. A first mend dropped a stack that did not pass through the site's file. The original case then
held by luck: a later stack in the same file was still taken.

**Fix.** A stack is UBSan's if it comes at once, or if its first frame is at the very line of the check. A frame in gdb's form, with arguments, is
never read as a sanitizer's. A limit on the lines between was weighed, but other threads print any amount while the stack is symbolised.

**Test.** `TestNeighbours`, "a later stack in UBSan's file" and "a debugger's stack". Without the fix the body had `#0 in a (password=0x2 "sesame") at
a.c:1`.

**Cost.** None known.

Topic: Importing
