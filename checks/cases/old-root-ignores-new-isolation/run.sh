#!/bin/bash
# A service is restarted with --isolate, or with an --allow withdrawn. It adopts the roots that are running as they are, so those go on
# starting commands with no sandbox, and writing in the withdrawn folder. Needs root and nft.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
(umask 077; echo private > private); mkdir -m 755 granted gates
cat > command.flow <<'FLOW'
treatment main(path: String, gate: String) {
    let first = sh('''echo began >&2; until [ -e "$G" ]; do sleep .1; done''', env: { G: gate })
    sh('''cat "$P" 2> /dev/null || echo sandboxed''', env: { P: path }, after: [first]) | stdout()
}
FLOW
cat > sink.flow <<'FLOW'
treatment main(path: String, gate: String) {
    if sh('''echo began >&2; until [ -e "$G" ]; do sleep .1; done''', env: { G: gate }).status == 0 { "late" | bytes() | write(path) }
}
FLOW
begin() { id=$(submit 7001 "$1" "path=$2" "gate=$W/gates/open" --upload "$1") || exit 99; until_ "api 7001 runs/$id/logs | grep began"; }
await() { touch gates/open; until_ "has_ended 7001 $old && has_ended 7001 $id"; rm gates/open; }
serve 7001; begin command.flow "$W/private"; old=$id; stop $LAST
serve 7001 --resumes 0 --isolate --expose "$W/gates" --allow "$W/granted"; begin command.flow "$W/private"; await
[ "$(api 7001 "runs/$id/stdout")" = sandboxed ] || { echo "the control's command had no sandbox"; exit 99; }
command=$(api 7001 "runs/$old/stdout")
begin sink.flow "$W/granted/old"; old=$id; stop $LAST
serve 7001 --resumes 0 --isolate --expose "$W/gates"; begin sink.flow "$W/granted/new"; await
[ "$(status 7001 "$id")" = failed ] && [ ! -e granted/new ] || { echo "the control's sink wasn't refused"; exit 99; }
begin command.flow "$W/private"; old=$id; root=$(cat "d7001/runs/$id/root.pid"); stop $LAST
serve 7001 --isolate --expose "$W/gates" --allow "$W/granted"; await
[ "$(cat "d7001/runs/$id/root.pid")" = "$root" ] || { echo "a root that had lost no right was replaced"; exit 1; }
echo "expected a sandbox and no file; got: the command printed '$command', and the withdrawn folder has '$(ls granted)'"
[ "$command" = sandboxed ] && [ ! -e granted/old ]
