//! Data that goes past an engine by reference.

use crate::support::*;

#[test]
fn the_data_of_a_sparse_file_has_its_holes_in_place() {
    let body = r#"
        let build = sh('''
            for n in 0 1 2 3 4 5 6 7; do
                head -c 65536 /dev/urandom | dd of=disk bs=1M seek=$n conv=notrunc iflag=fullblock status=none
            done
            sha256sum < disk
        ''', keep: ["disk"]) on engine()
        build.stdout | write("made")
        build.files | each(f => f.data | exec(["sha256sum"]) on engine()) | write("read")"#;
    // References must come several at a time, which most runs bring about.
    for _ in 0..5 {
        let folder = Folder::new();
        folder.start_body(body, "").succeeds();
        assert_eq!(folder.text("read"), folder.text("made"));
    }
}
