# readme-example-ignores-crf

Status: fixed

- **Found by** a model, running the manual.
- **How it showed.** The README's program gave the same bytes for any `crf`.
- **Cause.** `-f mpegts` defaults to MPEG-2, and the manual's programs were only compiled.
- **Fix.** It names `libx264`. A test runs every whole program of the README and the manual, with stand-ins for the tools
  that they make up.
- **Test.** `the_first_program_encodes_with_the_quality_that_it_is_given` and `every_program_in_the_manual_succeeds`, in
  `crates/cli/tests/runs/examples/manual.rs`.
- **Cost.** None.
