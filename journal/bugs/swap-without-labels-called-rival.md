# swap-without-labels-called-rival

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** On a disk without extended attributes, a deployment that swaps its finished folder with the live one
  still fails from its second run on, with "another run or program has replaced".
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/swap-without-labels-called-rival`, which is expected to fail.
