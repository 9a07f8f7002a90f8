//! Files can be sorted, grouped, joined, numbered and batched, and each keeps its own body.

use crate::support::*;

/// `1` to `12`, each holding its own name that many times. Their sizes aren't known ahead.
const FRAMES: &str = r#"let frames = range(12) | each(n => bytes(repeat("{n + 1}", n + 1)) | file("{n + 1}") on engine())
    let odd = frames | filter(f => to_int(f.path) % 2 == 1)
"#;

fn with_frames(rest: &str) -> String {
    printed(&format!("{FRAMES}{rest} | stdout()"))
}

#[test]
fn files_are_sorted_and_measured() {
    let sorted = with_frames(
        r#"frames | sort_by(f => -f.size) | take(3) | each(f => "{f.path}:{f.data | text()}") | unlines()"#,
    );
    assert_eq!(sorted, format!("12:{}\n11:{}\n10:{}\n", "12".repeat(12), "11".repeat(11), "10".repeat(10)));
    assert_eq!(with_frames(r#"odd | filter(f => f.size > 7) | map(f => "{f.size}") | unlines()"#), "9\n22\n");
    assert_eq!(with_frames(r#""{odd | fold(0, (sum, f) => sum + f.size)}" | bytes()"#), "47");
    assert_eq!(with_frames(r#"odd | take(2) | each(f => if f.mode > 0 { bytes("{f.size}") } else { f.data })"#), "13");
}

#[test]
fn batches_and_groups_are_given_to_commands_and_taken_apart_again() {
    let listing = r#"odd | batches(4) | enumerate() | each(batch => {
        sh("echo $N *; cat *; echo", files: batch.item, env: { N: "{batch.index}/{len(batch.item)}" }) on pool(size: 2)
    }, width: 2)"#;
    assert_eq!(
        with_frames(listing),
        format!("0/4 1 3 5 7\n1333555557777777\n1/2 11 9\n{}999999999\n", "11".repeat(11))
    );
    let groups = r#"frames | take(5) | group_by(f => to_int(f.path) % 2) | filter(group => len(group.items) > 2)"#;
    assert_eq!(with_frames(&format!("{groups} | each(group => group.items[1].data)")), "333");
    assert_eq!(with_frames(&format!("{groups} | each(group => items(group.items) | each(f => f.data))")), "133355555");
    assert_eq!(
        with_frames("odd | batches(2) | skip(1) | sort_by(b => b[0].path) | flatten() | take(2) | each(f => f.data)"),
        "555557777777"
    );
    assert_eq!(printed("range(5) | batches(2) | to_json() | stdout()"), "[0,1]\n[2,3]\n[4]\n");
}

#[test]
fn files_are_joined_with_values_and_with_files() {
    let named = r#"join_by(odd, items([3, 4, 1, 3]), f => f.size, n => n) | each(p => concat(p.left.data, bytes("={p.right} ")))"#;
    assert_eq!(with_frames(named), "1=1 333=3 333=3 ");
    let both = r#"outer_join_by(frames | take(3), odd | skip(1) | take(2) | under("x"), f => f.path, f => file_name(f.path))
        | each(p => concat(p.left | each(f => f.data), bytes("|"), if is_some(p.right) { unwrap(p.right).data } else { bytes("") }, bytes("\n")))"#;
    assert_eq!(with_frames(both), "1|\n22|\n333|333\n|55555\n");
    assert_eq!(with_frames("zip(odd | take(2), frames) | each(p => concat(p.right.data, p.left.data))"), "1122333");
    let values =
        "outer_join_by(items([2, 1]), items([3, 2, 3]), n => n, n => n) | map(p => [p.left ?? 0, p.right ?? 0])";
    assert_eq!(printed(&format!("{values} | to_json() | stdout()")), "[1,0]\n[2,2]\n[0,3]\n[0,3]\n");
}

#[test]
fn inside_takes_a_folder_off_and_leaves_the_rest_out() {
    let folder = Folder::new();
    ["in/dist/a", "in/dist/deep/b", "in/distant/c", "in/d"].into_iter().for_each(|name| folder.write(name, name));
    std::fs::hard_link(folder.path("in/d"), folder.path("in/dist/e")).unwrap();
    folder.start_body(r#"read_files("in/**") | inside("./dist/") on engine() | write_files("out")"#, "").succeeds();
    assert_eq!(folder.files("out"), ["a", "deep/b", "e"]);
    assert_eq!([folder.text("out/deep/b"), folder.text("out/e")], ["in/dist/deep/b", "in/d"]);
}

#[test]
fn hard_links_from_an_archive_can_be_sorted_grouped_and_joined() {
    const FILES: &str = r#"sh('''echo hi >z; ln z a; ln z m; echo other >o; truncate -s 1M s; echo end >>s; ln s b
        tar -cS z a m o s b''') | untar()"#;
    let steps = [
        "sort_by(f => f.size)",
        "sort_by(f => f.path)",
        r#"sort_by(f => f.path) | filter(f => f.path != "z")"#,
        "group_by(f => f.path) | each(group => group.items)",
        r#"join_by(items(["a", "b", "m"]), f => f.path, name => name) | each(pair => pair.left)"#,
    ];
    for step in steps {
        let folder = Folder::new();
        let body = format!(
            r#"let files = {FILES} | {step}
            files | write_files("out")
            sh("cat a m b", files: files) | write("laid")
            files | tar() | sh("tar -x; cat a m b") | write("packed")"#
        );
        folder.start_body(&body, "").succeeds();
        let expected = [b"hi\nhi\n", &vec![0; 1 << 20][..], b"end\n"].concat();
        assert_same(&["out/a", "out/m", "out/b"].map(|name| folder.read(name)).concat(), &expected);
        assert_same(&folder.read("laid"), &expected);
        assert_same(&folder.read("packed"), &expected);
    }
    let body =
        r#"sh("echo hi >a; ln a b; tar -c a b") | untar() | sort_by(f => f.path) | tar() | sh("tar -x; stat -c %h b")"#;
    assert_eq!(printed(&format!("{body} | stdout()")), "2\n");
}

#[test]
fn more_files_than_fit_in_memory_are_sorted() {
    let folder = Folder::new();
    let data = folder.input("in", 96 << 20);
    let body = r#"read("in") | chunks(1MiB) | sort_by(f => -to_int(f.path)) | batches(40) | flatten() | each(f => f.data) | write("out")"#;
    folder.start_body(body, "--memory 64MiB").succeeds().assert_kept_to(64);
    assert_same(&folder.read("out"), &data.chunks(1 << 20).rev().collect::<Vec<_>>().concat());
}

#[test]
fn the_size_of_a_local_file_counts_its_holes() {
    let folder = Folder::new();
    (1..=20).for_each(|number| folder.write(&format!("in/{number}"), number.to_string()));
    std::fs::File::create(folder.path("in/0")).unwrap().set_len(1 << 40).unwrap();
    let body = r#"read_files("in/*") | sort_by(f => [f.size, to_int(f.path)]) | batches(10) | take(1) | each(b => items(b) | each(f => f.data)) | stdout()"#;
    assert_eq!(folder.start_body(body, "").succeeds().text(), "12345678910");
}

#[test]
fn a_lambda_calls_treatments_over_values() {
    let program = r#"
        treatment twice<T>(one: T) -> List<T> { [one, one] }
        treatment number(frame: File, plus: Int = 1) -> Block<Int> { let n = to_int(frame.path) + frame.size; n + plus }
        treatment main() {
            let n = range(3) | count()
            let frames = bytes("abc") | chunks(2)
            frames | map(f => twice(number(f)) + (f | number(n) | twice())) | to_json() | stdout()
        }"#;
    assert_eq!(Folder::new().run(program, "").text(), "[3,3,5,5]\n[3,3,5,5]\n");
}

#[test]
fn failures_say_what_the_program_did_with_its_files() {
    let failure = |body: &str, part: &str| {
        with_frames(&format!("let tried = try {{ {body} }}\n tried.failures[0].{part} | bytes()"))
    };
    assert_eq!(failure("frames | take(1) | batches(2) | each(b => b[5].data)", "name"), "tried/each[0]/files");
    let link_alone =
        r#"sh("true", files: sh("echo hi > a; ln a b; tar c a b") | untar() | filter(f => f.path == "b"))"#;
    assert!(failure(link_alone, "message").contains("`a`, which isn't among the files before it"));
}
