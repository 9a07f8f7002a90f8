#!/bin/bash
# A tool keeps its notes in a cached folder, and makes only what has changed in `dist`. The run saves that part as the whole, with
# exit 0, if `dist` leaves by `stdout`, if the command has a `checkpoint_files`, or if the notes are in `dependency_folders` and a
# source has gone.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
# Builds twice, with one source changed and $2 removed. Gives 0 if the second build is whole, or fails.
whole() {
    cd "$(mktemp -dp "$W")"; mkdir src
    printf 'notes/stamp: a b\n\tmkdir -p notes dist; cp $? dist; touch $@\n' > src/Makefile
    echo > src/README; echo 1 > src/b; sleep .1
    echo "treatment main() { let src = read_files(\"src/**\"); $1 | write_files(\"out\") }" > p.flow
    for version in 1 2; do
        rm -rf out; echo $version > src/a
        "$OFFSHOOT" run -q p.flow; rc=$?; got=$(ls out/dist | xargs)
        [ $version = 2 ] || [ "$got" = 'a b' ] || exit 2
        rm -f "src/${2-none}"
    done
    echo "exit $rc, '$got' of 'a b': $1"
    [ $rc != 0 ] || [ "$got" = 'a b' ]
}
whole 'sh("make -s", files: src, cache_folders: ["notes"], keep: ["dist"]).files' || exit 2
whole 'sh("make -s", files: src, dependency_folders: ["notes"], keep: ["dist"]).files' || exit 2
bad=0
whole 'sh("make -s", files: src, dependency_folders: ["notes"], keep: ["dist"]).files' README || bad=1
whole 'sh("make -s; tar c dist", files: src, cache_folders: ["notes"]) | untar()' || bad=1
whole 'sh("if [ ! -e ck/built ]; then make -s; touch t; mv t ck/built; cat $OFFSHOOT_CHECKPOINT; fi; sleep 2", files: src, checkpoint_files: ["ck/*"],
    cache_folders: ["notes"], keep: ["dist"]).files' || bad=1
exit $bad
