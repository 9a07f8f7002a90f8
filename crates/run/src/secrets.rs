//! Reads the secrets that `main`'s arguments point to.

use crate::error::{Error, Result};
use offshoot_core::Secrets;
use offshoot_graph::{Expr, Program, Type, Value};
use offshoot_os::supervise::{Exposure, conceal_memory, conceal_variables};
use offshoot_storage::confinement;
use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Component, Path};

/// Linux takes no environment variable of 128 KiB.
const BYTES_MAX: usize = 64 << 10;
/// Masking anything shorter would garble the log, and so give the secret away.
const BYTES_MIN: usize = 4;

/// Secrets that were read on a submitter's machine, by their places, such as `env:API_TOKEN`.
pub type Sent = BTreeMap<String, String>;

/// Each secret parameter's name and place.
fn places<'a>(program: &'a Program, arguments: &'a [Value]) -> impl Iterator<Item = (&'a str, &'a Value)> {
    program.parameters.iter().zip(arguments).filter_map(|(parameter, value)| match &parameter.ty {
        Type::Secret => Some((&*parameter.name, value)),
        Type::Option(item) if **item == Type::Secret => Some((&*parameter.name, value.as_slice().first()?)),
        _ => None,
    })
}

/// The places of those that `finally` takes.
pub fn of_finally(program: &Program, arguments: &[Value]) -> Vec<String> {
    let given = program.finally.iter().flat_map(|&id| &program.graphs[id as usize].nodes).flat_map(|node| &node.args);
    let taken = Vec::from_iter(given.filter_map(|argument| match argument {
        Expr::Var(number) => program.parameters.get(*number as usize).map(|it| &*it.name),
        _ => None,
    }));
    places(program, arguments).filter(|(name, _)| taken.contains(name)).map(|(_, place)| place.to_text()).collect()
}

fn wrong(name: &str, why: impl std::fmt::Display) -> Error {
    Error::invalid(format!("the secret `{name}`: {why}"))
}

/// Whether an argument has a URL with a password, or a web address with any login or query, which may be a signature.
/// A value in JSON counts as it is once its escapes are undone.
pub fn has_login(argument: &str) -> bool {
    fn is_in(json: &serde_json::Value) -> bool {
        match json {
            serde_json::Value::String(text) => has_login(text),
            serde_json::Value::Array(items) => items.iter().any(is_in),
            serde_json::Value::Object(fields) => fields.iter().any(|(name, value)| has_login(name) || is_in(value)),
            _ => false,
        }
    }
    let json = serde_json::from_str(argument).ok().or_else(|| serde_json::from_str(argument.split_once('=')?.1).ok());
    has_plain_login(argument) || json.as_ref().is_some_and(is_in)
}

fn has_plain_login(text: &str) -> bool {
    text.match_indices("://").any(|(at, _)| {
        let scheme = text[..at].to_ascii_lowercase();
        let url = text[at + 3..].split(|it: char| it.is_whitespace() || it == '"').next().unwrap_or_default();
        let login = url.split('/').next().and_then(|authority| Some(authority.rsplit_once('@')?.0));
        let is_web = scheme.ends_with("http") || scheme.ends_with("https");
        login.is_some_and(|login| is_web || login.contains(':')) || is_web && url.contains('?')
    })
}

/// Hides the variables that look like credentials from other processes, since commands may run beside this one.
pub fn conceal_credentials() {
    const SIGNS: [&str; 6] = ["TOKEN", "SECRET", "PASSW", "_KEY", "CREDENTIAL", "WEBHOOK"];
    conceal_variables(|name| {
        // Every command inherits these anyway.
        let is_credential = !name.starts_with("LC_") && SIGNS.iter().any(|sign| name.to_uppercase().contains(sign));
        if is_credential { Exposure::Concealed } else { Exposure::Shown }
    });
}

/// Reads those that weren't sent, and takes them out of the environment. Relative paths start from `base`.
pub fn read(program: &Program, arguments: &[Value], base: &Path, sent: &Sent) -> Result<Secrets> {
    let read = places(program, arguments).map(|(name, place)| {
        let text = place.to_text();
        let secret = sent.get(&text).map_or_else(|| read_one(&text, base), |sent| checked(sent.clone().into()));
        Ok((place.as_bytes().clone(), secret.map_err(|why| wrong(name, why))?.into()))
    });
    let secrets: Secrets = read.collect::<Result<_>>()?;
    if !secrets.is_empty() {
        conceal_memory();
    }
    conceal_variables(|name| match secrets.contains_key(format!("env:{name}").as_bytes()) {
        false => Exposure::Shown,
        // The run itself may need these too.
        true if name.starts_with("AWS_") || name.starts_with("OFFSHOOT_") => Exposure::Concealed,
        true => Exposure::Forgotten,
    });
    Ok(secrets)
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
            let secret = read_text(&place, base.unwrap_or(Path::new(""))).map_err(|why| wrong(name, why))?;
            sent.insert(place, secret);
        } else {
            absent.push(place);
        }
    }
    Ok((sent, absent))
}

/// Whether none comes from a pipe or the like.
pub fn can_be_read_again(program: &Program, arguments: &[Value], base: &Path) -> bool {
    places(program, arguments)
        .all(|(_, place)| place.to_text().strip_prefix("file:").is_none_or(|it| base.join(it).is_file()))
}

pub fn are_all_sent(program: &Program, arguments: &[Value], sent: &Sent) -> bool {
    places(program, arguments).all(|(_, place)| sent.contains_key(&place.to_text()))
}

