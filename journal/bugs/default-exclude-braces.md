# default-exclude-braces

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** `exclude: ["**/*.{key,pem}"]` left nothing out, and the keys were shipped.
- **Cause:** Braces are plain characters, and only a glob that must match said so.
- **Fix:** Alternatives in braces are refused in exclusions and in `emit`, and so is `!` in `exclude`. An optional glob with
  them must match as it is spelt. The glob's own fixed folders may have braces in an exclusion. Stored runs are spared.
- **Test:** `a_pattern_for_another_tool_never_matches_nothing_in_silence` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** New refusals. The glob fact of object storage has a new variant in the journal, which holds the edition.
