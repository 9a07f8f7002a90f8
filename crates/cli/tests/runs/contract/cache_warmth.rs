//! A warm run gives what a cold one would.

use super::cache_folders::{COUNT, sources, start};
use crate::support::*;
use serde_json::Value;
use std::fs;

const OPTIONS: [&str; 2] = ["cache_folders", "dependency_folders"];

fn twice(folder: &Folder, script: &str, options: &str) -> [String; 2] {
    let body = format!(r#"sh('''{script}''', files: read_files("src/**"), {options}) | stdout()"#);
    [(); 2].map(|()| start(folder, &body, "").succeeds().text().trim().to_owned())
}

#[test]
fn no_stamp_outlasts_a_change_to_an_input() {
    const LOOK: &str = "find a b -printf '%p %y %m\\n' 2>&1 | sort || true; cat a";
    for option in OPTIONS {
        for change in ["echo patched >a", "chmod 700 b", "rm b", "ln -sf a b"] {
            let script = format!("mkdir -p target; [ -e target/done ] || {{ {change}; touch target/done; }}; {LOOK}");
            let [cold, warm] = twice(&sources(), &script, &format!(r#"{option}: ["target"]"#));
            assert_eq!(cold, warm, "{option}: {change}");
        }
        let script = format!("{COUNT}; cp a target; cp target/a a");
        assert_eq!(twice(&sources(), &script, &format!(r#"{option}: ["target"]"#)), ["1", "2"]);
    }
}

#[test]
fn no_wildcard_brings_back_a_folder_that_the_command_made() {
    for (options, stage, comes_back) in [
        (r#"dependency_folders: ["**/modules"]"#, "stage", true),
        (r#"dependency_folders: ["*/modules"]"#, "stage", true),
        (r#"dependency_folders: ["**/modules"], cache_folders: ["target"]"#, "target/stage", true),
        (r#"cache_folders: ["**/modules", "target"]"#, "stage", false),
    ] {
        let folder = sources();
        folder.write("src/app/code", "");
        let script = format!(
            "mkdir -p target app/modules; echo >>app/modules/runs; wc -l <app/modules/runs
            touch log; [[ '{options}' = dep* ]] || rm log
            cp -r app {stage}; find {stage} | sort; rm {stage}/code"
        );
        let [cold, warm] = twice(&folder, &script, options);
        assert_eq!(cold[1..], warm[1..], "{options}");
        assert_eq!(warm.starts_with('2'), comes_back, "{options}");
    }
}

#[test]
fn a_result_is_listed_and_dropped_under_each_step_that_has_had_it() {
    let folder = Folder::new();
    let run = |step: &str, words: &str| {
        let body = format!("let {step} = sh(\"tally ran\", cache: true)");
        start(&folder, &body, words).succeeds();
        folder.tally("ran")
    };
    let list = || serde_json::from_str::<Vec<Value>>(&folder.ask("cache list --json")).unwrap();
    for (step, words, filter) in [
        ("second", "--cache-project one", "--step second"),
        ("first", "--cache-project two", "--project two"),
        ("first", "--cache-project two --cache-scope pr --cache-from main", "--project two"),
    ] {
        let words = format!("{words} {}", if words.contains("scope") { "" } else { "--cache-scope main" });
        let runs = run("first", "--cache-project one --cache-scope main");
        assert_eq!([run(step, &words), run(step, &words)], [runs; 2]);
        folder.ask("cache drop --scope pr");
        assert!(matches!(&list()[..], [one, other] if one["id"] == other["id"]));
        assert!(folder.ask(&format!("cache drop {filter}")).starts_with("Entries dropped: 1,"));
        assert!(list().is_empty() && !folder.files(".offshoot/cache").iter().any(|name| name.contains("used-")));
        assert_eq!(run(step, &words), runs + 1);
        folder.ask("cache drop --all");
    }
}

#[test]
fn a_result_rests_on_each_program_that_its_command_names() {
    for call in [
        r#"sh("compile","#,
        r#"sh('''a=$(echo | xargs "${CC:-compile}"); echo $a''',"#,
        r#"sh("'TOOLS/compile'","#,
        r#"exec(["bash", "-c", "true && compile"],"#,
    ] {
        let folder = Folder::new();
        let body = format!(r#"{call} env: {{ PATH: "TOOLS:/usr/bin:/bin" }}, cache: true) | stdout()"#);
        let body = body.replace("TOOLS", folder.path("tools").to_str().unwrap());
        let run_with = |version: &str| {
            let starts = folder.path("starts");
            folder.write("tools/compile", format!("#!/bin/sh\nprintf {version} | tee -a '{}'\n", starts.display()));
            offshoot_os::set_file_mode(&folder.path("tools/compile"), 0o755).unwrap();
            start(&folder, &body, "").succeeds().text().trim().to_owned()
        };
        assert_eq!(["1", "2", "2", "1"].map(run_with), ["1", "2", "2", "1"], "{call}");
        assert_eq!(fs::read_to_string(folder.path("starts")).unwrap(), "12", "{call}");
    }
}
