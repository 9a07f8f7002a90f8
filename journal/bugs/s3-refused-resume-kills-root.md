# s3-refused-resume-kills-root

Status: fixed

Found by a model, testing connectors.

**How it showed.** A resume of s3:// state that is refused for a changed source has already fenced the live root, which
was about to succeed.

**Cause.** The fence came first, and the check of sources last.

**Fix.** Sources and outputs are checked against a fetched copy of the record before the fence, and again after it. A
source that changes between the two still costs the live root.

**Test.** `a_resume_that_a_changed_source_refuses_leaves_the_live_root`, in `crates/cli/tests/runs/saving/reopening.rs`.

**Cost.** A `resume` of `s3://` state fetches the record and makes its checks twice. Speed not measured.
