# Products that lie in kept folders

**The problem.** A file in `cache_folders` that a command hasn't touched is either up to date or left over, and `keep` gave both
(`bugs/cache-folders-keep-other-runs-file.md`). A tool with notes of its own doesn't make a product again if only the notes come back
(`bugs/cache-folders-partial-output.md`). The plain cure for either causes the other.

| Option | Why not |
|---|---|
| Refuse wildcards that reach into the folders | `target/*.jar` is how Maven is used, and it leaves the second bug |
| Give only the files that were touched | A build with nothing to do would give nothing |
| Save the products outside the folders too | They pile up as in the first bug |
| Fail a `once` command that lacks a product | The folders are never needed, and its effect has happened by then |

**The choice.** What a pattern could pick up is withheld, and a version lists the paths that it gave. An attempt that lacks one is
lost, which the core already handles, and its engine starts the next one empty. A command that can't run again starts empty at once.

The tool's notes of what is withheld are false, so every input is dated now too. Refusing such a version would be sure, but would
leave no cache to a build with a wildcard or a report. Only a success is lost, since another attempt could hide a failure.

Nothing tells a product with a new name from one that the tool skipped, so both cost a second run. None of this was timed.
