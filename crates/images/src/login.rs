//! Reads the file that `docker login` writes, as `containers-auth.json(5)` describes it.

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
    auths: Option<BTreeMap<String, Option<Entry>>>,
    creds_store: Option<String>,
    cred_helpers: Option<BTreeMap<String, String>>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Entry {
    auth: Option<String>,
    username: Option<String>,
    password: Option<String>,
}

impl Login {
    pub fn find(registry: &str, repository: &str) -> io::Result<Self> {
        let folder = std::env::var_os("DOCKER_CONFIG").filter(|it| !it.is_empty()).map(PathBuf::from);
        let folder = folder.unwrap_or_else(|| std::env::home_dir().unwrap_or("/".into()).join(".docker"));
        let path = folder.join("config.json");
        let text = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
            read => read.map_err(|error| error.to_string()),
        };
        let path = path.display().to_string();
        let login = text.and_then(|text| Self::parse(&text, &path, registry, repository));
        login.map_err(|why| io::Error::other(format!("the login file `{path}` can't be read: {why}")))
    }

    /// No error quotes the text, which holds passwords.
    fn parse(text: &str, path: &str, registry: &str, repository: &str) -> Result<Self, String> {
        let file: LoginFile = match text.trim_start_matches('\u{feff}').trim_end() {
            "" => LoginFile::default(),
            text => serde_json::from_str(text).map_err(|error| format!("line {} isn't valid", error.line()))?,
        };
        let entries = file.auths.into_iter().flatten().filter_map(|(key, entry)| {
            let Entry { auth, username, password } = entry?;
            let [auth, user, password] = [auth, username, password].map(Option::unwrap_or_default);
            let fit = fit(&key, registry, repository).filter(|_| !auth.is_empty() || !user.is_empty())?;
            Some((fit, key, auth, user, password))
        });
        let Some((_, key, auth, user, password)) = entries.min_by_key(|entry| std::cmp::Reverse(entry.0)) else {
            let advice = match file.cred_helpers.unwrap_or_default().remove(registry).or(file.creds_store) {
                Some(helper) => format!("`{path}` leaves its login to `docker-credential-{helper}`, which isn't run"),
                None => format!("`{path}` has no login for {registry}"),
            };
            return Ok(Self { auth: None, advice });
        };
        let pair = BASE64_STANDARD
            .decode(String::from_iter(auth.split_whitespace()))
            .ok()
            .and_then(|pair| String::from_utf8(pair).ok());
        let (user, password) = match pair.as_deref() {
            Some("") => (&*user, &*password),
            pair => pair
                .and_then(|pair| pair.trim_end_matches(['\r', '\n']).split_once(':'))
                .ok_or(format!("the `auth` for {registry} isn't USER:PASSWORD in base64"))?,
        };
        let advice = format!("The login was that for {key} in `{path}`");
        Ok(Self { auth: Some((user.into(), password.into())), advice })
    }
}

/// How well a key fits an image: a longer path of it, then the registry's name, then any other form of that, such as a URL.
fn fit(key: &str, registry: &str, repository: &str) -> Option<(usize, bool, bool)> {
    let is_url = key.contains("://");
    let path = key.split_once('/').map_or("", |(_, path)| path.trim_matches('/'));
    let path_len = if !is_url && format!("{repository}/").starts_with(&format!("{path}/")) { path.len() } else { 0 };
    (host(key) == host(registry)).then_some((path_len, key == registry, is_url || path.is_empty()))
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
        let login = |registry| Login::parse(text, "file", registry, "app").unwrap();
        assert_eq!(login("docker.io").auth, Some(("a".into(), "b:c".into())));
        assert_eq!(login("own.test:5000").auth, Some(("u".into(), "p".into())));
        assert_eq!(login("own.test").auth, None);
        assert!(login("kept.test").advice.contains("docker-credential-pass"));
    }

    #[test]
    fn the_most_exact_login_is_taken() {
        let mut keys =
            vec!["r.test/a", "r.test/team/ap", "http://r.test/v2/", "r.test", "r.test/team", "r.test/team/app"];
        while let [_, _, .., best] = keys[..] {
            let auths = BTreeMap::from_iter(keys.iter().map(|key| (key, serde_json::json!({ "username": key }))));
            let login = Login::parse(&serde_json::json!({ "auths": auths }).to_string(), "file", "r.test", "team/app");
            assert_eq!(login.unwrap().auth.unwrap().0, best);
            keys.pop();
        }
    }

    #[test]
    fn nulls_and_wrapped_base64_are_read_as_by_docker() {
        let auth = |text| Login::parse(text, "file", "r.test", "app").unwrap().auth;
        assert_eq!(auth(r#"{"auths": null, "credHelpers": null}"#), None);
        let text = r#"{"auths": {"a.test": null, "r.test": {"auth": "YTpi\r\nOmM=\n", "username": null}}}"#;
        assert_eq!(auth(text), Some(("a".into(), "b:c".into())));
    }

    #[test]
    fn a_damaged_file_is_not_quoted() {
        let refusal = Login::parse(r#"{"auths": {"own.test": "hunter2"}}"#, "file", "own.test", "app").err();
        assert_eq!(refusal.as_deref(), Some("line 1 isn't valid"));
    }
}
