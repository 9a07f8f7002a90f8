#!/bin/bash
# In an `sh` that kills its jobs by `%` or `jobs` and also sends SIGKILL or SIGSTOP, a late `wait` misses the failure of a background pipeline's earlier stage.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'END'
treatment main() {
    sh('''trap 'kill -9 $(jobs -p) || :' EXIT
        false | cat & while kill -0 $!; do sleep .1; done; sleep 0; jobs; wait $!''')
}
END
! "$OFFSHOOT" run -q p.flow
