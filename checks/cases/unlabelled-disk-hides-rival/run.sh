#!/bin/bash
# A disk keeps a change time of its own, which a rename doesn't move. Two runs write one file at once, and both exit with 0: the
# older replaces what the newer has acknowledged. A preloaded library stands in for that time. Needs bindfs and gcc.
. "$(dirname "$0")/../lib.sh"
cat > times.c <<'C'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>
int statx(int folder, const char *path, int flags, unsigned mask, struct statx *file) {
    int result = ((typeof(statx) *)dlsym(RTLD_NEXT, "statx"))(folder, path, flags, mask, file);
    if (result == 0) { file->stx_ctime = file->stx_mtime; file->stx_ctime.tv_nsec ^= 1; }
    return result;
}
C
gcc -shared -fPIC -o times.so times.c || exit 99
cat > early.flow <<'F'
treatment main(at: String) { bytes("older") | write("out", after: [sh('''until [ -e "$AT.1" ]; do sleep .1; done''', env: { AT: at })]) }
F
cat > late.flow <<'F'
treatment main(at: String) { sh('''until [ -e "$AT.2" ]; do sleep .1; done''', env: { AT: at }, after: [bytes("newer") | write("out")]) }
F
try() {
    name=$1; shift; mkdir $name $name.disk; bindfs "$@" $name.disk $name || exit 99; cd $name
    LD_PRELOAD=$W/times.so bg "$OFFSHOOT" run -q ../early.flow at="$W/$name" --state ../$name.a; early=$LAST
    until_ "grep -rx older ."; sleep 1
    LD_PRELOAD=$W/times.so bg "$OFFSHOOT" run -q ../late.flow at="$W/$name" --state ../$name.b; late=$LAST
    until_ "grep output_acknowledged ../$name.b/events.jsonl"
    touch ../$name.1; wait $early; a=$?; touch ../$name.2; wait $late; got="exits $a and $?"; left=$(cat out); cd ..; umount -l $name
    echo "$name: expected exactly one run to fail; got $got, leaving '$left'"; [[ $got = "exits 0 and 1" || $got = "exits 1 and 0" ]]
}
try bare --xattr-none && try labels
