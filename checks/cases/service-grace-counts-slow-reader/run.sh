#!/bin/bash
# A service that writes an output pipe as it stops is killed, and fails its step, if the pipe's reader is slow just then.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<END
treatment main(waits: Bool) {
    let made = sh("true", output_pipes: ["log"], services: (recorder: (
        run: '''trap 'head -c 200000000 /dev/zero > log; exit 0' TERM; touch up; sleep 300 & wait''', ready: '''[ -e up ]''')))
    made.pipes.log | sh('''if \$WAITS; then sleep 15; fi; wc -c''', env: { WAITS: waits }) | stdout()
}
END
trial() { got=$("$OFFSHOOT" run -q p.flow waits=$1 --grace 10s --spool 64MiB 2>&1); echo "$got"; [ "$got" = 200000000 ]; }
trial true
