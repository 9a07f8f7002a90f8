# git-blip-fails-fetch

Status: fixed
Part: 2

- **Found by** an independent tester of the clients and connectors.
- **How it showed.** A Git server answers 503 for two seconds. `read_git` of a branch waits that out, but that of a commit's id
  fails the run at once, and no `try` catches it.
- **Promise.** None in so many words: an ordinary event ends the run. Stores, URLs, registries and the look-up of a branch are
  all tried again after pauses.
- **Cause.** `check_out` (crates/sources/src/git/mirror.rs) fetches twice with no pause. Only `Remote::resolve` backs
  off. Submodules are fetched in the same way.
- **Fix.** A checkout shares `with_retries` with the look-up of a branch: three tries, with pauses of 1 s and 2 s.
- **Test.** `a_fetch_that_fails_twice_is_tried_again` (crates/cli/tests/runs/transfers/git.rs).
- **Cost.** A lasting failure, such as a wrong id, shows one try and 3 s later. A damaged mirror costs 1 s more.
