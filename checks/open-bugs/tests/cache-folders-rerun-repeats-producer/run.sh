#!/bin/bash
# A build that runs again for its folders also has the finished command that made its large input run again.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cat > p.flow <<'END'
treatment main(log: String) {
    let fetched = sh('''echo fetch >> "$LOG"; head -c 80M /dev/urandom > assets''',
        files: read_files("version"), env: { LOG: log }, keep: ["assets", "version"])
    sh('''mkdir -p deps dist; cp version "dist/app-$(cat version)"''',
        files: fetched.files, dependency_folders: ["deps"], keep: ["dist"]).files | map(f => f.path) | unlines() | stdout()
}
END
build() { : > log; "$OFFSHOOT" run -q p.flow log="$W/log" "$@" > /dev/null && xargs < log; }
echo 1 > version; [ "$(build)" = fetch ] || exit 2
echo 2 > version; [ "$(build --no-cache)" = fetch ] || exit 2
got=$(build) || exit 2
echo "expected 'fetch'; got '$got'"; [ "$got" = fetch ]
