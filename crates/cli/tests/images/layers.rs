//! How layers stack, and what they can't do.

use crate::registry::Layer;
use crate::site::*;

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn higher_layers_replace_and_delete() {
    let paths = ["gone", "kept", "tree/a", "opaque/old", "remade/old", "late/old", "folder/old", "file"];
    let lower = paths.iter().fold(Layer::default(), |layer, path| layer.file(&format!("t/{path}"), "lower"));
    let upper = Layer::default()
        .file("t/.wh.gone", "")
        .file("./t/.wh.tree", "")
        .file("t/opaque/new", "upper")
        .file("t/opaque/.wh..wh..opq", "")
        .file("t/.wh.remade", "")
        .file("t/remade/new", "upper")
        .folder("t/late")
        .file("t/late/new", "upper")
        .file("t/.wh.late", "")
        .file("t/folder", "first")
        .file("/t/folder", "upper")
        .folder("t/file")
        .hard_link("t/file/new", "t/folder");
    for site in [ROOT, ORDINARY_USER].map(Site::new) {
        let (hidden, all) = (Layer::default().file("t/hidden", "hidden"), Layer::busybox().file(".wh..wh..opq", ""));
        let twice = Layer::default().folder("t");
        site.push(&[hidden, twice.clone(), all, lower.clone(), twice, upper.clone()]);
        assert_eq!(
            site.output(
                r#"exec(["sh", "-c", "cd /t; grep -r . * | sort | xargs"]).stdout on engine(image: image)"#,
                ""
            ),
            "file/new:upper folder:upper kept:lower late/new:upper opaque/new:upper remade/new:upper\n"
        );
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_hostile_layer_reaches_nothing_outside_its_folder() {
    let (site, layer) = (Site::new(ROOT), Layer::default);
    site.shell("mkdir outside; echo mine > outside/file");
    let look = || site.shell("stat -c '%n %a %h %y' outside outside/*; cat outside/file");
    let (before, outside, up) = (look(), site.path("outside").display().to_string(), "../../../../../outside");
    let file = format!("{outside}/file");
    for (hostile, refusal) in [
        (layer().file(&format!("{up}/file"), "theirs"), Some("can't have `..`")),
        (layer().link("way", &outside).file("way/file", "theirs"), Some("leads out of its layer")),
        (layer().link("way", up).file("way/.wh.file", ""), Some("leads out of its layer")),
        (layer().hard_link("name", &file), Some("its layer doesn't have")),
        (layer().link("way", &outside).hard_link("name", "way/file"), Some("its layer doesn't have")),
        (layer().file(".wh...", ""), Some("whiteout of no file")),
        (layer().file(&file, "theirs").link("a", &file).file("a", "theirs").link("b", &outside).folder("b"), None),
    ] {
        site.push(&[Layer::busybox(), hostile]);
        let said =
            site.start(r#"exec(["true"]) on engine(image: image)"#, "--single").ends_with(refusal.is_some().into());
        assert!(said.contains(refusal.unwrap_or_default()), "{said}");
        assert_eq!(look(), before);
    }
    assert_eq!(site.shell("find .cache/offshoot/images -name '*.part'"), "");
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_pull_removes_the_layers_that_have_long_been_unused() {
    let site = Site::new(ORDINARY_USER);
    for version in ["one", "two"] {
        site.push_version(version);
        assert_eq!(site.output(crate::pulling::VERSION, ""), version);
        assert_eq!(
            site.shell("cd .cache/offshoot/images/layers-2; touch -d '15 days ago' *.lock; cat */version"),
            version
        );
    }
    assert_eq!(site.registry.downloads(&Layer::busybox()), 1);
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn rare_forms_of_layer_give_what_they_describe() {
    let lower = ["t", "t/implied", "t/remade", "real"].into_iter().fold(Layer::busybox(), Layer::folder);
    let lower = lower.file("t/device", "").file("real/passwd", "").link("etc", "/real").file("t/late/old", "");
    let paths = ["t/implied/new", "t/.wh.remade", "t/remade/new", "t/alone/.wh.nothing", "t/late/new"];
    let upper =
        paths.iter().fold(Layer::default(), |layer, path| layer.file(path, "")).folder("t/late").device("t/device");
    let step =
        r#"exec(["sh", "-c", "cd /t; echo $(stat -c %n:%a . *) alone/* /etc/*"]).stdout on engine(image: image)"#;
    for (user, mode) in [(ROOT, 555), (ORDINARY_USER, 755)] {
        let site = Site::new(user);
        site.push(&[lower.clone(), upper.clone()]);
        assert_eq!(
            site.output(step, ""),
            format!(
                ".:{mode} alone:755 implied:{mode} late:{mode} remade:755 alone/* /etc/hosts /etc/passwd /etc/resolv.conf\n"
            )
        );
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn an_unlisted_folder_keeps_its_mode_if_it_is_emptied_but_not_if_it_is_deleted() {
    let lower = ["t/emptied", "t/emptied/inner", "t/deleted"].into_iter().fold(Layer::busybox(), Layer::folder);
    let paths = ["t/emptied/.wh..wh..opq", "t/emptied/inner/new", "t/deleted/new/file", "t/.wh.deleted"];
    let site = Site::new(ROOT);
    site.push(&[
        lower.file("t/emptied/old", ""),
        paths.iter().fold(Layer::default(), |layer, path| layer.file(path, "")),
    ]);
    let step = r#"exec(["sh", "-c", "cd /t; echo $(stat -c %n:%a * */*)"]).stdout on engine(image: image)"#;
    assert_eq!(site.output(step, ""), "deleted:755 emptied:555 deleted/new:755 emptied/inner:755\n");
}
