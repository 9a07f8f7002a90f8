//! Gathers the functions that every engine calls in one part of the binary.
//!
//! Linux maps at least 64 KiB of a program for each page that is touched, so scattered functions make half of the binary
//! resident. A name that is missing from the list, or no longer exists, costs only memory.

use std::env;
use std::path::Path;

/// The starts of their symbols, as `layout/trace.py` found them.
const FUNCTIONS: &str = include_str!("layout/engine-functions.txt");

/// These change often, and an engine uses most of each.
const WHOLE_CRATES: [&str; 4] = ["offshoot_core", "offshoot_engine", "offshoot_link", "offshoot_os"];

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let is = |setting: &str, value: &str| env::var(setting).is_ok_and(|found| found == value);
    if !is("PROFILE", "release") || !is("TARGET", "x86_64-unknown-linux-gnu") {
        return;
    }
    let listed = FUNCTIONS.lines().map(|name| format!(".text.{name}* .text.unlikely.{name}*\n"));
    let sections: String = listed.chain(WHOLE_CRATES.map(|name| format!(".text.*{name}*\n"))).collect();
    let script = Path::new(&env::var("OUT_DIR").expect("cargo sets it")).join("layout.ld");
    let text = format!("SECTIONS {{ .text.engine : {{ *(\n{sections}) }} }} INSERT BEFORE .text;\n");
    std::fs::write(&script, text).expect("cargo's folder can be written");
    println!("cargo::rustc-link-arg-bins=-T{}", script.display());
}
