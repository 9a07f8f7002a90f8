# many-files-make-packs-crawl

Status: fixed
Class: B
Group: 9

- **Found by** a model, on 0.5.0. Past about 50,000 files, or 4,000 at 64 MiB, every pack's `filter` read all later files back from the root's spool.
- **Cause.** The [catalogue](../many-filters.md) took 130 bytes a file, and stopped at an eighth of the buffer. And a filter read a whole page for one file.
- **Fix.** The catalogue goes to disk, but for two bytes a file and key. A filter reads only its own files' pieces of a page. See [the design](../kept-for-each-item.md).
- **Cost.** A page's table has 25 bytes a piece, where it had 9.
- **Tests.** The case, and `a_file_is_read_back_from_the_spool_only_for_the_filter_that_takes_it`.
