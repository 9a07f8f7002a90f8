# running-once-takes-last-place

Status: open

Found by a model, with random programs on scarce engines.

**How it showed.** On `--capacity 1`, a handed-off `once` command reads an `each` whose items are handed off too. It
starts on the first items' output, and keeps the only place while the last item waits for an engine. The run ends as
`no_engine`, though one engine could have served it a step at a time.

**Cause.** A `once` command is claimed when its input begins, and can't be given back after that.

**Tried.** Nothing yet. While engines are short, its claim could wait until no earlier step needs one.
