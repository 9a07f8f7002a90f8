# submodule-url-with-user-refused

Status: fixed

- **Found by:** a model.
- **How it showed:** read_git refuses a commit whose submodule URL has a user name and no password, as Bitbucket and Azure
  DevOps hand out.
- **Cause:** The rule for a program's addresses was applied to a commit's. The token also passed only from parent to child, so a
  submodule on the program's own server lacked it inside one from another.
- **Fix:** The user is dropped from a submodule's web URL. The token goes by the origin of the program's URL, at every depth.
- **Test:** `a_submodule_is_found_beside_its_parent_and_gets_the_login_only_on_that_server`
  (crates/sources/src/git/remote.rs).
- **Cost:** None.