/// Fails if a served run would get a secret of the service's that isn't `allowed`. A file in its working directory is its own.
pub fn check_unsent(program: &Program, arguments: &[Value], sent: &Sent, allowed: &[String]) -> Result<()> {
    let is_below = |path| Path::new(path).components().all(|it| matches!(it, Component::Normal(_) | Component::CurDir));
    let named = Vec::from_iter(places(program, arguments).map(|(name, place)| (name, place.to_text())));
    for (name, place) in &named {
        if !sent.contains_key(place) && !allowed.contains(place) && !place.strip_prefix("file:").is_some_and(is_below) {
            let advice =
                format!("Set it where you submit, or give the service `--allow-secret {place}` to use its own");
            return Err(wrong(name, format!("`{place}` wasn't sent with the run. {advice}")));
        }
    }
    Ok(())
}

/// Whether each one is sound, and is wanted.
pub fn check(program: &Program, arguments: &[Value], sent: &Sent) -> Result<()> {
    sent.iter().try_for_each(|(place, secret)| {
        let parameter = places(program, arguments).find(|(_, wanted)| wanted.to_text() == *place);
        let (name, _) = parameter.ok_or_else(|| wrong(place, "no parameter of type `Secret` names this place"))?;
        checked(secret.clone().into()).map(drop).map_err(|why| wrong(name, why))
    })
}

/// For a secret that is to be sent. No error repeats what isn't a place, which may be the secret itself.
pub fn read_text(place: &str, base: &Path) -> std::result::Result<String, String> {
    if !place.starts_with("env:") && !place.starts_with("file:") {
        return Err("a secret is given as env:VARIABLE or file:PATH".into());
    }
    String::from_utf8(read_one(place, base)?).map_err(|_| "only UTF-8 text can be sent".into())
}

fn read_one(place: &str, base: &Path) -> std::result::Result<Vec<u8>, String> {
    let mut secret = Vec::new();
    match place.split_once(':').unwrap_or_default() {
        (kind, path)
            if confinement::current().is_some()
                && (kind != "file" || confinement::check_path(&base.join(path)).is_err()) =>
        {
            return Err(format!(
                "`{place}` wasn't sent with the run, and an isolated run can't read its service's own"
            ));
        }
        ("file", path) => {
            let read = std::fs::File::open(base.join(path))
                .and_then(|file| file.take(BYTES_MAX as u64 + 1).read_to_end(&mut secret));
            read.map_err(|error| format!("cannot read `{path}`: {error}"))?;
            secret = as_typed(secret);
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
        BYTES_MIN..=BYTES_MAX => Err("it has a zero byte, and no command can be given one: save it as UTF-8".into()),
        _ => Err(format!("it must have from {BYTES_MIN} bytes to {} KiB", BYTES_MAX >> 10)),
    }
}

/// Undoes what editors differ in: the encoding, the kind of line end, and the line ends after the text. A key of several
/// lines ends in one, which some readers need.
fn as_typed(content: Vec<u8>) -> Vec<u8> {
    let from_utf16 = |rest: &[u8], unit: fn([u8; 2]) -> u16| {
        let (pairs, []) = rest.as_chunks() else { return None };
        Some(String::from_utf16(&Vec::from_iter(pairs.iter().copied().map(unit))).ok()?.into_bytes())
    };
    let text = match &content[..] {
        // A file that was cut at the limit must stay over it.
        _ if content.len() > BYTES_MAX => None,
        [0xff, 0xfe, rest @ ..] => from_utf16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => from_utf16(rest, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => Some(rest.into()),
    };
    let is_text = |text: &Vec<u8>| text.iter().all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace());
    let Some(text) = text.filter(is_text) else { return content };
    let lines = text.split(|&byte| byte == b'\n').map(|line| line.strip_suffix(b"\r").unwrap_or(line));
    let mut lines: Vec<_> = lines.flat_map(|line| line.split(|&byte| byte == b'\r')).collect();
    while lines.pop_if(|line| line.is_empty()).is_some() {}
    if lines.len() > 1 {
        lines.push(b"");
    }
    lines.join(&b'\n')
}

#[cfg(test)]
mod tests {
    use super::{as_typed, has_login};

    #[test]
    fn a_password_or_the_query_of_a_web_address_is_a_login() {
        for given in
            ["a=HTTP://host?k", "a=https://token@host", r#"a=["s3://b/c", "https://host/?s=1"]"#, "a=postgres://u:p@h"]
        {
            assert!(has_login(given), "{given}");
        }
        for escaped in [r#"a=["http:\/\/h?s"]"#, r#"{"k=":"http://h\u003fs"}"#, r#"a={"k":"[\"http:\\/\\/h?s\"]"}"#] {
            assert!(has_login(escaped), "{escaped}");
        }
        assert!(!has_login(r#"a=["http:\/\/host\/a", "what?"]"#));
        for given in ["a=https://host/a@b", "a=s3://bucket/a?", "a=ssh://git@host/a", "a=what?"] {
            assert!(!has_login(given), "{given}");
        }
    }

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        for (typed, expected) in [(" pass wörd", " pass wörd"), ("one\n\ntwo", "one\n\ntwo\n")] {
            for (line_end, ends) in ["\n", "\r\n", "\r"].into_iter().flat_map(|end| (0..3).map(move |n| (end, n))) {
                let text = typed.replace('\n', line_end) + &line_end.repeat(ends);
                let marked = format!("\u{feff}{text}");
                let in_utf16 = |bytes: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(bytes).collect();
                for saved in [in_utf16(u16::to_le_bytes), in_utf16(u16::to_be_bytes), text.into(), marked.into()] {
                    assert_eq!(as_typed(saved), expected.as_bytes());
                }
            }
        }
    }

    #[test]
    fn a_binary_key_is_left_as_it_is() {
        assert_eq!(as_typed(b"\x01\r\n\x9f\n".into()), b"\x01\r\n\x9f\n");
    }
}
