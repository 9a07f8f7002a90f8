//! Where a test finds things. Nothing is fixed at compile time, because `examples/build.flow` builds the tests on one
//! engine and runs them on others. Tests start in their package's folder.
#![allow(dead_code, reason = "each test binary uses its own share")]

use std::path::PathBuf;

/// Such as `target/debug`.
pub fn built() -> PathBuf {
    std::env::current_exe().unwrap().ancestors().nth(2).unwrap().into()
}

pub fn binary() -> String {
    built().join(format!("offshoot{}", std::env::consts::EXE_SUFFIX)).to_str().unwrap().into()
}

/// For large files, since the system's temporary folder may be in memory.
pub fn disk() -> PathBuf {
    let folder = built().with_file_name("tmp");
    std::fs::create_dir_all(&folder).unwrap();
    folder
}
