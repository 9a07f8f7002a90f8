# Repeated uploads

An upload was a tar archive in parts of 2 MiB, named by their hashes. All were sent each time. A fresh checkout changes the
time in every header, and one longer file shifts all later parts, so most were stored again too.

Cutting the archive by content would mend only the shifts. A list of files with a blob for each would need a request and an
object for each of 60,000 files. So the headers go into a compressed stream of their own, and the rest is cut by content. The split
looks only at blocks of 512 bytes and is undone byte for byte, so packing and unpacking are as they were.

New bytes in the service's folder, for Node packages:

| Upload | Before: 77 MB in 2,028 files | Now: 92 MB in 3,971 files |
|---|---|---|
| The first | 78 MB | 89 MB |
| The same | 0, after sending all | 0, and no part is sent |
| Every time is new | 51 MB | 0.09 MB |
| 20 scattered files have changed | 23 MB | 12 MB |

A changed file costs one part, of about 0.6 MB. Smaller parts would cost less, but the ids of a 10 GiB upload must fit in a
submission of 4 MiB.

Asking which parts are missing would tell one team what another has sent. So did submitting a guessed id. A part's stored name
now has its team in it.
