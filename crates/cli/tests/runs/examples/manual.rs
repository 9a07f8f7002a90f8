//! Runs every whole program that the README and the manual show.

use super::shell;
use crate::support::Folder;
use std::path::Path;

/// A small project, with all that any of the programs reads. Tools that the manual makes up, and those that would need a
/// network or take long, are stand-ins.
const PROJECT: &str = r#"
    mkdir -p tools src/720p src/lib; cd src
    ffmpeg -v error -f lavfi -i testsrc=d=1:s=160x120 -c:v libx264 1.ts; cp 1.ts 720p
    echo picture > 1.png; echo some words > 1.txt; echo line > day-1.log; gzip -k day-1.log
    echo '{"name": "lib", "dependencies": []}' > packages.jsonl
    printf 'all:\n\tmkdir dist; touch dist/lib\n' > lib/Makefile
    printf 'all app install check:\n\tmkdir -p bin dist out; touch a.o; for to in app bin/test dist/test out/test; do cp test.sh $$to; done\n' > Makefile
    script() { text=$1; shift; for name; do printf '#!/bin/sh\n%s\n' "$text" > $name; chmod +x $name; done; }
    script 'mkdir -p reports; echo passed | tee report.xml reports/a' test.sh
    script : configure deploy.sh publish.sh
    mkdir ../app; cp test.sh ../app/test; echo 'all test publish:' > ../Makefile
    mkdir ../footage; ffmpeg -v error -i 1.ts -c copy ../footage/film.mov
    git init -q -b main ../team/app.git; cp ../Makefile ../team/app.git
    (cd ../team/app.git; git add .; git -c user.name=test -c user.email=test@localhost commit -q -m first)
    cp test.sh ..; cd ../tools
    script : announce cloud ctest curl deploy pytest
    script cat encode xz
    script 'cat before > /dev/null & cat after > /dev/null; wait; echo 95' score
    script 'mkdir out; cp *.png out' render
    script 'mkdir -p build; touch build/CTestTestfile.cmake' cmake
    script 'mkdir -p target/debug; touch target/debug/app' cargo
"#;

/// For each parameter without a default, as a program declares it.
const ARGUMENTS: [(&str, &str); 9] = [
    ("minutes: Int", "minutes=1"),
    ("release: Bool", "release=true"),
    ("source: String", "source=src"),
    ("logs: String", "logs=src"),
    ("out: String", "out=saved"),
    ("cluster: String", "cluster=a"),
    ("mirrors: List<String>", "mirrors=a,b"),
    ("token: Secret", "token=file:src/1.txt"),
    ("key: Secret", "key=file:src/1.png"),
];

fn examples_in(page: &Path) -> Vec<String> {
    let text = std::fs::read_to_string(page).unwrap();
    text.split("```flow\n").skip(1).map(|rest| rest.split("```").next().unwrap().to_owned()).collect()
}

/// Gives what it said if it fails.
fn run(folder: &Folder, program: &str) -> Result<(), String> {
    shell(folder, PROJECT);
    // Buckets and servers are folders of the project.
    folder.write("main.flow", program.replace("s3://", "").replace("https://git.example.com/", "./"));
    let head = program.lines().find(|line| line.starts_with("treatment main(")).unwrap();
    let arguments = ARGUMENTS.iter().filter(|(declared, _)| head.contains(declared)).map(|&(_, given)| match given {
        "source=src" if program.contains("read(source)") => "source=src/1.ts",
        _ => given,
    });
    let path = format!("{}:{}", folder.path("tools").display(), std::env::var("PATH").unwrap());
    let mut command = folder.command(env!("CARGO_BIN_EXE_offshoot"));
    command.args(["run", "main.flow"]).args(arguments).env("PATH", path);
    command.args(program.contains("macos").then_some("--single"));
    let asks = program.contains("approval(");
    let root = std::thread::spawn(move || command.args(asks.then_some("--state=state")).output().unwrap());
    while asks && !root.is_finished() {
        std::thread::sleep(std::time::Duration::from_millis(100));
        let mut approve = folder.command(env!("CARGO_BIN_EXE_offshoot"));
        approve.args(["submit", "--approve=./state"]).env("USER", "ana").output().unwrap();
    }
    let output = root.join().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&output.stderr).into()) }
}

#[test]
#[ignore = "needs ffmpeg and make"]
fn every_program_in_the_manual_succeeds() {
    let pages = std::fs::read_dir("../../docs").unwrap().map(|entry| entry.unwrap().path());
    let (mut count, mut failures) = (0, String::new());
    for page in pages.filter(|path| path.extension().is_some_and(|it| it == "md")).chain(["../../README.md".into()]) {
        let examples = examples_in(&page);
        for program in examples.iter().filter(|text| text.contains("treatment main(")) {
            let folder = Folder::new();
            for text in &examples {
                let name = text.lines().next().and_then(|line| line.strip_prefix("# "));
                name.filter(|name| name.ends_with(".flow")).inspect(|name| folder.write(name, text));
            }
            failures.extend(run(&folder, program).err().map(|said| format!("{}:\n{program}{said}\n", page.display())));
            count += 1;
        }
    }
    assert!(count > 0 && failures.is_empty(), "{failures}");
}

#[test]
#[ignore = "needs ffmpeg"]
fn the_first_program_encodes_with_the_quality_that_it_is_given() {
    for page in ["../../README.md", "../../docs/language.md"] {
        let [fine, coarse] = ["crf: 20", "crf: 45"].map(|quality| {
            let folder = Folder::new();
            run(&folder, &examples_in(page.as_ref())[0].replace("crf: 20", quality)).unwrap();
            folder.read("saved/movie.ts").len()
        });
        assert!(fine > coarse, "{page}: {fine} and {coarse} bytes");
    }
}
