# playlist-filter-names-missing-segment

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A `filter` between `playlist` and its sink drops a segment. The program is accepted, and publishes a
  playlist that names the missing segment, with exit 0.
- **Likely cause.** not traced. Neither `check` nor the sink compares a playlist with the files that came.
- **Elsewhere.** not tried: `skip` and `take`.
- **Tried.** Nothing yet.
- **A fix to try.** have `check` refuse a step that can drop files there. It is the program's own mistake, so this is minor.
- **Test.** `checks/open-bugs/tests/playlist-filter-names-missing-segment`, which is expected to fail.
