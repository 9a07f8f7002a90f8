#!/bin/bash
# A file that `keep` names in full is taken out of the `cache_folders`, while the tool's notes of it come back. The run then saves
# a part of it with exit 0, or fails for lack of it.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch
trap 'cd /; rm -rf "$W"' EXIT
# Builds with the script $1, which keeps $2, and again after writing the sources $3. Gives 0 if the second build is whole.
whole() {
    cd "$(mktemp -dp "$W")"; mkdir src; echo 1 > src/a; echo 1 > src/b
    cat > p.flow <<FLOW
treatment main() {
    sh('''mkdir -p build; $1''', files: read_files("src/*"), cache_folders: ["build"], keep: [$2]).files | write_files("out")
}
FLOW
    "$OFFSHOOT" run -q p.flow || exit 2
    rm -r out; for it in $3; do echo 2 > "src/$it"; done
    "$OFFSHOOT" run -q p.flow; rc=$?; got=$(sort -u out/build/all | xargs)
    echo "exit $rc, '$got' of '1 2': $1"
    [ $rc = 0 ] && [ "$got" = '1 2' ]
}
by_content='for it in a b; do cmp -s $it build/$it || { cp $it build; cat $it >> build/all; }; done'
by_stamp='test -e build/stamp || { cp a build/lib; touch build/stamp; }; cat build/lib b > build/all'
whole "$by_content" '"build/all"' b || exit 2
bad=0
whole "$by_content" '"build/all"' 'b new' || bad=1
whole "$by_stamp" '"build/all", "build/lib"' b || bad=1
exit $bad
