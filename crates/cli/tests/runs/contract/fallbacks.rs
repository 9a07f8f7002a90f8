//! The right side of `??`, `||` and `&&` fails only where it is needed.

use crate::support::*;

#[test]
fn a_right_side_that_is_not_needed_does_not_fail() {
    let body = r#"
        let ports = ["http": 80]
        let late = range(3) | count()
        let a = ports["http"] ?? fail("no port")
        let b = ports["http"] ?? to_int("x")
        let c = ports["http"] ?? ports["{1 / 0}"] ?? 0
        let d = late == 3 || fail("not three")
        let e = late == 4 && (late == 5 || fail("neither"))
        let f = items(["7", "8"]) | map(text => parse_int(text) ?? to_int("x{text}")) | collect()
        let g = ports["ftp"] ?? ports["{late - 1}"] ?? late * 7
        let h = ports["http"] ?? { let share = 1 / (late - 3); share }
        let i = late == 3 || { let share = 1 / (late - 3); share > 0 }
        "{a} {b} {c} {d} {e} {f} {g} {h} {i}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "80 80 80 true false [7, 8] 21 80 true");
}

#[test]
fn a_long_chain_of_fallbacks_stays_small() {
    let links: String = (0..30).map(|at| format!("parse_int(words[{}]) ?? ", at / 29)).collect();
    assert_eq!(printed(&format!(r#"let words = split("a,7", ","); "{{{links}0}}" | bytes() | stdout()"#)), "7");
}

#[test]
fn one_that_is_needed_does() {
    let body = r#"
        let a = try { ["http": 80]["ftp"] ?? fail("no port") }
        let b = try { 1 > 2 || fail("not greater") }
        let c = try { 1 < 2 && fail("less") }
        "{a.failures[0].message}, {b.failures[0].message}, {c.failures[0].message}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "no port, not greater, less");
}

#[test]
fn a_command_or_treatment_on_the_right_starts_only_if_it_is_needed() {
    let program = r#"
        treatment ran(name: String) -> Bool { exec(["tally", name], once: true, check: false) on engine().status == 0 }
        treatment is_even(n: Int) -> Bool { n == 0 || !is_even(n - 1) }
        treatment main() {
            let red = sh('''exit 1''', check: false).status == 0
            let found = if red { none } else { some(false) }
            let skipped = [red && ran("no"), !red || ran("no"), found ?? ran("no"), true && red && ran("no")]
            let needed = [!red && ran("yes"), red || ran("yes"), at([], 0) ?? ran("yes")]
            "{skipped} {needed} {is_even(6)}" | bytes() | stdout()
        }"#;
    // Checked, each needs a name for the others' `beside`.
    let checked = r#"
        treatment ran(name: String) -> Bool { exec(["tally", name], once: true) on engine().status == 0 }
        treatment is_even(n: Int) -> Bool { n == 0 || !is_even(n - 1) }
        treatment main() {
            let red = sh('''exit 1''', check: false).status == 0
            let found = if red { none } else { some(false) }
            let a = red && ran("no")
            let b = !red || ran("no", beside: [a])
            let c = found ?? ran("no", beside: [a, b])
            let d = true && red && ran("no", beside: [a, b, c])
            let e = !red && ran("yes", beside: [a, b, c, d])
            let f = red || ran("yes", beside: [a, b, c, d, e])
            let g = at([], 0) ?? ran("yes", beside: [a, b, c, d, e, f])
            "{[a, b, c, d]} {[e, f, g]} {is_even(6)}" | bytes() | stdout()
        }"#;
    for program in [program, checked] {
        let folder = Folder::new();
        assert_eq!(folder.run(program, "").text(), "[false, true, false, false] [true, true, true] true");
        assert_eq!((folder.tally("no"), folder.tally("yes")), (0, 3));
    }
}
