#!/bin/bash
# The same `submit --key` from an equal folder is refused if the program has `cache_folders`.
. "$(dirname "$0")/service.sh"
mkdir -p one/src; echo a > one/src/a
echo 'treatment main() { exec(["cat", "a"], files: read_files("src/**")).stdout | stdout() }' > one/plain.flow
sed 's/files:/cache_folders: ["target"], files:/' one/plain.flow > one/folders.flow
cp -a one two; serve 7001
try() {
    id=$(cd one; submit 7001 "$1.flow" --upload src --key "$1") || exit 2
    until_ "has_ended 7001 $id"
    got=$(cd two; submit 7001 "$1.flow" --upload src --key "$1" 2>&1)
    echo "$1: expected $id; got: $got"; [ "$got" = "$id" ]
}
try plain || exit 2
try folders
