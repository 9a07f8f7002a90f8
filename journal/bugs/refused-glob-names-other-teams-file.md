# refused-glob-names-other-teams-file

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** With --isolate, a team's --allow folder has a link to another team's folder. A glob that names the link
  is refused. One that matches it with a wildcard lists that folder, and its error names a file there. Needs root and
  slirp4netns.
- **Likely cause.** `enter` (crates/filetree/src/walk.rs:205-215) marks such a folder as forbidden, but still lists it. Line
  181 refuses only a match, by its path.
- **Elsewhere.** none found. `**` doesn't enter the link.
- **Tried.** Nothing yet.
- **A fix to try.** in an isolated run, refuse at the link, before listing what it leads to.
- **Test.** `checks/open-bugs/tests/refused-glob-names-other-teams-file`, which is expected to fail.
