#!/bin/bash
# The service is stopped, and its data folder moved aside for a backup. A busy root makes that path again, so `mv backup data`
# would put the backup inside it. It is a race, so there are many turns.
. "$(dirname "$0")/../lib.sh"
. "$HERE/service.sh"
cat > p.flow <<'F'
treatment main() { range(5000) | each(i => exec(["touch", "a", "b", "c", "d"], artifacts: ["*"]).status, width: 6) | count() }
F
is_remade() {  # RUNS
    PORT=$((PORT + 1)); serve
    for _ in $(seq "$1"); do id=$(submit p.flow) || exit 99; until_ "[ -e data$PORT/runs/$id/state/commands.artifacts ]"; done
    stop $LAST; mv data$PORT newer$PORT; within 2 "[ -e data$PORT ]"
}
! is_remade 0 || exit 99
for turn in {1..20}; do
    ! is_remade 3 || { echo "expected no data folder; in turn $turn, got $(find data$PORT | tail -n 1)"; exit 1; }
done
