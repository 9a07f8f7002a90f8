//! `examples/build.flow`, with its builds and tests in an image.

use crate::registry::Layer;
use crate::site::*;

/// A real toolchain would be a layer of a gigabyte.
const CARGO: &str = "#!/bin/sh\nmkdir -p target/release; cat source /version | tee target/release/shop > tests.tar.zst";

#[test]
#[ignore = "needs root, git, docker-registry and a static busybox"]
fn the_build_example_uses_the_tools_of_its_image() {
    let site = Site::new(ROOT);
    let tools = Layer::default().file("bin/cargo", CARGO).file("bin/cargo-nextest", "#!/bin/sh\ncat tests.tar.zst >&2");
    site.push(&[Layer::busybox(), tools.file("version", "one\n")]);
    site.shell(
        "git init -q shop; cd shop; printf a > source; git add .; git -c user.name=a -c user.email=a@b commit -qm a",
    );
    std::fs::copy("../../examples/build.flow", site.path("build.flow")).unwrap();
    let words =
        format!("repository=$HERE/shop program=shop home=/ out=out shards=2 image={}/tools:1", site.registry.address);
    site.offshoot(&format!("run -q build.flow {words}")).ends_with(0);
    assert_eq!(site.shell("cd out; tar -xzOf shop.tar.gz; cat logs/*"), "aone\n".repeat(3));
}
