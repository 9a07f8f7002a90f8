# inside-gives-nothing-in-silence

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** `inside(folder)` gives no file, and no failure, if that folder is a link or isn't there. An empty
  archive then replaces the release, with exit 0.
- **Cause.** `inside` only filtered by the start of each path.
- **Fix.** It fails if the folder, or one above it, is a link. It fails if there were files and the folder wasn't among them,
  unless it has `optional: true`, which a run of an earlier release has.
- **Test.** `damage::inside_needs_its_folder`, in `crates/builtins/tests`.
- **Cost.** A folder that may be absent needs the option.
