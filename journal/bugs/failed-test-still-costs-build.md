# failed-test-still-costs-build

Status: open
Class: C
Group: 23
Summary: The manual says that a run copies a finished command's output when a step fails, "so a test that fails at once doesn't cost the build before it". A build of 1 s that gave 40 MB isn't copied, though that takes far less than the 5 s allowed, and `resume` runs it again.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Other promise
- **Promise:** storage.md:219, LOSS-7
- **Showed:** 2 of 2; 9 by hand, with `resume` and `--reuse`. 8 MB in 2 s is kept, 20 MB isn't. My real ladder redid all 9 unchanged encodes, with the same reason in `status`
- **0.4.0:** Yes
- **Cause:** The rate of 5 MB a second (`crates/core/src/io/settings.rs:106`) holds after a failure too. f5d3d742 dropped "of such commands" from the manual
- **Fix to try:** Copy what fits in the 5 s, or restore the words and drop this find
- **Test.** `checks/open-bugs/tests/failed-test-still-costs-build`.
