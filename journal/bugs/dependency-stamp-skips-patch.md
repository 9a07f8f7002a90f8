# dependency-stamp-skips-patch

Status: fixed
Class: A
Group: 15

- **Found by** a model, on 0.5.0.
- **How it showed.** A command patches one of its inputs, and notes that in one of its `dependency_folders`. The next run gets the note and a
  fresh input, and builds the unpatched code with exit 0.
- **Cause.** A version whose command had changed an input was unsound, and an unsound version still gives its dependencies back.
- **Fix.** Such a success saves nothing, and its log and `status` name the input. The versions of 0.5.0 are retired.
- **Cost.** A command that changes an input, also by `chmod +x` or by rewriting a lock file, installs its dependencies each time.
- **Left.** [dependency-stamp-skips-stray](dependency-stamp-skips-stray.md).
- **Test.** `no_stamp_outlasts_a_change_to_an_input`, in `crates/cli/tests/runs/contract/cache_warmth.rs`.
