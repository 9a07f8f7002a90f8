# examples-still-leave-work-out

Status: fixed

- **Found by:** a model, testing the examples.
- **How it showed:** release.flow leaves what `make install` puts outside `/usr`, such as a systemd unit, out of its package.
  venv.flow passes a project whose `tests/unit/test_b.py` fails. Both exit with 0.
- **Cause:** release.flow kept only `usr`, and venv.flow listed only `tests/test_*.py`.
- **Fix:** release.flow installs into a folder of its own and keeps all of it. venv.flow lists `tests/**/test_*.py`.
- **Test:** `a_release_builds_from_its_tarball_and_nothing_is_made_twice` and `a_virtual_environment_works_on_other_engines`
  (crates/cli/tests/runs/examples/trees.rs).
- **Cost:** None.
