//! Reads the secrets that `main`'s arguments point to.

use crate::error::{Error, Result};
use offshoot_core::Secrets;
use offshoot_graph::{Program, Type, Value};
use std::collections::BTreeMap;
use std::io::Read;
use std::path::Path;

/// Linux takes no environment variable of 128 KiB.
const BYTES_MAX: usize = 64 << 10;
/// Masking anything shorter would garble the log, and so give the secret away.
const BYTES_MIN: usize = 4;

/// Secrets that were read on a submitter's machine, by their places, such as `env:API_TOKEN`.
pub type Sent = BTreeMap<String, String>;

/// Each secret parameter's name and place.
fn places<'a>(program: &'a Program, arguments: &'a [Value]) -> impl Iterator<Item = (&'a str, &'a Value)> {
    let secrets = program.parameters.iter().zip(arguments).filter(|(parameter, _)| parameter.ty == Type::Secret);
    secrets.map(|(parameter, place)| (&*parameter.name, place))
}

fn wrong(name: &str, why: impl std::fmt::Display) -> Error {
    Error::invalid(format!("the secret `{name}`: {why}"))
}

/// Reads those that weren't sent. Relative paths start from `base`.
pub fn read(program: &Program, arguments: &[Value], base: &Path, sent: &Sent) -> Result<Secrets> {
    let read = places(program, arguments).map(|(name, place)| {
        let text = place.to_text();
        let secret = sent.get(&text).map_or_else(|| read_one(&text, base), |sent| checked(sent.clone().into()));
        Ok((place.as_bytes().clone(), secret.map_err(|why| wrong(name, why))?.into()))
    });
    read.collect()
}

/// Reads those that this machine has, and also gives the places of the others. Without a `base`, it has no files.
pub fn gather(program: &Program, arguments: &[Value], base: Option<&Path>) -> Result<(Sent, Vec<String>)> {
    let (mut sent, mut absent) = (Sent::new(), Vec::new());
    for (name, place) in places(program, arguments).map(|(name, place)| (name, place.to_text())) {
        let is_here = match place.split_once(':').unwrap_or_default() {
            ("file", path) => base.is_some_and(|base| base.join(path).exists()),
            (_, variable) => std::env::var_os(variable).is_some(),
        };
        if is_here {
            let secret = read_one(&place, base.unwrap_or(Path::new(""))).map_err(|why| wrong(name, why))?;
            sent.insert(place, String::from_utf8(secret).map_err(|_| wrong(name, "only UTF-8 text can be sent"))?);
        } else {
            absent.push(place);
        }
    }
    Ok((sent, absent))
}

/// Whether each one is sound, and is wanted.
pub fn check(program: &Program, arguments: &[Value], sent: &Sent) -> Result<()> {
    sent.iter().try_for_each(|(place, secret)| {
        let parameter = places(program, arguments).find(|(_, wanted)| wanted.to_text() == *place);
        let (name, _) = parameter.ok_or_else(|| wrong(place, "no parameter of type `Secret` names this place"))?;
        checked(secret.clone().into()).map(drop).map_err(|why| wrong(name, why))
    })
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
    checked(secret)
}

fn checked(secret: Vec<u8>) -> std::result::Result<Vec<u8>, String> {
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
