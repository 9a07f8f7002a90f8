# page-hides-unchecked-failure

Status: fixed

- **Found by** a model.
- **How it showed.** A failed run said "40 succeeded", and no search found the shard that gave status 1.
- **Fix.** Such a step is `tolerated`, comes after the failures, and is found by its failed tests.
- **Test.** "a failure that the program doesn't check…", in the browser.
