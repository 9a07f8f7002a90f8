# sh-printer-unknown-by-path

Status: fixed

- **Found by** a model.
- **How it showed.** After the fix of `sh-grep-condition-turns-false`, `/usr/bin/yes | head -1` failed its script. It works in 0.3.0.
- **Cause.** The stages that only print were known by their bare names alone.
- **Fix.** They are also known in `/bin` and `/usr/bin`, and after `command`.
- **Test.** `a_stage_that_only_prints_is_known_by_its_system_path_too`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
