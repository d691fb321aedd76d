# 11600, 11605, 11608, 11609, 11610, 11619, 11701 and 13151. A store of artifacts is taken on trust

A model testing real processes found it. Each showed with an ordinary store:

| Number | How it showed |
| --- | --- |
| 11600 | A second witness's upload broke off in a server that writes in place, and destroyed the first witness's file. |
| 11610 | A server that answers 200 to anything lost every attachment. |
| 11605, 11701 | Under the shipped umask a file had mode 0600, so nodes of other users could not read it. |
| 11608 | A share that hung cost 63 s, and the node was blamed. |
| 11609 | An upload of over 40 s never succeeded. |
| 11619 | A share that cannot flush a folder took nothing. |

**Cause.** The node took the store to be atomic, honest and quick.

**Fix.** `Put` reads first, and writes only over a file that is missing or known to be bad. It then reads the file back. Every call, in a folder too, ends after 40 s of silence and has no other limit, and the caller gets `100 Continue` meanwhile.
At most about four calls are left waiting on a share that hangs, after which the rest are refused at once. A file's mode is set, and a folder's flush may be unsupported.

Two first uploads of one file at the same time can still tear it in a server that writes in place. Attaching it again mends it. A file that 0.6.0 left with mode 0600 is replaced when a node that cannot read it attaches it.

**Cost.** A new file crosses the line to the store twice, and one that is there once, as before. A store that can only be written is refused. Behind nginx, which passes no `100 Continue`, an upload to the store must still end within a minute.

**Test.** `internal/artifacts/faults_test.go`.

**13151, and the mode.** A model that tested this fix found that an nginx with `open_file_cache_errors` remembered the first read's miss, so every new file was refused. The read-back now goes on for 40 s while the file is missing. Such a store costs each new file the time of its cache, and one that keeps nothing is refused only after that wait. A first `PUT` with `If-None-Match` would bring back 11600 in a server that ignores that header.
The mode was 0644, which in a folder of 0755 showed crash inputs to every local user. Now the umask stands, and only those who may write to the folder gain the right to read. If that is a group which the file does not get, the mode is still 0644.

Topic: The API, clients and the page
