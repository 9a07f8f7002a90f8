use super::{example, shell};
use crate::support::Folder;

const SECONDS: usize = 8;
const FRAMES_PER_SECOND: usize = 25;
const HEIGHTS: [usize; 3] = [360, 240, 144];
const FIRST_ENCODER: &str = "segments[0]/ladder/each[0]/encode";

#[test]
#[ignore = "needs ffmpeg"]
fn every_rendition_plays_whole_after_the_cutter_and_an_encoder_die() {
    let restarted = check_with("libx264", "hold cut; real");
    // Three encoders share an engine.
    assert!(restarted.len() == 4 && restarted[2..].iter().all(|it| it.ends_with("/encode")), "{restarted:?}");
}

#[test]
#[ignore = "needs ffmpeg"]
fn every_rendition_plays_whole_after_the_cutter_dies_with_its_pieces_on_their_way() {
    check_with("libx264", "real; hold cut");
}

#[test]
#[ignore = "needs ffmpeg"]
fn a_source_whose_codec_mpeg_ts_cannot_hold_keeps_its_video() {
    assert_eq!(check_with("prores", "hold cut; real").len(), 4);
}

/// Gives the steps that were restarted.
fn check_with(codec: &str, cutter: &str) -> Vec<String> {
    let folder = Folder::new();
    let sources =
        format!("-f lavfi -i testsrc2=s=640x360:r={FRAMES_PER_SECOND}:d={SECONDS} -f lavfi -i sine=d={SECONDS}");
    shell(&folder, &format!("ffmpeg -v error {sources} -c:v {codec} -g {FRAMES_PER_SECOND} film.mov"));
    // The real ffmpeg. An encoder is held when its output is already on its way.
    let real = shell(&folder, "command -v ffmpeg");
    let real = format!(r#"{} "$@""#, real.trim());
    let held =
        format!(r#"case "$*" in *segment_time*) {} ;; *) {real}; hold encode ;; esac"#, cutter.replace("real", &real));
    folder.write("bin/ffmpeg", format!("#!/bin/sh -e\n{held}\n"));
    shell(&folder, "chmod +x bin/ffmpeg");

    let renditions = HEIGHTS.map(|height| format!(r#"{{"height":{height},"kbps":{}}}"#, 2 * height)).join(",");
    let words = format!("source=film.mov out=out seconds=2 engines=2 renditions=[{renditions}]");
    let mut run = folder.start(&example("hls"), &words);
    for (step, commands, subgraph) in [("cut", 1, "pieces/cut"), ("encode", 6, FIRST_ENCODER)] {
        run.until_held(step, commands);
        let engine = run.engine(subgraph, 1);
        run.lose(&engine);
        folder.release(step);
    }
    let restarted = run.succeeds().events.restarted();
    assert!(restarted.iter().any(|it| it == FIRST_ENCODER) && restarted[0] == "pieces/cut", "{restarted:?}");

    assert_eq!(folder.files("out").len(), 1 + HEIGHTS.len() * (1 + SECONDS / 2));
    shell(&folder, "ffmpeg -v warning -xerror -i out/master.m3u8 -map 0 -f null -");
    let probe = |stream: &str, entries: &str, path: &str| {
        let options = format!("-v warning -select_streams {stream} -count_frames -show_entries stream={entries}");
        shell(&folder, &format!("ffprobe {options} -of csv=p=0 {path}")).lines().next().unwrap().to_owned()
    };
    for height in HEIGHTS {
        let playlist = format!("out/{height}p/index.m3u8");
        assert_eq!(probe("v", "height,nb_read_frames", &playlist), format!("{height},{}", SECONDS * FRAMES_PER_SECOND));
        let sound_frames: usize = probe("a", "nb_read_frames", &playlist).parse().unwrap();
        assert!((sound_frames * 1024).abs_diff(SECONDS * 44_100) < 3 * 1024, "{sound_frames} frames of sound");

        // Segments that were swapped or shifted by a frame would look unlike the source.
        let both = format!("[0:v]setpts=PTS-STARTPTS[seen]; [1:v]scale=-2:{height}[source]; [seen][source]psnr=f=-");
        let frames =
            shell(&folder, &format!("ffmpeg -v fatal -i {playlist} -i film.mov -lavfi '{both}' -an -f null -"));
        let scores: Vec<f64> =
            frames.split_whitespace().filter_map(|word| word.strip_prefix("psnr_y:")?.parse().ok()).collect();
        assert!(scores.len() == SECONDS * FRAMES_PER_SECOND && scores.iter().all(|&score| score > 28.0), "{scores:?}");
    }
    restarted
}
