# git-tag-hides-branch

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** Someone has once pushed a tag called `main`. From then on `read_git(url, "main")` gives that old commit,
  with exit 0 and no word.
- **Cause:** The first of the matching refs was taken.
- **Fix:** Refs of one name at different commits are refused, with their full names.
- **Test:** checks/cases/git-tag-hides-branch.
- **Cost:** Not measured.
