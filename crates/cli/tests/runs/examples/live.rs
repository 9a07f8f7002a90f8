use super::{example, shell};
use crate::support::Folder;

const SEGMENTS: usize = 5;

#[test]
#[ignore = "needs ffmpeg"]
fn the_channel_plays_whole_after_an_encoder_the_ingest_and_the_root_are_lost() {
    let folder = Folder::new();
    // The real ffmpeg. Each attempt at the ingest gets to declare two segments.
    let real = format!(r#"{} "$@""#, shell(&folder, "command -v ffmpeg").trim());
    let ingest = format!("{real} > names; head -n 2 names; hold ingest; tail -n +3 names");
    let script = format!(r#"case "$*" in *segment_time*) {ingest} ;; *) {real}; hold encode ;; esac"#);
    folder.write("bin/ffmpeg", format!("#!/bin/sh -e\n{script}\n"));
    shell(&folder, "chmod +x bin/ffmpeg");
    let sizes = [("-re ", ""), ("1280x720", "160x90"), ("540", "54"), ("360", "36"), ("240", "24")];
    let program = sizes.iter().fold(example("live"), |text, (large, small)| text.replace(large, small));
    let lists = |name: &str| folder.has("out/24p/index.m3u8") && folder.text("out/24p/index.m3u8").contains(name);

    let mut run = folder.start(&program, &format!("out=out segments={SEGMENTS} --lease 5s"));
    run.until_held("encode", 1);
    let encoder = run.engine("coded[0]/ladder/each[0]/encode", 1);
    run.lose(&encoder);
    folder.release("encode");
    run.until("two segments are listed", |_| lists("1.ts"));
    let ingest = run.engine("feed/ingest", 1);
    run.lose(&ingest);
    run.until("four are", |_| lists("3.ts"));
    let (state, _) = run.crash();
    folder.release("ingest");
    folder.resume(&state, "").succeeds();

    assert_eq!(folder.files("out").len(), 1 + 3 * (1 + SEGMENTS));
    shell(&folder, "ffmpeg -v warning -xerror -i out/master.m3u8 -map 0 -f null -");
    let times = "ffprobe -v error -select_streams v -show_entries packet=pts -of default=nw=1:nk=1 out/54p/index.m3u8";
    let times =
        Vec::from_iter(shell(&folder, &format!("{times} | sort -n")).lines().map(|it| it.parse::<i64>().unwrap()));
    assert_eq!(times.len(), SEGMENTS * 50);
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] == 3600), "{times:?}");
}

#[test]
#[ignore = "needs ffmpeg"]
fn every_segment_has_two_seconds_although_the_picture_ends_first() {
    let folder = Folder::new();
    let feed = [("-re ", ""), ("1280x720", "160x90:d=3"), ("sine[", "sine=d=7["), ("540", "54"), ("360", "36")];
    let program = feed.iter().fold(example("live"), |text, (old, new)| text.replace(old, new));
    folder.start(&program, "out=out").succeeds();
    let frames = "ffprobe -v error -select_streams v -show_entries packet=pts -of default=nw=1 $segment | wc -l";
    assert_eq!(shell(&folder, &format!("for segment in out/54p/*.ts; do {frames}; done")), "50\n".repeat(4));
}
