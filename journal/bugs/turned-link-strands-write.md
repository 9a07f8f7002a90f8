# turned-link-strands-write

Status: fixed

- **Found by:** a model, testing the fixes of sinks.
- **How it showed:** The link that a long `write` went through was pointed at another name, and the run and every `resume`
  failed.
- **Cause:** The fix of [after-writes-through-old-link](after-writes-through-old-link.md) refused a place for which the
  staging file has the wrong name, although acknowledged bytes can't be staged anew.
- **Fix:** Such a file goes where it was acknowledged for. If the root dies too, `resume` still needs the link turned back.
- **Test:** `a_write_that_is_partly_acknowledged_outlasts_a_new_name_behind_its_link`
  (crates/cli/tests/runs/saving/places.rs).
- **Cost:** None. Speed not measured.
