//! What the commands do before any engine runs.

mod places;

use serde_json::Value;
use std::fs;
use std::process::{Command, Stdio};
use tempfile::TempDir;

const COPY: &str = "treatment main(source: String, times: Int = 1) {\n    read(source) | write(\"copy\")\n}\n";

/// A working directory that holds `copy.flow`.
struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        let folder = Self(tempfile::Builder::new().prefix("a földer ").tempdir().unwrap());
        folder.write("copy.flow", COPY);
        folder
    }

    fn write(&self, name: &str, text: &str) {
        let path = self.0.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.0.path().join(name)).unwrap()
    }

    fn names(&self, folder: &str) -> Vec<String> {
        let entries = fs::read_dir(self.0.path().join(folder)).unwrap();
        let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }

    /// Checks the exit code, and gives stdout and stderr.
    fn offshoot(&self, line: &str, code: i32) -> (String, String) {
        let mut command = Command::new(places::binary());
        command.args(line.split(' ')).current_dir(&self.0).env_remove("OFFSHOOT_TOKEN").stdin(Stdio::null());
        let output = command.output().unwrap();
        let [out, error] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
        assert_eq!(output.status.code(), Some(code), "offshoot {line}\n{error}");
        (out, error)
    }
}

#[test]
fn an_invalid_run_says_why_in_its_events_and_leaves_nothing_else() {
    let cases = [
        ("missing.flow", "missing.flow"),
        ("wrong.flow", "wrong.flow:1"),
        ("copy.flow", "source"),
        ("copy.flow source=a sorce=b", "sorce"),
        ("copy.flow source=a times=many", "times"),
        ("copy.flow source=a --memory 63MiB", "at least 64MiB"),
        ("copy.flow source=a --lease 0s", "100ms"),
        ("copy.flow source=a --delay 2..1", "--delay"),
        ("copy.flow source=a --refuse 2", "--refuse"),
        ("copy.flow source=a --attempts 0", "--attempts"),
        ("copy.flow source=a --listen 0.0.0.0", "--listen"),
        ("copy.flow source=a --no-such-option", "--no-such-option"),
        ("copy.flow source=a --scratch copy.flow/below", "copy.flow/below"),
        ("copy.flow source=a --orchestrator nonsense", "OFFSHOOT_TOKEN"),
        ("copy.flow source=a --orchestrator nonsense --token-file wrong.flow", "nonsense"),
    ];
    for (words, cause) in cases {
        for state in ["", " --state deep/state"] {
            let folder = Folder::new();
            folder.write("wrong.flow", "treatment main() { range(3) | write(\"copy\") }\n");
            folder.write("events", "{\"time\":1.5,\"event\":\"engine_finished\",\"engine\":1}\n");
            let (out, error) = folder.offshoot(&format!("run {words} --events events{state}"), 2);
            assert!(out.is_empty() && error.contains(cause), "{words}: {error}");
            let event: Value = serde_json::from_str(&folder.read("events")).unwrap();
            assert_eq!([&event["event"], &event["status"]], ["run_finished", "invalid"]);
            assert!(event["message"].as_str().unwrap().contains(cause) && event["time"].is_f64(), "{event}");
            assert_eq!(folder.names("."), ["copy.flow", "events", "wrong.flow"], "{words}");
        }
    }
}

#[test]
fn events_never_replace_a_file_of_the_users() {
    let folder = Folder::new();
    folder.write("a", "precious\n");
    assert!(folder.offshoot("run copy.flow source=a --events a", 2).1.contains("other than events"));
    folder.offshoot("run copy.flow --no-such-option --events a", 2);
    assert_eq!(folder.read("a"), "precious\n");
}

#[test]
fn a_state_folder_with_the_users_own_files_under_its_names_is_refused() {
    let folder = Folder::new();
    folder.write("mine/scratch/notes", "precious");
    assert!(folder.offshoot("run copy.flow source=a --state mine", 2).1.contains("`scratch`"));
    assert_eq!((folder.names("mine"), folder.read("mine/scratch/notes")), (vec!["scratch".into()], "precious".into()));
}

#[test]
fn a_folder_without_a_run_is_named() {
    let folder = Folder::new();
    for line in ["resume none", "status none", "logs none", "cancel none", "hand-off none a", "drain none 1"] {
        assert!(folder.offshoot(line, 2).1.contains("`none`"), "{line}");
    }
    assert_eq!(folder.names("."), ["copy.flow"]);
}

#[test]
fn a_new_program_checks_and_is_never_overwritten() {
    let folder = Folder::new();
    folder.offshoot("new jobs/first", 0);
    assert_eq!(folder.offshoot("check jobs/first.flow", 0), Default::default());
    folder.offshoot("new copy.flow", 2);
    assert_eq!(folder.read("copy.flow"), COPY);
}

#[test]
fn the_first_example_is_drawn_in_both_formats() {
    let folder = Folder::new();
    folder.write("hello.flow", include_str!("../../../examples/hello.flow"));
    assert!(folder.offshoot("graph hello.flow", 0).0.starts_with("flowchart"));
    assert!(folder.offshoot("graph hello.flow --format dot", 0).0.starts_with("digraph"));
}

#[test]
fn the_manual_has_every_command_and_every_option_of_run() {
    let (folder, manual) = (Folder::new(), include_str!("../../../docs/command-line.md"));
    let (help, run_help) = (folder.offshoot("--help", 0).0, folder.offshoot("run --help", 0).0);
    let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1).take_while(|line| !line.is_empty());
    let commands = listed.filter_map(|line| line.strip_prefix("  ")?.split(' ').next().filter(|name| !name.is_empty()));
    let options = run_help.split([' ', '[', '\n']).filter(|word| word.starts_with("--"));
    let words: Vec<_> = commands.map(|name| format!("offshoot {name}")).chain(options.map(String::from)).collect();
    assert!(words.len() > 20);
    let missing: Vec<_> = words.iter().filter(|word| !manual.contains(*word)).collect();
    assert!(missing.is_empty(), "{missing:?}");
    assert!(folder.offshoot("completions bash", 0).0.contains("--no-ask-ahead"));
}

#[test]
fn an_engine_without_a_ticket_says_so() {
    assert!(Folder::new().offshoot("engine", 2).1.contains("ticket"));
}

#[test]
fn formatting_changes_a_file_only_when_asked() {
    let folder = Folder::new();
    let untidy = COPY.replace("    ", " ");
    folder.write("copy.flow", &untidy);
    assert!(folder.offshoot("fmt --check copy.flow", 1).1.contains("copy.flow"));
    assert_eq!(folder.read("copy.flow"), untidy);
    folder.offshoot("fmt copy.flow", 0);
    assert_eq!((folder.read("copy.flow"), folder.names(".")), (COPY.into(), vec!["copy.flow".into()]));
    folder.offshoot("fmt --check copy.flow", 0);
}

#[test]
#[cfg(target_os = "linux")]
fn formatting_keeps_a_files_acl() {
    let folder = Folder::new();
    folder.write("copy.flow", &COPY.replace("    ", " "));
    let acl_after = |script: &str| {
        let mut shell = Command::new("sh");
        let output = shell
            .args(["-ec", &format!("{script}; getfacl \"$0\"")])
            .arg(folder.0.path().join("copy.flow"))
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let before = acl_after(r#"chmod 600 "$0"; setfacl -m u:1234:rw "$0""#);
    folder.offshoot("fmt copy.flow", 0);
    assert_eq!((folder.read("copy.flow"), acl_after(":")), (COPY.into(), before));
}
