# folders-outlive-killed-engine

Status: fixed

**Found by** a model, testing commands.

**How it showed.** When its engine (here the root) is killed, a command with `cache_folders` leaves its working folder, HOME
and TMPDIR behind, with the key file that it wrote there.

**Cause.** The guard knew only the engine's own workplace.

**Fix.** It is told where slots are, and clears the command's folder in each that it can lock. So does whoever trims slots
or clears abandoned workplaces.

**Test.** `attempts::lasting::a_killed_engines_command_leaves_no_home_in_its_slot`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
