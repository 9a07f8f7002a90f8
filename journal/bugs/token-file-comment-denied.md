# token-file-comment-denied

Status: fixed

- **Found by** a model, testing operations, as a lead. A model reproduced it.
- **How it showed.** A service started with a comment in its `--orchestrator-token-file`, and then no run got an engine.
- **Cause.** The service checked the file as one of its own, which may have comments. A root took the whole text for the token.
- **Fix.** Lines that are blank or start with `#` are passed over, wherever one token is read.
- **Test.** `a_comment_in_the_file_of_the_orchestrators_token_is_no_part_of_it`, in `crates/cli/tests/service/api.rs`.
- **Cost.** None known.
