# untar-hard-link-to-symlink

Status: fixed

- **Found by** a model, testing archives.
- **How it showed.** A hard link to a symbolic link had the kind `"file"`, so a `filter` for links dropped it.
- **Cause.** An archive's entry for a hard link doesn't say what it names.
- **Fix.** `untar` remembers the targets of symbolic links, and gives such an entry as a symbolic link of its own.
- **Test.** `meanings::archives::a_hard_link_to_a_symbolic_link_is_a_symbolic_link`, in `crates/cli/tests/runs`.
- **Cost.** Up to 2 MiB, which is about 15,000 links. Hard links to later ones are as before. `untar` stops saving its state
  after about a third as many links as it did.
