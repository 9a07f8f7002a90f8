# restored-output-called-rival

Status: open
Class: C
Group: 22
Summary: A step that puts an earlier run's file back at one of this run's paths, with `mv` or `cp -a`, fails the run with "another run has replaced".

- **Found by:** a model, from a gap that the fix of [swapped-folder-called-rival](swapped-folder-called-rival.md) left.
- **How it shows:** A step that puts an earlier run's file back at one of this run's paths, with `mv` or `cp -a`, fails the run
  with "another run has replaced". So does a copy of an earlier run's object in a store.
- **Cause:** The file has the other run's label and a new change time, just as a rival's has.
- **Tried:** A time of publishing in the label was weighed. It must be written after the rename to be safe, by a clock that both
  runs share, and an object's metadata is fixed when its upload begins. It wasn't built, since a mistake there hides a true
  rival. Writing it would also move the change time of a file that readers can already see.
- **Test:** `checks/open-bugs/tests/restored-output-called-rival`, which is expected to fail.
