//! What commands can do in an image.

use crate::registry::Layer;
use crate::site::*;

/// For root and for an ordinary user, with an image that has bash.
fn for_each_user(test: impl Fn(&Site)) {
    for site in [ROOT, ORDINARY_USER].map(Site::new) {
        site.push(&[Layer::busybox(), Layer::bash(), Layer::default().file("version", "one\n")]);
        test(&site);
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_command_has_its_image_and_leaves_it_unchanged() {
    let step = r#"sh('''
        cat /version
        echo "$PWD $HOME $PATH $FROM $GIVEN $(id -u)"
        test ! -e /usr/bin/setpriv
        if touch /.offshoot/offshoot || mount -t tmpfs tmpfs /tmp; then exit 9; fi
        echo changed > /version
    ''', env: { GIVEN: "given" }).stdout on engine(image: image)"#;
    for_each_user(|site| {
        for options in ["", "--single"] {
            assert_eq!(site.output(step, options), "one\n/offshoot/work /offshoot/home /bin image given 0\n");
        }
    });
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn only_the_nearest_hand_off_counts() {
    let step = r#"{
        let inner = sh('''echo ${FROM-machine}''').stdout on engine()
        concat(inner, sh('''echo ${FROM-machine}''').stdout)
    } on engine(image: image)"#;
    for_each_user(|site| assert_eq!(["", "--single"].map(|it| site.output(step, it)), ["machine\nimage\n"; 2]));
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_named_pool_has_its_image() {
    let body = r#"let tools = pool(size: 2, slots: 2, image: image)
    range(9) | each(n => exec(["cat", "/version"]).stdout on tools) | write("out")"#;
    for_each_user(|site| {
        for options in ["", "--single"] {
            site.start(body, options).ends_with(0);
            assert_eq!(site.text("out"), "one\n".repeat(9));
        }
    });
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn steps_and_services_share_one_container() {
    let body = r#"let job = steps((
        first: '''echo installed > /bin/tool''',
        second: '''cat /bin/tool /tmp/served > result''',
    ), keep: ["result"], services: (
        server: (run: '''cp /version /tmp/served; exec sleep 1000''', ready: '''test -s /tmp/served'''),
    )).files on engine(image: image)
    job | write_files("kept")"#;
    for_each_user(|site| {
        site.start(body, "").ends_with(0);
        assert_eq!(site.text("kept/result"), "installed\none\n");
    });
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn files_go_in_and_come_out() {
    let body = r#"let made = sh('''
        cat own common piped /version > early
        echo "$PWD/early" > "$OFFSHOOT_EMIT"
        ln -s "$PWD/early" link
        exec 3> late
        { sleep 0.3; echo whole >&3; } &
    ''', files: "a" | bytes() | file("own"), shared: "b" | bytes() | file("common"), pipes: (piped: "c" | bytes()),
        emit: ["early"], emit_when: "named", keep: ["link", "late"]).files on engine(image: image)
    made | write_files("kept")"#;
    for_each_user(|site| {
        site.start(body, "--grace 5m").ends_with(0);
        assert_eq!(site.shell("cd kept; cat early late; readlink link"), "abcone\nwhole\nearly\n");
    });
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn nothing_is_collected_through_a_link_to_the_machine() {
    for_each_user(|site| {
        site.shell("mkdir private; echo hidden > private/file");
        let private = site.path("private").display().to_string();
        let swap = format!("cd ..; mv work old; ln -s \"{private}\" work");
        for (script, options, words) in [
            (format!("ln -s \"{private}\" out"), r#"keep: ["out/file"]"#, "left no file"),
            (swap.clone(), r#"keep: ["file"]"#, "busy"),
            (format!("{swap}; echo file > $OFFSHOOT_EMIT"), r#"emit: ["file"], emit_when: "named""#, "busy"),
        ] {
            let body = format!("(sh('''{script}''', {options}).files on engine(image: image)) | write_files(\"kept\")");
            site.assert_fails(&body, "", words);
            assert_eq!(site.shell("grep -rs hidden kept || :"), "");
        }
    });
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn no_link_leads_the_engine_to_the_machines_files() {
    for_each_user(|site| {
        site.shell("mkdir -p private/sub; cd private; mkfifo piped; echo 42 | tee file > sub/file");
        site.shell("printf '#!/bin/sh\\r\\n' > private/script; chmod -R a+rwX private");
        let look = || site.shell("find private -printf '%p %m %s %T@\\n' | sort");
        let (before, private) = (look(), site.path("private").display().to_string());
        let run = |command: &str| {
            let command = command.replace("LINK ", &format!("ln -s \"{private}\"/"));
            site.output(&format!("{command} on engine(image: image)"), "")
        };
        // Between two steps, the engine removes the first one's pipes.
        let steps = r#"steps((one: '''cd ..; if mv work old; then LINK . work; fi''', two: '''echo two'''),
            pipes: (piped: "c" | bytes())).stdout"#;
        assert_eq!(run(steps), "two\n");
        let cached = r#"sh('''cat a/file b/sub/file c/link/file ~/sub/file 2>&- || :
            rm -rf a b c; mkdir c; LINK . a; LINK . b; LINK . c/link; if rmdir ~; then LINK . ~; fi
        ''', cache_folders: ["a", "b/sub", "c", "~/sub"]).stdout"#;
        assert_eq!([run(cached), run(cached)], ["", ""]);
        let fails =
            |command: String, words| site.assert_fails(&format!("{command} on engine(image: image)"), "", words);
        fails(format!("sh('''cat <(:); ln -sf \"{private}/file\" \"$_sh_note\"''')"), "status 1");
        let steps = format!("steps((one: '''ln -s \"{private}/script\" run''', two: [\"./run\"]))");
        fails(steps, "no such file");
        assert_eq!(look(), before);
    });
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_script_reaches_the_pipelines_in_text_that_it_evaluates() {
    let step = r#"sh('''text="yes | head -1"; eval "$text"; echo after''').stdout on engine(image: image)"#;
    for_each_user(|site| assert_eq!(site.output(step, ""), "y\nafter\n"));
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_worker_keeps_its_container() {
    let step = r#"range(3) | each(n => items([n]) | to_json() | sh('''
        while read -r line; do
            echo >> /tmp/seen
            [[ $line =~ [0-9]+ ]]
            echo "{\"id\": $BASH_REMATCH, \"result\": $(wc -l < /tmp/seen)}"
        done
    ''', worker: true) on pool(size: 1, image: image), width: 1)"#;
    for_each_user(|site| assert_eq!(site.output(step, "").replace('\n', ""), "123"));
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn cache_folders_last_as_long_as_the_image_is_the_same() {
    let step = r#"exec(["sh", "-c", "mkdir -p built; echo -n x >> built/runs; cat built/runs"], cache_folders: ["built"]).stdout
        on engine(image: image)"#;
    for_each_user(|site| {
        assert_eq!([(); 2].map(|()| site.output(step, "--scratch scratch")), ["x", "xx"]);
        site.push_version("two");
        assert_eq!(site.output(step, "--scratch scratch"), "x");
    });
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn what_an_image_lacks_is_named() {
    let site = Site::new(ROOT);
    site.push_version("one");
    site.assert_fails(
        "sh('''true''') on engine(image: image)",
        "",
        "`bash`, which `sh` needs, could not be started: it, or",
    );
    for options in ["", "--single"] {
        site.assert_fails(r#"exec(["true"]) on engine(image: image, gpus: 1)"#, options, "no GPU driver");
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn an_image_may_be_optional() {
    let site = Site::new(ROOT);
    site.push_version("one");
    let step = r#"items([some(image), none]) | each(it => {
        let tools = pool(size: 1, image: it)
        let on_engine = exec(["sh", "-c", "echo -n $FROM,"]).stdout on engine(image: it)
        let on_pool = exec(["sh", "-c", "echo -n $FROM,"]).stdout on tools
        concat(on_engine, on_pool)
    })"#;
    assert_eq!(["", "--single"].map(|it| site.output(step, it)), ["image,image,,,"; 2]);
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn the_file_in_an_images_bash_env_knows_its_name() {
    let site = Site::new(ROOT);
    let files = Layer::default().file("opt/start", "TOOLS=${BASH_SOURCE[0]%/*}").file("library", "echo sourced");
    site.push(&[Layer::busybox(), Layer::bash(), files]);
    let step = "sh('''echo $TOOLS; source /library''').stdout on engine(image: image)";
    assert_eq!(site.output(step, ""), "/opt\nsourced\n");
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_shell_has_the_image_that_the_step_failed_in() {
    let body = r#"sh('''echo 'cat /version; echo "$PWD $HOME $FROM $GIVEN"' > look; exit 1''', env: { GIVEN: "given" })
        on engine(image: image)"#;
    for_each_user(|site| {
        site.start(body, "--state state").ends_with(1);
        site.push_version("two");
        let said = site.offshoot("shell state -- sh look").ends_with(0);
        assert!(said.contains("one\n/offshoot/work /offshoot/home image given\n"), "{said}");
    });
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_workers_item_gives_its_files() {
    let body = r#"let made = "1" | bytes() | sh('''
        read -r line; [[ $line =~ \"id\":\ *([0-9]+) ]]; cd ../item-*; mkdir -p o/in; echo a > o/in/a; ln -s in o/link; chmod 710 o/in
        echo "{\"id\": ${BASH_REMATCH[1]}, \"result\": 1}"; read -r line
    ''', worker: true, keep: ["o"]) on engine(image: image)
    made.files | write_files("kept")"#;
    for_each_user(|site| {
        site.start(body, "").ends_with(0);
        assert_eq!(site.shell("cd kept/o; cat in/a; readlink link; stat -c %a in"), "a\nin\n710\n");
    });
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_kept_tree_is_unharmed_by_a_command_in_an_image() {
    for_each_user(|site| {
        site.shell("mkdir -p app/in; for n in $(seq 300); do echo $n > app/in/$n; done; chmod -R a+rX app");
        for (option, harm) in [("files", "echo 0 > in/7; rm in/8; mv in moved"), ("shared", "rm -f in/8")] {
            let step = format!(
                r#"sh("cat in/7 in/8; {harm}", {option}: read_files("app/**")).stdout on engine(image: image)"#
            );
            assert_eq!([(); 2].map(|()| site.output(&step, "--scratch host")), ["7\n8\n"; 2]);
        }
    });
}
