#!/bin/bash
# examples/hls.flow lists far too long a stream if a silent film's last segment has only a frame or two.
EXAMPLES=$(realpath -e "${EXAMPLES:-examples}") || exit 99  # Run it from the root of the project.
. "$(dirname "$0")/../lib.sh"
is_right() {
    ffmpeg -nostdin -v error -f lavfi -i "testsrc2=s=160x120:r=25:d=$1" -c:v libx264 -threads 1 -g 25 "$1.mp4" || exit 99
    "$OFFSHOOT" run -q "$EXAMPLES/hls.flow" source="$1.mp4" out="$1" seconds=2 engines=1 'renditions=[{"height":120,"kbps":300}]' || return 1
    awk -F: -v real="$1" '/EXTINF/ { s += $2 } END { print "the playlist has " s " s of " real; exit ((s - real) ^ 2 > 0.25) }' "$1/120p/index.m3u8"
}
is_right 5 || exit 99
is_right 4.04
