#!/bin/bash
# The upload is a linked work tree, whose `.git` is a file. No key compares the repository that it names, so the run must not read that.
. "$(dirname "$0")/../lib.sh"
. "$HERE/service.sh"
git() { command git -c user.name=a -c user.email=a@a.test "$@"; }
git init -q origin; touch origin/a; git -C origin add a; git -C origin commit -qm one
git clone -q origin clone; git -C origin worktree add -q ../linked
echo 'treatment main(path: String) { read_git(path) | map(f => f.path) | unlines() | stdout() }' > p.flow
serve 7001
try() {
    touch "$1/b"; [ "$(submit 7001 p.flow path="$1" --upload "$1" --key "$1" --wait)" = a ] || exit 99
    git -C "$1" add b; git -C "$1" commit -qm two
    got=$(submit 7001 p.flow path="$1" --upload "$1" --key "$1" --wait 2>&1)
    echo "$1: expected a refusal; got: $got"; [[ $got = *"another upload"* ]]
}
try clone || exit 99
got=$(submit 7001 p.flow path=linked --upload linked --key linked --wait 2>&1)
echo "linked: expected a failure by name; got: $got"; [[ $got = *"is outside the upload"* ]]
