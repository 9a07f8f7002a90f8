# wildcard-skips-uploaded-link

Status: fixed

- **Found by** an independent tester of the clients and connectors.
- **How it showed.** `logs/b` is a link to `logs/old/b` by its absolute path, or to a folder that isn't uploaded. `run` reads through it for `logs/*/a.log`. After `--upload`, the glob leaves those files out, with exit 0 and no word.
- **Promise.** docs/service.md: "Any run fails if a source's path goes through an uploaded link that leads nowhere only at the service." Also SVC-4 and FILE-4.
- **Likely cause.** `check_links` (crates/state/src/uploaded.rs) sees only the fixed part of a glob, and the walk passes over a dangling link that a wildcard matches. The client's `check_links` (crates/cli/src/commands/submit.rs) looks only if the program has `links_to`, which a link that ends within the fixed folders doesn't need. 0.3.0 has it too.
- **Fix.** One resolver serves every level of a glob. See [the rule for uploads](../rule-uploads.md).
- **Test.** `a_link_that_dangles_only_at_the_service_fails_whatever_follows_it` (crates/cli/tests/service/uploads.rs).
