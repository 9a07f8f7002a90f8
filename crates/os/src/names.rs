//! Between a program's strings, which hold any bytes, and the system's names.

use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

/// The environment variables in which programs look for the user's folder.
pub const HOME_VARIABLES: &[&str] = if cfg!(windows) { &["HOME", "USERPROFILE"] } else { &["HOME"] };
/// The environment variables in which programs look for a place for temporary files.
pub const TEMPORARY_VARIABLES: &[&str] = if cfg!(windows) { &["TMPDIR", "TEMP", "TMP"] } else { &["TMPDIR"] };

/// Exact on Unix. Windows names are Unicode, so there bytes that aren't UTF-8 become U+FFFD.
pub fn os_string_from_bytes(bytes: &[u8]) -> OsString {
    #[cfg(unix)]
    return std::os::unix::ffi::OsStringExt::from_vec(bytes.to_vec());
    #[cfg(windows)]
    return String::from_utf8_lossy(bytes).into_owned().into();
}

pub fn path_from_bytes(bytes: &[u8]) -> PathBuf {
    os_string_from_bytes(bytes).into()
}

pub fn os_str_bytes(name: &OsStr) -> &[u8] {
    name.as_encoded_bytes()
}

pub fn path_bytes(path: &Path) -> &[u8] {
    os_str_bytes(path.as_os_str())
}

/// The environment variables that set the time zone and the locale, with their values.
pub type Locale = std::collections::BTreeMap<String, String>;

/// This process's.
pub fn own_locale() -> Locale {
    let all = std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    all.filter(|(name, _)| is_in_locale(name)).collect()
}

/// Whether a [`Locale`] may have this variable.
pub fn is_in_locale(variable: &str) -> bool {
    variable.starts_with("LC_") || ["TZ", "LANG", "LANGUAGE"].contains(&variable)
}

/// Terminals and `ssh` pass other things in names that start with `LC_`, which differ from one login to the next.
pub fn is_of_locale(variable: &str) -> bool {
    const CATEGORIES: &str =
        "ALL ADDRESS COLLATE CTYPE IDENTIFICATION MEASUREMENT MESSAGES MONETARY NAME NUMERIC PAPER TELEPHONE TIME";
    variable.strip_prefix("LC_").is_none_or(|category| CATEGORIES.split(' ').any(|it| it == category))
}
