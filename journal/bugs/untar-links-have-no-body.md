# untar-links-have-no-body

Status: open
Class: C
Group: 21
Summary: A `filter` or `batches` that parts a hard link from its file fails the run.

- **Found by** a model, from the manual's caveats.
- **How it showed.** A `filter` or `batches` that parts a hard link from its file fails the run.
- **Cause.** An archive has the bytes only under the first name, and doesn't say that another follows.
- **Tried.** Nothing was built. `untar` would have to keep every body on disk until the archive ends, and could then save no
  state. The failure is clear, and `sort_by` before the filter gives links their bodies.
  GNU `tar x` can't unpack such a link alone either.
- **Test.** `checks/open-bugs/tests/untar-links-have-no-body`, which is expected to fail.
- **Cost.** None.
