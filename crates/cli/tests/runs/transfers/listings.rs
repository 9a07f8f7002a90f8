//! Trees that a store doesn't list in the order of their paths.

use crate::seaweed::{block_on, client, with_bucket};
use crate::support::*;
use futures::StreamExt;
use object_store::ObjectStoreExt;

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_large_folder_comes_after_the_names_that_continue_its_own() {
    with_bucket(|| {
        let (folder, client) = (Folder::new(), client());
        folder
            .start_body(
                r#"sh("mkdir -p empty zone/empty", keep: ["**"]).files | write_files("s3://test/late/job")"#,
                "",
            )
            .succeeds();
        // The first page of `job` ends with `frames/`.
        let few =
            ["frames.json", "frames-old/a", "frames-old.json", "frames0", "zone/a/b", "zone/a.txt"].map(String::from);
        let many = (0..8300).map(|n| format!("frames/{n}")).chain((0..998).map(|n| format!("a{n}")));
        let mut paths = Vec::from_iter(many.chain(few));
        let put = async |path: &String| _ = client.put(&format!("late/job/{path}").into(), "x".into()).await.unwrap();
        block_on(futures::stream::iter(&paths).for_each_concurrent(16, put));
        paths.extend(["empty", "zone/empty"].map(String::from));
        paths.sort();
        let listed = |glob: &str| {
            let body = format!(r#"read_files("s3://test/late/job/{glob}") | map(f => f.path) | unlines() | stdout()"#);
            folder.start_body(&body, "").succeeds().text().to_owned()
        };
        assert!(listed("**").lines().eq(&paths));
        let is_named = |path: &&String| path.starts_with("frames") && path.contains('/');
        assert!(listed("*/[0-9a]*").lines().filter(|it| it.starts_with("frames")).eq(paths.iter().filter(is_named)));
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn an_optional_glob_may_match_nothing_in_a_stored_folder_with_braces_in_its_name() {
    with_bucket(|| {
        crate::seaweed::put("show {1,2}/a.ts", b"a");
        for (name, status) in [(r"show \{1,2\}", "succeeded"), (r"film \{1,2\}", "failed")] {
            let body = format!(r#"read_files("s3://test/{name}/*.srt", optional: true) | write_files("out")"#);
            Folder::new().start_body(&body, "").ends(status);
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_glob_passes_over_a_cache_in_the_store_but_not_a_folder_that_looks_like_one() {
    with_bucket(|| {
        crate::seaweed::put("cached/own/results-1/salt", b"a");
        let body = r#"read_files("s3://test/cached/**") | map(f => f.path) | unlines() | exec(["cat"], cache: true) | stdout()"#;
        for _ in 0..2 {
            let ended = Folder::new().start_body(body, "--cache s3://test/cached/cache").succeeds();
            assert_eq!(ended.text(), "own/results-1/salt\n");
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn an_exclusion_may_have_several_slashes_after_its_bucket() {
    with_bucket(|| {
        ["slashes/a", "slashes/private/key"].iter().for_each(|key| crate::seaweed::put(key, b"a"));
        let files = r#"read_files("s3://test//slashes/**", exclude: ["s3://test//slashes/private"])"#;
        assert_eq!(printed(&format!("{files} | map(f => f.path) | unlines() | stdout()")), "a\n");
    });
}
