//! The programs in `examples/`, at a small size and with engines killed on the way.

mod build;
mod hls;
mod live;
mod logs;
mod manual;
mod sharing;
mod trees;

use crate::support::{Folder, program};

fn example(name: &str) -> String {
    program(&format!("../examples/{name}"))
}

/// What a script prints. It must neither fail nor complain.
#[track_caller]
fn shell(folder: &Folder, script: &str) -> String {
    let output = folder.command("sh").args(["-ec", script]).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && complaint.is_empty(), "{script}\n{complaint}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn hello_prints_the_checksums_of_its_pieces() {
    use crate::support::{MIB, noise, sha256};
    let part = |seed| {
        let digests: String = noise(16 * MIB, seed).chunks(4 * MIB).map(sha256).collect();
        format!("part {seed}: {}", sha256(digests.as_bytes()))
    };
    let ended = Folder::new().run(&example("hello"), "");
    assert_eq!(ended.text(), (0..3).map(part).collect::<String>());
    assert!(ended.events.started().iter().any(|engine| engine.depth == 2));
}

#[test]
fn worker_scores_each_line() {
    let folder = Folder::new();
    let model = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/worker.py");
    shell(&folder, &format!("cp '{model}' model.py; for n in $(seq 50); do printf 'a bcd\\n\\nnaïve\\n'; done > text"));
    folder.run(&example("worker"), "text=text model=model.py out=scores engines=3").text();
    let scores = "{\"mean_length\":2.0,\"words\":2}\n{\"mean_length\":5.0,\"words\":1}\n";
    assert_eq!(shell(&folder, "cat scores"), scores.repeat(50));
}
