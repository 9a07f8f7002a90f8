# image-links-lead-the-engine

Status: fixed

- **Found by** a model.
- **How it showed.** A command in an image put a link in the place of its working folder, and between two steps the engine removed a named pipe of
  the machine's. The engine also read the first line of any file that a link named as the next step's program, or as the script's note.
  `keep` and `cache_folders` followed no link.
- **Cause.** The engine uses the attempt's folder from outside the container, where a link leads elsewhere.
- **Fix.** The working folder, `HOME` and `TMPDIR` are hidden mount points in the container, so they can't be replaced. The two files are opened
  through no link.
- **Test.** `no_link_leads_the_engine_to_the_machines_files`, in `crates/cli/tests/images`.
