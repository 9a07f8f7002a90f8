//! An upload is a closed tree: a name means the same file in `run`, `submit` and the download, or it fails.

use crate::support::{Service, answer, assert_contains};
use reqwest::Method;
use serde_json::{Value, json};
use std::fs;

const READ: &str = "treatment main(path: String) { read(path) | stdout() }";
const GLOB: &str = "treatment main(path: String) { read_files(path, optional: true) | each(f => f.data) | stdout() }";
const NAMES: &str = "treatment main(path: String) { read_files(path) | map(f => f.path) | unlines() | stdout() }";
const TRY_READ: &str = r#"treatment main(path: String) {
    let t = try { read(path) | text() }
    (if t.ok { unwrap(t.value) } else { "caught" }) | bytes() | stdout()
}"#;
const TRY_GLOB: &str = r#"treatment main(path: String) {
    let t = try { read_files(path) | each(f => f.data) | text() }
    (if t.ok { unwrap(t.value) } else { "caught" }) | bytes() | stdout()
}"#;
const WRITE: &str = r#"treatment main(path: String) { "new" | bytes() | write(path) }"#;

/// A service, and a submitter whose working directory is `project`.
struct Scene(Service);

impl Scene {
    fn new(script: &str) -> Self {
        let service = Service::new(&[]);
        service.shell(&format!("mkdir project; cd project; {script}"));
        Self(service)
    }

    /// Gives the exit code, and what was printed on both streams.
    fn offshoot(&self, verb: &str, program: &str, words: &str) -> (i32, String, String) {
        self.0.write("p.flow", program);
        let mut command = self.0.offshoot(&[verb, "../p.flow"]);
        let words = words.replace("HERE", self.0.path("project").to_str().unwrap());
        command.current_dir(self.0.path("project")).args(words.split('|'));
        let output = command.env("OFFSHOOT_SERVICE_TOKEN", self.0.token()).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        (output.status.code().unwrap(), text(output.stdout), text(output.stderr))
    }

    fn submit(&self, program: &str, path: &str, uploads: &[&str]) -> (i32, String, String) {
        let uploads = String::from_iter(uploads.iter().map(|path| format!("|--upload={path}")));
        self.offshoot("submit", program, &format!("path={path}|--wait{uploads}"))
    }

    #[track_caller]
    fn gives(&self, program: &str, path: &str, uploads: &[&str], wanted: &str) {
        for (code, printed, said) in
            [self.offshoot("run", program, &format!("path={path}")), self.submit(program, path, uploads)]
        {
            assert_eq!((code, &*printed), (0, wanted), "{path} with {uploads:?}: {said}");
        }
    }

    #[track_caller]
    fn fails(&self, program: &str, path: &str, uploads: &[&str], why: &str) {
        let (code, printed, said) = self.submit(program, path, uploads);
        assert!(code != 0 && said.contains(why), "{path} with {uploads:?}: {code} {printed} {said}");
    }
}

#[test]
fn a_path_goes_at_its_real_place_with_the_links_that_lead_to_it() {
    let scene = Scene::new(
        r#"mkdir -p apps/v2; ln -s apps/v2 current; ln -s "$PWD/current" far
        echo right | tee apps/config apps/v2/own; echo wrong > config"#,
    );
    for link in ["current", "far"] {
        scene.gives(READ, &format!("{link}/../config"), &["apps/config", "config", link], "right\n");
        scene.gives(READ, &format!("{link}/own"), &[&format!("HERE/{link}/own")], "right\n");
    }
    scene.gives(READ, "apps/config", &["../project/current/../config"], "right\n");
}

#[test]
fn an_absolute_link_into_the_upload_becomes_relative() {
    let scene = Scene::new(
        r#"mkdir -p logs/a logs/old/b; echo 1 > logs/a/it; echo 2 > logs/old/b/it; ln -s project ../alias
        ln -s "$PWD/logs/old/b" logs/b; ln -s "${PWD%/*}/alias/logs/b" logs/c"#,
    );
    scene.gives(GLOB, "logs/*/it", &["logs"], "1\n2\n2\n");
    let targets = r#"treatment main(path: String) { sh("readlink b c", files: read_files(path)) | stdout() }"#;
    assert_eq!(scene.submit(targets, "logs/**", &["logs"]).1, "old/b\nb\n");
}

