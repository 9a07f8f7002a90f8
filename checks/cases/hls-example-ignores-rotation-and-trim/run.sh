#!/bin/bash
# examples/hls.flow publishes a phone's upright video on its side, and publishes footage that was trimmed off, with exit 0. Run it from the project's root.
EXAMPLE=$(realpath -e "${EXAMPLE:-examples/hls.flow}") || exit 99
. "$(dirname "$0")/../lib.sh"
ff() { ffmpeg -v error -nostdin "$@" || exit 99; }
probe() { ffprobe -v quiet -count_frames -select_streams v:0 -show_entries "stream=$2" -of default=nw=1:nk=1 "$1" | head -1; }
package() { timeout 100 "$OFFSHOOT" run -q "$EXAMPLE" source="$1.mp4" out="$1" engines=1 'renditions=[{"height":160,"kbps":300}]'; }
ff -f lavfi -i testsrc2=s=160x90:r=25:d=20 -f lavfi -i sine=d=20 -threads 2 -c:v libx264 whole.mp4
ffmpeg -v quiet -nostdin -display_rotation 90 -i whole.mp4 -c copy upright.mp4 || ff -y -i whole.mp4 -c copy -metadata:s:v rotate=90 upright.mp4
ff -ss 7 -i whole.mp4 -c copy trimmed.mp4
for film in upright trimmed; do ff -i $film.mp4 -vf scale=-2:160 -threads 2 -f hls -hls_list_size 0 plain-$film.m3u8; done
package whole && [ "$(probe whole/160p/index.m3u8 nb_read_frames)" = 500 ] && [ "$(probe plain-upright.m3u8 width)" = 90 ] &&
    [ "$(probe plain-trimmed.m3u8 nb_read_frames)" = 325 ] || { echo "a control failed"; exit 99; }
package upright; first=$?; width=$(probe upright/160p/index.m3u8 width)
package trimmed; second=$?; count=$(probe trimmed/160p/index.m3u8 nb_read_frames)
echo "expected 90x160 and 325 frames, as from one ffmpeg; got ${width}x160 (exit $first) and $count frames (exit $second)"
[ "$first $width $second" = "0 90 0" ] && (( count >= 324 && count <= 326 ))
