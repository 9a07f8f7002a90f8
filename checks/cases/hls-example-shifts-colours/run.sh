#!/bin/bash
# examples/hls.flow loses the colour range and matrix of a master that has them in its container.
EXAMPLES=$(realpath -e "${EXAMPLES:-examples}") || exit 99  # Run it from the root of the project.
. "$(dirname "$0")/../lib.sh"
f() { ffmpeg -nostdin -v error -f lavfi -i color=0xE02020:s=160x120:r=25:d=2 "$@" || exit 99; }
f -c:v libx264 -vf scale=out_range=pc,format=yuv420p -color_range pc control.mkv
f -c:v ffv1 -vf scale=out_range=pc,format=yuv420p -color_range pc master.mkv
f -c:v ffv1 -vf scale=out_color_matrix=bt709,format=yuv422p10 -colorspace bt709 -color_primaries bt709 -color_trc bt709 matrix.mkv
red() { ffmpeg -nostdin -v error -i "$1" -frames:v 1 -vf format=rgb24,crop=1:1 -f rawvideo - | od -An -tu1 | awk '{ print $1 }'; }
is_right() {
    "$OFFSHOOT" run -q "$EXAMPLES/hls.flow" source="$1.mkv" out="$1" engines=1 'renditions=[{"height":120,"kbps":300}]' || return 1
    a=$(red "$1.mkv") b=$(red "$1/120p/index.m3u8"); echo "$1: red $a became $b"; (((a - b) ** 2 < 36))
}
is_right control && [ -e control/master.m3u8 ] || exit 99
is_right master && is_right matrix
