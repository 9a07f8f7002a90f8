# sandbox-keeps-relative-dangling-link

Status: fixed

- **Found by** a model, testing the fix for sandboxes' links.
- **How it showed.** A sandboxed command builds outside its folders, and keeps a relative link to its product, as `ln -sr` makes.
  The run succeeds, and saves a link that leads nowhere. An absolute link is refused.
- **Cause.** A link wasn't followed above its attempt's folder.
- **Fix.** From there it is judged as the absolute path that the command would see.
- **Test.** `checks/cases/sandbox-keeps-dangling-link`, and `a_kept_link_to_a_result_that_is_not_kept_fails_the_command` in
  `crates/commands`.
- **Cost.** None known. Time was not measured.
