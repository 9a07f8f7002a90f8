#!/bin/bash
# An `each` with `after` keeps the root within `--memory` if it loses engines while thousands of results over 4 KiB are unsettled.
# It takes minutes, and needs $OFFSHOOT.
. "$(dirname "$0")/../cases/lib.sh"
cat > p.flow <<'FLOW'
treatment main() {
    let built = range(8000) | each((n, needed) => {
        exec(["dd", "if=/dev/urandom", "of={n}", "bs=30000", "count=1", "status=none"], files: needed, keep: ["{n}"], retries: 1) on pool(size: 3, slots: 2)
    }, label: n => "{n}", after: n => if n < 50 { [] } else { ["{n - 20}", "{n - 21 - n % 29}", "{n - 8 - n % 11}"] }, width: 16)
    built.files | write_files("out")
    built.stdout | write("said")
}
FLOW
bg "$OFFSHOOT" run -q p.flow --memory 64MiB --attempts 50 --timeout 240s --events events; root=$LAST
peak=0 next_loss=2500
while now=$(awk '/VmHWM/ { print int($2 / 1024) }' /proc/$root/status 2>/dev/null); [ -n "$now" ] && peak=$now && [ $peak -le 64 ]; do
    sleep .5
    if [ "$(grep -c command_finished events)" -ge $next_loss ] && [ $next_loss -le 7500 ]; then
        kill -9 "$(grep engine_started events | grep -o '"pid":[0-9]*,' | tail -n 1 | tr -dc 0-9)"
        next_loss=$((next_loss + 1000))
    fi
done
[ $peak -gt 64 ] || wait $root || exit 99
echo "expected at most 64 MiB; got $peak"; [ $peak -le 64 ]
