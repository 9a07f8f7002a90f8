//! The examples of a build graph and of a named pool.

use super::{example, shell};
use crate::support::Folder;

#[test]
#[ignore = "compiles a project"]
fn only_the_packages_that_rest_on_a_change_are_built_again() {
    let folder = Folder::new();
    let package = |name: &str, needs: &str, code: &str, recipe: &str| {
        folder.write(&format!("repository/{name}/needs"), needs);
        folder.write(&format!("repository/{name}/code.c"), code);
        let makefile =
            format!("all:\n\ttally {name}; mkdir -p ../dist/{name}; cc {recipe} code.c -o ../dist/{name}/{name}.o\n");
        folder.write(&format!("repository/{name}/Makefile"), makefile);
    };
    package("base", "", "int base(void) { return 20; }", "-c");
    package("twice", "base\n", "int base(void); int twice(void) { return 2 * base(); }", "-c");
    package("more", "", "int more(void) { return 2; }", "-c");
    let main = "#include <stdio.h>\nint twice(void), more(void); int main(void) { printf(\"%d\", twice() + more()); }";
    package("app", "twice base\nmore\n", main, "../dist/*/*.o");
    let build = || {
        folder.run(&example("packages"), "source=repository out=out");
        (shell(&folder, "out/dist/app/app.o"), ["app", "base", "more", "twice"].map(|name| folder.tally(name)))
    };
    assert_eq!(build(), ("42".into(), [1, 1, 1, 1]));
    package("more", "", "int more(void) { return 3; }", "-c");
    assert_eq!(build(), ("43".into(), [2, 1, 2, 1]));
}

#[test]
#[ignore = "needs ffmpeg"]
fn clips_are_encoded_until_they_are_good_enough_on_two_engines() {
    let folder = Folder::new();
    let make = "ffmpeg -nostdin -v error -f lavfi -i $source=size=160x120:rate=10 -t 1 -pix_fmt yuv420p -crf 0 clips/$source.mp4";
    shell(&folder, &format!("mkdir clips; for source in testsrc mandelbrot smptebars; do {make}; done"));
    let ended = folder.run(&example("quality"), "source=clips out=out");

    assert_eq!(folder.files("out"), folder.files("clips"));
    assert!(ended.events.distinct_engines() <= 2 && ended.events.of("command_started").len() > 6);
    for clip in folder.files("out") {
        let said = shell(&folder, &format!("ffmpeg -nostdin -i out/{clip} -i clips/{clip} -lavfi ssim -f null - 2>&1"));
        let likeness: f64 = said.split(" All:").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
        assert!(likeness >= 0.98, "{clip}: {likeness}");
    }
}
