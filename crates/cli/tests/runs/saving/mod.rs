//! What a run reads and saves, when its roots die at awkward moments and the world changes between them.

mod disks;
mod links;
mod locks;
pub mod looking;
mod naming;
mod piping;
mod places;
mod printing;
mod redirecting;
mod reopening;
mod restoring;
mod rivals;
mod rolling;
mod silent_pipes;
mod sinks;
mod sources;
mod spooled;
mod switching;
pub mod versions;

use crate::support::Folder;

/// Runs a script in which `offshoot` is the binary under test, and gives what it prints.
#[track_caller]
fn shell(folder: &Folder, script: &str) -> String {
    let script = format!("offshoot() {{ timeout -s KILL 100 \"$OFFSHOOT\" \"$@\"; }}\n{script}");
    let output =
        folder.command("bash").env("OFFSHOOT", crate::places::binary()).args(["-ec", &script]).output().unwrap();
    let [printed, said] = [output.stdout, output.stderr].map(|text| String::from_utf8_lossy(&text).into_owned());
    assert!(output.status.success(), "{script}\n{printed}\n{said}");
    printed.trim_end().into()
}

fn write_main(folder: &Folder, name: &str, body: &str) {
    folder.write(name, format!("treatment main() {{\n{body}\n}}\n"));
}

/// Runs `main.flow` in `state`, and kills its root as one of its threads is about to make this call for the nth time.
#[track_caller]
fn die_at(folder: &Folder, call: &str, nth: u32) {
    let inject = format!("-e trace=/^{call} -e inject=/^{call}:error=EIO:signal=KILL:when={nth}");
    let script =
        format!("strace -f -b execve -qq -o calls {inject} \"$OFFSHOOT\" run main.flow --state state --lease 1s");
    assert_eq!(shell(folder, &format!("{script} || echo $?")), "137");
}

/// A command that fails until the file `go` is there.
const GATE: &str = r#"test -e "$LC_TEST_FOLDER/go""#;

/// Runs a script as a user who isn't root, in a folder that such a user can reach, where `main.flow` has this body.
#[track_caller]
fn as_a_user(body: &str, script: &str) -> String {
    let (folder, home) = (Folder::new(), tempfile::tempdir().unwrap());
    write_main(&folder, "main.flow", body);
    folder.write("script", script);
    let home = home.path().display();
    shell(
        &folder,
        &format!(
            "cp main.flow script \"$OFFSHOOT\" '{home}'; cd '{home}'; chown -R 47001:47100 .
            LC_TEST_FOLDER=$PWD PATH=$PWD:$PATH timeout -s KILL 100 setpriv --reuid 47001 --regid 47100 --clear-groups bash -e script"
        ),
    )
}