#[test]
fn a_link_that_dangles_only_at_the_service_fails_whatever_follows_it() {
    let scene = Scene::new(
        "mkdir -p logs/a store/b; echo 1 > logs/a/it; echo 2 > store/b/it; ln -s ../store/b logs/b; ln -s ../store/b/it logs/file",
    );
    for (program, path) in [(READ, "logs/b/it"), (TRY_READ, "logs/b/it"), (WRITE, "logs/b/new"), (NAMES, "logs/b/")] {
        scene.fails(program, path, &["logs"], "`logs/b` leads nowhere");
    }
    for program in [GLOB, TRY_GLOB] {
        scene.fails(program, "log*/*/it", &["logs"], "`logs/b` leads nowhere");
        scene.fails(program, "log*/f*", &["logs"], "`logs/file` leads nowhere");
    }
    // The link to a file is never entered.
    scene.gives(GLOB, "log*/*/it", &["logs", "logs/b"], "1\n2\n");
    scene.gives(NAMES, "logs/**", &["logs"], "a/it\nb\nfile\n");
}

#[test]
fn a_link_that_leaves_the_upload_reaches_no_file_of_the_services() {
    let scene = Scene::new(
        r#"mkdir in ../far; echo far > ../far/it; ln -s "${PWD%/*}/far" in/out; ln -s ../../work/in in/back; ln -s /bin/sh in/tool
        mkdir -p ../work/in in/own; echo own > in/own/it; touch in/it"#,
    );
    for (program, path) in [(READ, "in/out/it"), (TRY_READ, "in/out/it"), (TRY_GLOB, "in/o*/it"), (WRITE, "in/out/it")]
    {
        scene.fails(program, path, &["in"], "`in/out` leads out of the upload");
    }
    scene.fails(READ, "in/back/it", &["in"], "`in/back` leads out of the upload");
    assert_eq!(scene.0.read("far/it"), "far\n");
    scene.gives(GLOB, "in/[t]*/it", &["in"], "");
    scene.gives(READ, "in/out/it", &["in", "in/out"], "far\n");
}

#[test]
fn a_tree_from_outside_is_closed_by_itself() {
    let scene = Scene::new(
        r#"mkdir -p ../far/data; cd ../far; echo right | tee config data/it; ln -s ../config data/up; ln -s "$PWD/data/it" data/same
        cd ../project; echo wrong > config; ln -s ../far/data data; ln -s config link"#,
    );
    for given in ["data", "../far/data"] {
        scene.gives(READ, "data/same", &[".", given], "right\n");
        scene.fails(READ, "data/up", &["config", given], "leads out of `data`");
        scene.fails(TRY_READ, "data/../config", &["config", given], "leads out of `data`");
    }
    scene.fails(READ, "link", &["../far/config", "link"], "would be `config` too");
    scene.0.shell("cd project; mkdir sub; ln -s ../config sub/link");
    for path in ["sub/link", "config"] {
        scene.fails(READ, path, &["../far/config", "sub"], "`config`, which here means another");
    }
}

#[test]
fn no_relative_path_leads_out_of_the_runs_folder() {
    let scene = Scene::new("mkdir sub ../patches; echo shared > ../patches/a");
    for program in [READ, GLOB, TRY_READ, TRY_GLOB, WRITE] {
        for path in ["../patches/a", "sub/../../patches/a"] {
            scene.fails(program, path, &["../patches", "sub"], "leads out of the run's own folder");
        }
    }
    scene.fails(GLOB, "../pat*/*", &["../patches"], "leads out of the run's own folder");
    assert_eq!(scene.submit(READ, "sub/../patches/a", &["../patches", "sub"]).1, "shared\n");
}

#[test]
fn an_uploads_absolute_path_fails_unless_the_service_has_the_same_file_there() {
    let mut scene = Scene::new("mkdir same gone other; echo mine | tee same/a gone/a other/a");
    scene.gives(GLOB, "HERE/same/*", &["same"], "mine\n");
    scene.0.kill();
    scene.0.start(&["--concurrency", "0"]);
    let submit = |name| scene.offshoot("submit", TRY_READ, &format!("path=HERE/{name}/a|--upload={name}")).1;
    let ids = ["gone", "other"].map(submit);
    // As if the service were on another machine.
    scene.0.shell("cd project; mv other away; mkdir other; echo theirs > other/a; rm -r gone");
    scene.0.kill();
    scene.0.start(&[]);
    for id in ids {
        assert_contains(&scene.0.expect(id.trim(), "failed")["message"], "is the submitter's path");
    }
}

#[test]
fn a_glob_from_above_fails_only_if_it_reaches_an_uploads_absolute_path() {
    let mut scene = Scene::new("mkdir -p in/sub; echo mine | tee in/a.txt in/sub/b.txt; echo shared > in/c.csv");
    scene.0.kill();
    scene.0.start(&["--concurrency", "0"]);
    let submit = |glob| {
        let words = format!("path=HERE/{glob}|--upload=in/a.txt|--upload=in/sub");
        scene.offshoot("submit", GLOB, &words).1.trim().to_owned()
    };
    let (reaching, beside) = (["in/a.txt", "in/*.txt", "in/*/b.txt", "i*/**"].map(submit), submit("in/*.csv"));
    scene.0.shell("cd project/in; rm -r a.txt sub");
    scene.0.kill();
    scene.0.start(&[]);
    for id in reaching {
        assert_contains(&scene.0.expect(&id, "failed")["message"], "is the submitter's path");
    }
    scene.0.expect(&beside, "succeeded");
}

