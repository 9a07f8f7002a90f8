# manual-packages-writes-twice

Status: fixed

- **Found by** a model, testing the manual.
- **How it showed.** The manual's program for items that wait for one another failed with "writes twice" once a package
  had a dependency.
- **Cause.** It kept all of `dist`, and so its dependencies' files again.
- **Fix.** It keeps `dist/{package.name}`. Other examples that ran a script in an empty folder were mended too.
- **Test.** `attempts::surroundings::the_manuals_packages_may_depend_on_one_another`, in `crates/cli/tests/runs`.
- **Cost.** None.
