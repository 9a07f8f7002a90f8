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
        "{a} {b} {c} {d} {e} {f} {g}" | bytes() | stdout()"#;
    assert_eq!(printed(body), "80 80 80 true false [7, 8] 21");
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
