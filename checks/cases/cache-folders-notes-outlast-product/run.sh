#!/bin/bash
# A tool notes by content, in one of its `cache_folders`, what it has put in a product that doesn't come back. It then makes that
# product with only the changed part, with exit 0, or fails for lack of it.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
mkdir src; echo 1 > src/a; echo 1 > src/b
cat > p.flow <<'FLOW'
treatment main(out: String) {
    sh('''mkdir -p notes; for it in a b; do cmp -s $it notes/$it || { cp $it notes; echo $it >> all; }; done''',
        files: read_files("src/*"), cache_folders: ["notes"], keep: ["all"]).files | write_files(out)
}
FLOW
"$OFFSHOOT" run -q p.flow out=first || exit 2
echo 2 > src/b
"$OFFSHOOT" run -q p.flow out=clean --no-cache || exit 2
"$OFFSHOOT" run -q p.flow out=second
echo "expected 'a b'; got '$(xargs < second/all)'"
cmp -s clean/all second/all || exit 1
