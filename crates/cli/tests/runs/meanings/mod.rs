mod archives;
mod checks;
mod data;
mod gates;
mod globs;
mod memory;
mod sources;
mod version;
mod wholes;

use crate::support::Folder;

#[track_caller]
fn shell(folder: &Folder, script: &str) -> String {
    let output = folder.command("bash").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn made_by(script: &str) -> Folder {
    let folder = Folder::new();
    shell(&folder, script);
    folder
}

/// The paths of a stream of files, with spaces between them.
#[track_caller]
fn paths(folder: &Folder, files: &str) -> String {
    let ended = folder.start_body(&format!("{files} | map(f => f.path) | unlines() | stdout()"), "").succeeds();
    Vec::from_iter(ended.text().lines()).join(" ")
}
