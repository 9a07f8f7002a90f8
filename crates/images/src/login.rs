//! Reads the file that `docker login` writes.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

pub struct Login {
    /// A user and a password.
    pub auth: Option<(String, String)>,
    /// What to tell a user whom the registry refuses.
    pub advice: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct LoginFile {
    auths: BTreeMap<String, Entry>,
    creds_store: Option<String>,
    cred_helpers: BTreeMap<String, String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Entry {
    auth: String,
    username: String,
    password: String,
}

impl Login {
    pub fn find(registry: &str) -> io::Result<Self> {
        let folder = std::env::var_os("DOCKER_CONFIG").filter(|it| !it.is_empty()).map(PathBuf::from);
        let folder = folder.unwrap_or_else(|| std::env::home_dir().unwrap_or("/".into()).join(".docker"));
        let path = folder.join("config.json");
        let text = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
            read => read.map_err(|error| error.to_string()),
        };
        let path = path.display().to_string();
        let login = text.and_then(|text| Self::parse(&text, &path, registry));
        login.map_err(|why| io::Error::other(format!("the login file `{path}` can't be read: {why}")))
    }

    /// No error quotes the text, which holds passwords.
    fn parse(text: &str, path: &str, registry: &str) -> Result<Self, String> {
        let file: LoginFile = match text.trim_start_matches('\u{feff}').trim_end() {
            "" => LoginFile::default(),
            text => serde_json::from_str(text).map_err(|error| format!("line {} isn't valid", error.line()))?,
        };
        let entries = file.auths.iter().filter(|(name, _)| host(name) == host(registry));
        let entry = entries.map(|(_, entry)| entry).find(|it| !it.auth.is_empty() || !it.username.is_empty());
        let Some(entry) = entry else {
            let advice = match file.cred_helpers.get(registry).or(file.creds_store.as_ref()) {
                Some(helper) => format!("`{path}` leaves its login to `docker-credential-{helper}`, which isn't run"),
                None => format!("`{path}` has no login for {registry}"),
            };
            return Ok(Self { auth: None, advice });
        };
        let pair = BASE64_STANDARD.decode(entry.auth.trim()).ok().and_then(|pair| String::from_utf8(pair).ok());
        let (user, password) = match pair.as_deref() {
            Some("") => (&*entry.username, &*entry.password),
            pair => pair
                .and_then(|pair| pair.trim_end_matches(['\r', '\n']).split_once(':'))
                .ok_or(format!("the `auth` for {registry} isn't USER:PASSWORD in base64"))?,
        };
        let advice = format!("The login was that for {registry} in `{path}`");
        Ok(Self { auth: Some((user.into(), password.into())), advice })
    }
}

/// A key may be a URL, and Docker Hub has several names.
fn host(name: &str) -> &str {
    match name.split_once("://").map_or(name, |(_, rest)| rest).split('/').next().unwrap_or_default() {
        "index.docker.io" | "registry-1.docker.io" => "docker.io",
        host => host,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_login_goes_only_to_its_own_registry() {
        let text = "\u{feff}{\"auths\": {\"https://index.docker.io/v1/\": {\"auth\": \"YTpiOmMK\"}, \"kept.test\": {},\r\n\
            \"own.test:5000\": {\"username\": \"u\", \"password\": \"p\"}}, \"credsStore\": \"pass\"}";
        let login = |registry| Login::parse(text, "file", registry).unwrap();
        assert_eq!(login("docker.io").auth, Some(("a".into(), "b:c".into())));
        assert_eq!(login("own.test:5000").auth, Some(("u".into(), "p".into())));
        assert_eq!(login("own.test").auth, None);
        assert!(login("kept.test").advice.contains("docker-credential-pass"));
    }

    #[test]
    fn a_damaged_file_is_not_quoted() {
        let refusal = Login::parse(r#"{"auths": {"own.test": "hunter2"}}"#, "file", "own.test").err();
        assert_eq!(refusal.as_deref(), Some("line 1 isn't valid"));
    }
}
