# move-overtakes-command-start

Status: fixed

- **Found by** a model, from `what_a_moved_command_prints_as_it_stops_stays_in_its_own_log`, which failed once among 32 threads.
- **How it showed.** A command with `duplicate` was moved off a child of the root. It got its SIGTERM and its grace, but what it printed
  reached no log, and it had no events.
- **Cause.** The root heard such an engine out only if it knew of a command there, or if the next attempt had to wait for it. With
  `duplicate` none waits, and on a starved machine the word of the start could still be on its way. It is what
  [release-overtakes-command-start](release-overtakes-command-start.md) left.
- **Fix.** A release says whether an attempt with commands was cut short there. If so, the root hears the engine out.
- **Test.** `a_command_that_may_race_is_heard_of_although_it_is_moved_before_any_word_of_it`, in the simulator. The real test didn't
  fail in 128 runs on 4 cores, so that this was its cause follows only from the symptom.
