#!/bin/bash
# A data folder is backed up and restored with plain `tar` while a run waits. It succeeds, but can never be downloaded.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
cat > p.flow <<'F'
treatment main() {
    let saved = sh('''echo built > app''', keep: ["app"]).files | write_files("dist")
    exec(["echo", "released"], after: [approval("release", after: [saved])]) | write("receipt")
}
F
try() {  # PORT FORMAT
    serve "$1"; id=$(submit "$1" p.flow --upload p.flow) || exit 2
    until_ "[ \$(status $1 $id) = waiting ]"; stop $LAST
    tar --format="$2" -cf backup.tar "d$1" && rm -rf "d$1" && tar -xf backup.tar || exit 2
    # A restored run is stopped until someone resumes it.
    serve "$1"; until_ "has_ended $1 $id"; submit "$1" --resume "$id" --again output:write > /dev/null || exit 2
    until_ "[ \$(status $1 $id) = waiting ]"; submit "$1" --approve "$id" --download "$2" 2>&1 | tail -n 1
    [ "$(status "$1" "$id")" = succeeded ] && [ "$(cat "d$1/runs/$id/work/dist/app")" = built ] || exit 2
    [ -s "$2/dist/app" ] && [ -s "$2/receipt" ]
}
try 7001 posix || exit 2
try 7002 gnu  # The default, which keeps whole seconds.
