# superseded-root-advises-resume

Status: fixed
Part: 3

- **Found by** a model, following the advice of failed runs.
- **How it showed.** A root that ended as superseded advised `offshoot resume`, which was then refused.
- **Fix.** The advice looks at the group's note, as `resume` would. `submit` goes by the run's `superseded_by`.
- **Test.** `a_root_that_no_service_looks_after_ends_at_its_next_claim_once_it_is_superseded`, in
  `crates/cli/tests/service/standing.rs`.
