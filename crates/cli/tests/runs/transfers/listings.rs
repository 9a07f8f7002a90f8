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
