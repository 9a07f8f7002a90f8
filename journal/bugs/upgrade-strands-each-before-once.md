# upgrade-strands-each-before-once

Status: fixed

- **Found by** a model, testing the service.
- **How it showed.** After an upgrade of the service, an old root that was in an `each` on engines, with a `once` command still to
  come, was never replaced, and ended as `no_engine`.
- **Cause.** Such a root is spared while any step works, and an `each` with items left always says that it does.
- **Fix.** An `each` is judged by its items that have started.
- **Test.** `a_root_of_an_earlier_release_is_replaced_though_an_each_has_items_left`, in `crates/cli/tests/service/restoring.rs`.
- **Cost.** One of the run's resumes.
