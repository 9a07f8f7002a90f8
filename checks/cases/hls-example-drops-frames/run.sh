#!/bin/bash
# examples/hls.flow loses frames at its cuts, with exit 0, if the source has open GOPs, as x265's and MPEG-2's do by default. Run it from the project's root.
EXAMPLE=$(realpath -e "${EXAMPLE:-examples/hls.flow}") || exit 99
. "$(dirname "$0")/../lib.sh"
make_film() { ffmpeg -v error -nostdin -f lavfi -i testsrc2=s=160x90:r=25:d=35 -f lavfi -i sine=d=35 -threads 2 "$@" || exit 99; }
frames() { ffprobe -v quiet -count_frames -select_streams v:0 -show_entries stream=nb_read_frames -of default=nw=1:nk=1 "$1" | head -1; }
package() { timeout 100 "$OFFSHOOT" run -q "$EXAMPLE" source="$1" out="$1.out" engines=1 'renditions=[{"height":90,"kbps":300}]'; }
make_film -c:v libx264 closed.mp4
make_film -c:v libx265 -x265-params log-level=none:pools=2 hevc.mp4
make_film -c:v mpeg2video -bf 2 -g 15 broadcast.ts
package closed.mp4 && [ "$(frames closed.mp4.out/90p/index.m3u8)" = 875 ] || { echo "the control, with closed GOPs, failed"; exit 99; }
got= bad=0
for film in hevc.mp4 broadcast.ts; do
    [ "$(frames $film)" = 875 ] || { echo "$film should have 875 frames"; exit 99; }
    package $film; rc=$?; count=$(frames $film.out/90p/index.m3u8)
    got+=" $film: exit $rc, ${count:-no} frames;"
    [ "$rc $count" = "0 875" ] || bad=1
done
echo "expected all 875 frames; got$got"
exit $bad
