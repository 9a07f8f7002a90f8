# dangling-link-leaves-isolation

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** With --isolate, a team's --allow folder has a link to a file outside it. While that file exists, a
  `write` to the link is refused. Once it has gone, the same `write` makes it, as root, in a folder that the team isn't
  allowed. Needs root and slirp4netns.
- **Cause.** The check took a link to a missing file for a name that doesn't exist yet, and the sink then followed it.
- **Fix.** The check follows such links too, for every source and sink.
- **Test.** `teams::a_link_to_a_missing_file_leads_nowhere_outside`, in `crates/cli/tests/images`.
- **Cost.** Not measured.
