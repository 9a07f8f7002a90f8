# sorted-links-halve-limit

Status: fixed

- **Found by** a model, testing the fix of [sorted-link-to-link-fails](sorted-link-to-link-fails.md), which it came
  with.
- **How it showed.** `untar | sort_by` failed on 17,000 files with one hard link each.
- **Cause.** Links counted towards the 32,768 files that are noted.
- **Fix.** They have a list of their own.
- **Test.** `meanings::archives::hard_links_take_nothing_from_the_number_of_files_that_a_sort_notes`, in
  `crates/cli/tests/runs`.
- **Cost.** Up to 1.5 MiB more, which is counted.
