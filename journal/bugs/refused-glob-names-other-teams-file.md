# refused-glob-names-other-teams-file

Status: fixed

- **Found by:** a model.
- **How it showed:** With --isolate, a team's --allow folder has a link to another team's folder. A glob that names the link is
  refused. One that matches it with a wildcard lists that folder, and its error names a file there. Needs root and slirp4netns.
- **Cause:** The walk listed a folder beyond a forbidden link, and refused only a match, by its path.
- **Fix:** In an isolated run, the walk fails at the link.
- **Test:** `checks/cases/refused-glob-names-other-teams-file`.
- **Cost:** There, such a link fails a glob even if nothing beyond it matches.
