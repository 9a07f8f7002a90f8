# emit-alters-tree

Status: fixed

**Found by** a model, testing commands.

**How it showed.** `emit` gave a private folder as mode 755, dropped empty folders, and left links into the working folder
dangling.

**Cause.** The folders around a file that is set aside were made with the default mode, links weren't made relative, and
`keep` left out empty folders that an `emit` glob matched.

**Fix.** All three are as with `keep`, in new runs. A stored run keeps the old way, since it may have acknowledged such
files. Hard links among emitted files still come as copies.

**Test.** `attempts::emitted::folders_and_links_come_as_with_keep`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
