# untar-link-gets-other-version

Status: fixed

- **Found by** a model, from a gap that the fix of [untar-link-gets-other-body](untar-link-gets-other-body.md) left.
- **How it showed.** An archive had two versions of one path. With the first left out, its hard link got the bytes of the
  second.
- **Cause.** A link knew its file by archive and path, and not by its place in the archive.
- **Fix.** `untar` gives each later version of a path an origin of its own, and a link that of the version before it. A
  Bloom filter finds the repeats, since a list of all paths would stop it from saving states.
- **Test.** `meanings::archives::a_hard_link_gets_only_its_own_version_of_a_path`, in `crates/cli/tests/runs`.
- **Cost.** Two hashes for each entry, and up to 80 KiB more in a state. Past 2,048 repeats, further ones aren't told apart.
  The filter's mistakes count toward those, which matters from about 50,000 entries. Speed not measured.
