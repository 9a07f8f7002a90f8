# restored-run-asks-after-each-wait

Status: open
Class: C
Group: 7
Summary: A restored run that was resumed with `--again OUTPUT` fails with the same question each time that it has waited for an approval. Resume it with that option again. Its answers stand.

- **Found by** a model. 0.5.0 asked nothing here.
- **Cause.** The names are for one root, a run that waits gives up its root, and a copy's seal stays broken.
- **A fix to try.** Give the copy a second seal once it has had the word, which answers only this question. To journal the word alone would let a backup of the copy pass unasked.
- **Test.** `checks/open-bugs/tests/restored-run-asks-after-each-wait`, which is expected to fail.
