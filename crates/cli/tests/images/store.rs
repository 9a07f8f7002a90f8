//! Stores that something else has changed.

use crate::registry::Layer;
use crate::site::*;

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_layer_that_has_changed_in_the_store_is_pulled_again() {
    let step = r#"exec(["sh", "-c", "cd /a/b; cat *; stat -c ' %n %a' *"]).stdout on engine(image: image)"#;
    for site in [ROOT, ORDINARY_USER].map(Site::new) {
        site.push(&[Layer::busybox(), Layer::default().file("a/b/c", "one")]);
        for damage in ["rm c", "printf two > c", "chmod 444 c", "mv c d", "touch e", ":"] {
            assert_eq!(site.output(step, ""), "one c 555\n", "before `{damage}`");
            site.shell(&format!("cd .cache/offshoot/images/layers-2/*/a/b; {damage}"));
        }
        assert_eq!(site.registry.downloads(&Layer::busybox()), 1);
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_command_whose_store_is_deleted_runs_again() {
    // While the witness lives, an attempt waits to be let on.
    let look = "if [ -e /proc/$WITNESS ]; then : > began; while [ ! -e open ]; do :; done; fi; \
        has=0; [ ! -e /version ] || has=1";
    let worker = format!(r#"read -r line; {look}; echo "${{line%%,*}}, \"result\": $has}}"; read -r line"#);
    for (script, options) in
        [(format!("{look}; echo $has"), "cache: true"), (worker, r#"stdin: bytes("0"), worker: true"#)]
    {
        let site = Site::new(ORDINARY_USER);
        site.push_version("one");
        let witness = Server::start(std::process::Command::new("sh").args(["-c", "echo $$; exec sleep 3600"]));
        let pid = wait_for(|| witness.log().strip_suffix('\n').map(str::to_owned));
        let call = format!(r#"exec(["sh", "-c", '''{script}'''], env: {{ WITNESS: "{pid}" }}, {options})"#);
        let run = site.start(&format!(r#"{call}.stdout on engine(image: image) | write("out")"#), "--scratch scratch");
        wait_for(|| {
            assert_eq!(run.log(), "");
            site.shell("find scratch -name began 2>/dev/null || :").find("began")
        });
        drop(witness);
        site.shell(
            r"rm -r .cache/offshoot/images; PATH=/usr/bin:/bin find scratch -name began -execdir touch open \; -quit",
        );
        run.ends_with(0);
        assert_eq!(site.text("out").trim(), "1", "{options}");
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_command_runs_again_if_a_file_has_gone_from_a_layer_that_its_engine_holds() {
    let site = Site::new(ORDINARY_USER);
    site.push(&[Layer::busybox(), Layer::default().file("a/b", "one").file("a/c", "two")]);
    let body = format!(
        r#"let first = exec(["sh", "-c", ":"]) on engine(image: image)
        let damage = sh('''rm "$LAYERS"/*/a/c''', env: {{ LAYERS: {:?} }}, after: [first])
        exec(["sh", "-c", "cat /a/*"], after: [damage]).stdout on engine(image: image) | write("out")"#,
        site.path(".cache/offshoot/images/layers-2")
    );
    site.start(&body, "--single").ends_with(0);
    assert_eq!(site.text("out"), "onetwo");
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_removal_that_stands_still_does_not_keep_a_run_from_that_layer() {
    let site = Site::new(ORDINARY_USER);
    site.push_version("one");
    assert_eq!(site.output(crate::pulling::VERSION, ""), "one");
    let layer = site.path(site.shell("dirname .cache/offshoot/images/layers-2/*/version").trim());
    let locks = ["lock", "pull"].map(|kind| std::fs::File::open(layer.with_extension(kind)).unwrap());
    locks.iter().for_each(|file| file.lock().unwrap());
    std::fs::remove_file(layer.with_extension("seal")).unwrap();
    assert_eq!(site.output(crate::pulling::VERSION, ""), "one");
}
