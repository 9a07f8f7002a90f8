//! `offshoot new`: a program to start from.

use crate::error::{Error, Result};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

const TEMPLATE: &str = include_str!("new.flow");

/// Write a small program to start from
#[derive(clap::Args)]
#[command(after_help = "Example:\n  offshoot new pipeline && offshoot run pipeline.flow")]
pub struct Args {
    /// The file to make. `.flow` is added if it is missing
    #[arg(default_value = "main.flow")]
    program: PathBuf,
}

pub fn run(Args { mut program }: Args) -> Result {
    if program.extension().is_none_or(|extension| extension != "flow") {
        program.as_mut_os_string().push(".flow");
    }
    let write = || {
        program.parent().map_or(Ok(()), fs::create_dir_all)?;
        File::create_new(&program)?.write_all(TEMPLATE.as_bytes())
    };
    write().map_err(|error: io::Error| Error::invalid(format!("cannot make {}: {error}", program.display())))?;
    say!("wrote {}. Run it with: offshoot run {}", program.display(), crate::shell_word(&program));
    Ok(())
}
