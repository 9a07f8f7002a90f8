#!/bin/bash
# examples/hls.flow fades the colours of an RGB master that it must encode before it can cut it.
EXAMPLES=$(realpath -e "${EXAMPLES:-examples}") || exit 99  # Run it from the root of the project.
. "$(dirname "$0")/../lib.sh"
ffmpeg -nostdin -v error -f lavfi -i color=0xE02020:s=160x120:r=25:d=2,format=rgb24 -c:v png control.mov || exit 99
ffmpeg -nostdin -v error -i control.mov -c:v libx264rgb -threads 1 -g 25 whole.mov || exit 99
ffmpeg -nostdin -v error -ss 0.3 -i whole.mov -c copy trimmed.mov || exit 99
red() { ffmpeg -nostdin -v error -i "$1" -frames:v 1 -vf format=rgb24,crop=1:1 -f rawvideo - | od -An -tu1 | awk '{ print $1 }'; }
is_right() {
    "$OFFSHOOT" run -q "$EXAMPLES/hls.flow" source="$1.mov" out="$1" engines=1 'renditions=[{"height":120,"kbps":300}]' || return 1
    a=$(red "$1.mov") b=$(red "$1/120p/index.m3u8"); echo "$1: red $a became $b"; (((a - b) ** 2 < 36))
}
is_right control || exit 99
is_right trimmed
