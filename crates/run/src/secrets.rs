//! Reads the secrets that `main`'s arguments point to.

use crate::error::{Error, Result};
use offshoot_core::Secrets;
use offshoot_graph::{Program, Type, Value};
use std::io::Read;
use std::path::Path;

/// Linux takes no environment variable of 128 KiB.
const BYTES_MAX: usize = 64 << 10;
/// Masking anything shorter would garble the log, and so give the secret away.
const BYTES_MIN: usize = 4;

/// Relative paths start from `base`.
pub fn read(program: &Program, arguments: &[Value], base: &Path) -> Result<Secrets> {
    let secrets = program.parameters.iter().zip(arguments).filter(|(parameter, _)| parameter.ty == Type::Secret);
    let read = secrets.map(|(parameter, place)| match read_one(&place.to_text(), base) {
        Ok(secret) => Ok((place.as_bytes().clone(), secret.into())),
        Err(why) => Err(Error::invalid(format!("the secret `{}`: {why}", parameter.name))),
    });
    read.collect()
}

fn read_one(place: &str, base: &Path) -> std::result::Result<Vec<u8>, String> {
    let mut secret = Vec::new();
    match place.split_once(':').unwrap_or_default() {
        ("file", path) => {
            let read = std::fs::File::open(base.join(path))
                .and_then(|file| file.take(BYTES_MAX as u64 + 1).read_to_end(&mut secret));
            read.map_err(|error| format!("cannot read `{path}`: {error}"))?;
            secret = without_framing(&secret).to_vec();
        }
        (_, name) => {
            secret =
                std::env::var_os(name).ok_or_else(|| format!("the variable `{name}` isn't set"))?.into_encoded_bytes();
        }
    }
    match secret.len() {
        BYTES_MIN..=BYTES_MAX if !secret.contains(&0) => Ok(secret),
        BYTES_MIN..=BYTES_MAX => Err("it has a zero byte, as UTF-16 text does, and no command can be given one".into()),
        _ => Err(format!("it must have from {BYTES_MIN} bytes to {} KiB", BYTES_MAX >> 10)),
    }
}

/// Drops what editors add. A key of several lines keeps its last line end, which some readers need.
fn without_framing(content: &[u8]) -> &[u8] {
    // A file that was cut at the limit must stay over it.
    if content.len() > BYTES_MAX {
        return content;
    }
    let content = content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(content);
    let line = content.strip_suffix(b"\r\n").or(content.strip_suffix(b"\n")).unwrap_or(content);
    if line.contains(&b'\n') { content } else { line }
}
