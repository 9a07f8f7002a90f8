#!/bin/bash
# The submitter and the service have copies of one disk image. A folder that was in the image passes for the same at both, so its
# absolute path means the service's, and an optional source succeeds without the uploaded files.
. "$(dirname "$0")/../lib.sh"
. "$HERE/service.sh"
mkdir -p image/old disk; mkfs.ext4 -q -d image ours.img 4M > /dev/null; cp ours.img theirs.img
echo 'treatment main(path: String) { read_files(path, optional: true) | each(f => f.data) | stdout() }' > p.flow
mount -o loop theirs.img disk || exit 99
serve 7001
try() {
    got=$(unshare --mount sh -c "mount -o loop ours.img disk && mkdir -p disk/$1 && echo mine > disk/$1/a &&
        $OFFSHOOT submit --service http://127.0.0.1:7001 p.flow 'path=$W/disk/$1/*' --upload $W/disk/$1 --wait" 2>&1)
    echo "$1: expected the file or a failure; got: $got"; [[ $got = *mine* || $got = *"submitter's path"* ]]
}
try new; control=$?
try old; verdict=$?
umount --lazy disk
[ $control = 0 ] || exit 99
exit $verdict
