# git-tag-id-refused

Status: fixed

- **Found by:** a model.
- **How it showed:** When an annotated tag is pushed, a server's hook is told the tag's own id. `read_git` fails for that, so
  releases don't build.
- **Cause:** Any id was fetched into a branch, which can hold only a commit.
- **Fix:** It is fetched into another kind of ref, and followed to its commit.
- **Test:** `an_annotated_tags_id_gives_its_commit_also_from_the_mirror` (crates/cli/tests/runs/transfers/git.rs).
- **Cost:** Three more local calls of `git` for each new commit. Speed not measured.
