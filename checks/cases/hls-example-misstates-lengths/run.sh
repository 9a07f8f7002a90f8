#!/bin/bash
# examples/hls.flow lists far too short a stream if the picture stands still or ends before the sound.
EXAMPLES=$(realpath -e "${EXAMPLES:-examples}") || exit 99  # Run it from the root of the project.
. "$(dirname "$0")/../lib.sh"
f() { ffmpeg -nostdin -v error -f lavfi -i "testsrc2=s=160x120:r=25:d=$1" -f lavfi -i sine=d=12 -c:v libx264 -threads 1 -g 25 "${@:2}" || exit 99; }
f 12 control.mp4; f 4 long-sound.mp4; f 12 -vf 'select=lt(t\,1)+gte(t\,11)' -fps_mode vfr still-screen.mp4
is_right() {
    "$OFFSHOOT" run -q "$EXAMPLES/hls.flow" source="$1.mp4" out="$1" seconds=2 engines=1 'renditions=[{"height":120,"kbps":300}]' || return 1
    awk -F: -v name="$1" '/EXTINF/ { s += $2 } END { print name ": the playlist has " s " s of 12"; exit s < 11.5 }' "$1/120p/index.m3u8"
}
is_right control && [ -e control/master.m3u8 ] || exit 99
code=0; is_right long-sound || code=1; is_right still-screen || code=1; exit $code
