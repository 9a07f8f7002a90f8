//! A link that a container makes leads `emit` to none of the machine's files.

use crate::site::*;

fn emitting(script: &str, options: &str) -> String {
    let call = format!(r#"exec(["sh", "-ec", '''{script}'''], emit: ["out/*"], emit_when: "named"{options})"#);
    format!(r#"({call}.files on engine(image: image)) | write_files("kept")"#)
}

#[test]
#[ignore = "needs root, docker-registry, strace and a static busybox"]
fn a_folder_that_becomes_a_link_after_its_check_is_not_followed() {
    let site = Site::new(ROOT);
    site.push_version("one");
    site.shell("mkdir private; echo hidden > private/file; mv offshoot traced");
    let strace = "strace -fqq -o trace -e trace=linkat -e inject=linkat:delay_enter=3s";
    site.shell(&format!(r#"printf '#!/bin/sh\nexec {strace} ./traced "$@"' > offshoot; chmod +x offshoot; : > trace"#));
    let script = "mkdir out; echo own > out/file; echo out/file > $OFFSHOOT_EMIT; until [ -e end ]; do sleep 0.1; done";
    let run = site.start(&emitting(script, ""), "--single --scratch scratch");
    wait_for(|| {
        assert_eq!(run.log(), "");
        site.text("trace").find("linkat(")
    });
    site.shell(
        r#"site=$PWD; cd "$(find scratch -path '*/work/out')/.."; mv out old; ln -s "$site/private" out; : > end"#,
    );
    run.ends_with(0);
    assert_eq!(site.text("kept/out/file"), "own\n");
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn declared_files_are_set_aside_where_no_link_can_be_put() {
    for (user, options) in [(ROOT, ""), (ORDINARY_USER, ""), (ROOT, ", same_path: true")] {
        let site = Site::new(user);
        site.push_version("one");
        site.shell("mkdir -p private/1; echo hidden > private/1/file; chmod -R a+w private");
        let link = format!(r#"ln -s "{}" ../emitted"#, site.path("private").display());
        let script = format!("{link}; mkdir out; echo own > out/file; echo out/file > $OFFSHOOT_EMIT");
        site.start(&emitting(&script, options), "").ends_with(0);
        assert_eq!(site.shell("grep -r . kept private"), "kept/out/file:own\nprivate/1/file:hidden\n");
    }
}
