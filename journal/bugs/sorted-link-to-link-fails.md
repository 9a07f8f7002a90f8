# sorted-link-to-link-fails

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** After `sort_by`, an archive with a hard link to another hard link failed the run.
- **Cause.** Only files were noted as having bodies, and not the links that had been given one.
- **Fix.** Those are noted too.
- **Test.** `meanings::archives::a_hard_link_to_a_hard_link_gets_its_body_from_a_sort`, in `crates/cli/tests/runs`.
- **Cost.** Up to 32,768 links are noted. Speed not measured.
