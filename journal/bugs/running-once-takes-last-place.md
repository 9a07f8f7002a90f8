# running-once-takes-last-place

Status: fixed

Found by a model, with random programs on scarce engines.

**How it showed.** On `--capacity 1`, a handed-off `once` command reads an `each` whose items are handed off too. It started
on the first items' output, and kept the only place while the last item waited for an engine. The run ended as `no_engine`,
though one engine could have served it a step at a time.

**Cause.** A `once` command is claimed when its input begins, and can't be given back after that.

**Fix.** The root puts the claim off if the run has ever had to queue for such an engine and has fewer than four others that
could be given back. The command's input then goes to the spool, and it claims again when that has ended or half of the spool
is full. Meanwhile its engine can be given back like any other. An input that may never end isn't waited for. Nor can the
root know of a limit that no request has met yet.

**Test.** `a_once_command_stops_waiting_for_input_that_has_no_room`, for a hang that the first form of the fix had, and
`a_once_command_leaves_the_last_place_to_what_it_reads`, in `crates/sim/tests/scarcity.rs`.

**Cost.** With few engines such a command starts later, and its input passes through the spool. A new message between
engines. Speed not measured.
