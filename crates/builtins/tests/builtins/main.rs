//! Runs the built-ins through the same trait as an engine does.

mod archives;
mod damage;
mod formats;
#[cfg(target_os = "linux")]
mod gnu_tar;
mod harness;
mod keyed;
mod mangled;
mod properties;
mod streams;
mod typed;
mod values;
