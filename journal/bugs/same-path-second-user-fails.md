# same-path-second-user-fails

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** Two users of one machine share a project and its cache. Once one has run a `same_path` step with
`cache_folders`, every run of the other fails, since the idle folder in /var/tmp is the first user's.

**Cause.** A slot's name had no user in it.

**Fix.** A user who finds another's folder there takes one whose number has their own id.

**Test.** `checks/cases/same-path-second-user-fails`.

**Cost.** That user has another path on that machine.