#[test]
fn an_upload_and_a_download_keep_the_fractions_of_times() {
    let scene = Scene::new(
        "mkdir -p in/sub; touch -d @1700000000.000000002 in/sub/new; touch -d @-0.25 in/old; touch -d @5.5 in/sub",
    );
    let program = r#"treatment main() { read_files("in/**") | write_files("out") }"#;
    let times = || scene.0.shell("cd project/out; stat -c %.9Y old sub/new; cd ..; rm -r out");
    let wanted = "-0.250000000\n1700000000.000000002\n";
    for (verb, words) in [("run", "-q"), ("submit", "--upload=in|--download=.")] {
        let (code, _, said) = scene.offshoot(verb, program, words);
        assert_eq!((code, &*times()), (0, wanted), "{verb}: {said}");
    }
}

#[test]
fn a_link_that_was_refused_works_once_it_is_given_too() {
    let scene = Scene::new(
        r#"mkdir -p conf/in sub ../far/data ../far/other; echo own > conf/in/it; echo beside > conf/it; echo far > ../far/other/it
        ln -s ../far/data data; ln -s ../../project/conf/in sub/around; ln -s "$PWD/conf/in" ../far/data/absolute
        cd ../far/data; ln -s ../../project/conf/in back; ln -s back/it file; ln -s ../other side"#,
    );
    for link in ["data/back", "data/absolute", "sub/around"] {
        let (path, above) = (format!("{link}/it"), format!("{link}/../it"));
        scene.fails(READ, &path, &["conf", "data", "sub"], &format!("`{link}` leads out of"));
        scene.gives(READ, &path, &["data", "sub", link], "own\n");
        scene.gives(READ, &above, &["conf", link], "beside\n");
    }
    scene.gives(READ, "data/file", &["data/file"], "own\n");
    scene.fails(READ, "data/../conf/it", &["conf", "data", "data/back"], "leads out of `data`");
    scene.gives(READ, "data/back/it", &["../far/data/back", "../far/data"], "own\n");
    scene.gives(READ, "data/side/it", &["../far/data/side/", "../far/data"], "far\n");
}

#[test]
fn a_download_spares_a_source_that_was_uploaded_through_a_link() {
    let scene = Scene::new("echo source | tee take2 ../take2; ln -s take2 latest; ln -s take2 ../latest");
    let program = r#"treatment main() { read("latest") | sh("tr a-z A-Z") | write("take2") }"#;
    for words in ["--upload=HERE/latest|--download=.", "--upload=../latest|--download=.."] {
        assert_eq!(scene.offshoot("submit", program, words).0, 1, "{words}");
        // It would be a namesake of the one above.
        scene.0.shell("rm -f project/latest");
    }
    assert_eq!(scene.0.shell("cat take2 project/take2"), "source\nsource\n");
}

#[test]
fn an_archives_comment_is_skipped_its_times_are_applied_and_the_rest_is_refused() {
    let service = Service::new(&[]);
    service.shell("mkdir s; echo y > s/x; touch -d @-315619200.5 s/x; echo z > shared; setfacl -m u:1001:rw shared");
    let run = |options: &str, status| -> Value {
        service.shell(&format!("tar -cf a.tar {options}"));
        let part = service.request(Method::POST, "/v1/uploads").body(fs::read(service.path("a.tar")).unwrap());
        let files = json!({ "p.flow": "treatment main() {}" });
        let submission = json!({ "program": "p.flow", "files": files, "upload": [answer(part, 200)["id"]] });
        let run = answer(service.request(Method::POST, "/v1/runs").json(&submission), 201);
        service.expect(run["id"].as_str().unwrap(), status)
    };
    let work =
        service.run_path(run("--format=pax --pax-option=comment=hi s", "succeeded")["id"].as_str().unwrap(), "work");
    assert_eq!(service.shell(&format!("cd '{}'; ls; stat -c %.1Y s/x", work.display())), "s\n-315619200.5\n");
    for (options, why) in [
        ("--format=pax --acls shared", "`SCHILY.acl.access`"),
        ("--format=pax --pax-option=mtime=5 s", "global pax header"),
        ("-g snapshot s", "its type is `D`"),
    ] {
        assert_contains(&run(options, "invalid")["message"], why);
    }
}
