# examples-pass-without-testing

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** Three examples succeed though they have left work out: shards.flow runs no doctest, venv.flow runs no
  pytest-style test, and packages.flow builds no package that lacks a `needs`. Needs cargo. Run it from the project's root.
- **Cause.** `--tests` and nextest run no doctest, `unittest` passes over plain functions, and packages were listed by their
  `needs`.
- **Fix.** shards.flow and build.flow run the doctests. venv.flow fails on a file with tests that `unittest` doesn't run.
  packages.flow lists the Makefiles.
- **Test.** `checks/cases/examples-pass-without-testing`, which fails with 0.3.0.
- **Cost.** One more step in two examples.
