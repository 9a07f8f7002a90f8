# project-name-shows-secret

Status: fixed

- **Found by** a model, on real processes. No release had it.
- **How it showed.** `cache list` showed part of a Git origin's password that had a `?`, a URL's fragment, and the command of an `ext::` origin.
- **Fix.** A fragment is left out. Where it isn't clear which part is secret, the project is the absolute path.
- **Test.** `every_way_to_a_repository_gives_one_name_and_no_token` in `crates/run/src/project.rs`.
