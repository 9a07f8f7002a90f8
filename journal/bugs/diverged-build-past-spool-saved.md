# diverged-build-past-spool-saved

Status: fixed

- **How it showed.** A `repeatable` build that is larger than `--spool` runs again and differs. A step that needs only its start
  has its output saved before the run ends as `diverged`, and the next `resume` keeps it.
- **Fix.** [What a run has seen is never revised or forgotten](../rule-one-version.md). It is compared a stretch at a time.
- **Test.** `a_build_that_is_larger_than_the_spool_is_compared_a_stretch_at_a_time`, in `crates/cli/tests/runs/saving/versions.rs`.
