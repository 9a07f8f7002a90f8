#!/bin/bash
# A data folder is backed up while a run ends: its own folder is copied before it has saved its last outputs, and its state and the
# queue after. From the restored folder, the download has HTTP 200 and lacks those files, though `status` calls them complete.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
cat > p.flow <<'FLOW'
treatment main(gate: String) {
    sh("echo notes") | write("notes")
    sh('''until [ -e "$G" ]; do sleep .1; done; echo app > app''', env: { G: gate }, keep: ["app"]).files | write_files("dist")
}
FLOW
serve 7001; service=$LAST
fetch() { rm -rf got; submit 7001 p.flow "gate=$W/gate" --key k --upload p.flow --download got 2> said; got="exit $?, files: $(find got -type f -printf '%P\n' 2> /dev/null | sort | xargs)"; }
id=$(submit 7001 p.flow "gate=$W/gate" --key k --upload p.flow) || exit 99
until_ "[ -e d7001/runs/$id/work/notes ]"
tar --xattrs -H posix -cf live.tar "d7001/runs/$id/work" 2> /dev/null
touch gate; until_ "has_ended 7001 $id"
tar --xattrs -H posix -rf live.tar --exclude "d7001/runs/$id/work" d7001 2> /dev/null
stop $service; tar --xattrs -H posix -cf quiet.tar d7001 2> /dev/null
restore() { rm -rf d7001; tar --xattrs -xf "$1"; serve 7001; service=$LAST; fetch; stop $service; }
restore quiet.tar; [ "$got" = "exit 0, files: dist/app notes" ] || { echo "the control: $got"; cat said; exit 99; }
restore live.tar; echo "expected a failure that names what the restore lacks; got $got; $(tail -n 2 said)"; [[ $got != "exit 0"* ]]
