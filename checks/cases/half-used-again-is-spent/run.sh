#!/bin/bash
# After a restore, a run is resumed with one `--again` for two `once` commands, with an approval between them. If its root ends
# to wait for that, the next one can't be given the name, which is half used. So the approved run fails.
. "$(dirname "$0")/../lib.sh"
. "$HERE/service.sh"
cat > p.flow <<'F'
treatment release(at: String) {
    let stage = sh('''echo stage >> "$AT"''', env: { AT: at }, once: true)
    let production = sh('''echo production >> "$AT"''', env: { AT: at }, once: true, after: [approval("go", after: [stage])])
}
treatment main(at: String) { let all = release(at) }
F
serve --concurrency 0; id=$(submit p.flow at="$W/ledger" --lease 2s) || { cat submit.log; exit 99; }
stop $LAST; mv data$PORT backup; cp -a backup data$PORT; serve; until_ "has_ended $id"
submit --resume "$id" --again all > /dev/null || exit 99; until_ "api runs/$id/approvals | grep -q '\"go\"'"
within 8 '[ "$(status $id)" = waiting ]'
submit --approve "$id" > /dev/null || exit 99; until_ "has_ended $id"
echo "expected each command once, and a success; got $(xargs < ledger), and $(status "$id"): $(message "$id")"
[ "$(status "$id") $(xargs < ledger)" = "succeeded stage production" ]
