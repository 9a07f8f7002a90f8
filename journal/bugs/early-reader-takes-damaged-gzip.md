# early-reader-takes-damaged-gzip

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** One bit of a .tar.gz is wrong, inside its first file. A program that takes only that file saves it
  damaged, with exit 0, since nobody reads as far as the checksum.
- **Likely cause.** (from the manual) gzip's checksum is at the member's end, and a built-in is stopped when its readers
  stop.
- **Elsewhere.** not tried: `unzstd`, and `first()`.
- **Tried.** Nothing yet.
- **A fix to try.** have `gunzip` finish the member of which it has given a part, before that is acknowledged. A look at the
  first lines of a huge file would then read all of it, so give it an option to skip that.
- **Mind.** a member of `stdin()`, of `live` output or of an unchecked command may never end, and the manual teaches `take`
  to stop an endless input. Read on only where the source is known to end.
- **Test.** `checks/open-bugs/tests/early-reader-takes-damaged-gzip`, which is expected to fail.
