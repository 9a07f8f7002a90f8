//! A repository's address and login, and how `git` is run for it.
//!
//! Addresses and revisions come from programs and from repositories. They only ever follow a `--`, and name no helper.

use super::trace::Trace;
use offshoot_graph::Value;
use offshoot_state::confinement;
use offshoot_state::error::{Context, Result, fail};
use offshoot_state::root::Root;
use offshoot_treatment::Fault;
use offshoot_web::patience::{LONG_SILENCE_MAX, Patience, Setback};
use reqwest::Url;
use std::io::ErrorKind;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;

const SCHEMES: [&str; 5] = ["https", "http", "ssh", "git", "file"];
/// Of the variables that start with `GIT_`, those that say how to reach a server, and not which repository to use.
const KEPT_VARIABLES: [&str; 6] = ["GIT_ASKPASS", "GIT_CONFIG_", "GIT_EXEC_PATH", "GIT_PROXY_", "GIT_SSH", "GIT_SSL_"];
const ISOLATED_VARIABLES: [&str; 6] =
    ["PATH", "HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY", "SSL_CERT_FILE", "GIT_SSL_CAINFO"];
const SETTINGS: [&str; 9] = [
    "core.attributesFile=/dev/null",
    "core.autocrlf=false",
    "core.eol=lf",
    "core.fsmonitor=false",
    "core.hooksPath=/dev/null",
    "gc.autoDetach=false",
    "maintenance.autoDetach=false",
    "http.lowSpeedLimit=1",
    "i18n.logOutputEncoding=UTF-8",
];
/// It names a file that is made once a server has refused the login. `git-lfs` would otherwise offer that again for ever.
pub const REFUSAL_VARIABLE: &str = "OFFSHOOT_GIT_REFUSAL";
const LOGIN_HELPER: &str = concat!(
    r#"!f() { if [ "$1" = erase ]; then [ -z "$OFFSHOOT_GIT_REFUSAL" ] || : > "$OFFSHOOT_GIT_REFUSAL"; "#,
    r#"elif [ -e "$OFFSHOOT_GIT_REFUSAL" ]; then echo quit=1; "#,
    r#"else printf 'username=%s\npassword=%s\n' "$OFFSHOOT_GIT_USER" "$OFFSHOOT_GIT_PASSWORD"; fi; }; f"#,
);
/// The large hosts take a token with any name.
const TOKEN_USER: &str = "x-access-token";
const ERROR_LINES_MAX: usize = 6;

#[derive(Clone)]
pub struct Login {
    pub user: String,
    pub password: String,
}

impl Login {
    /// The secret is a token, or `USER:PASSWORD`.
    pub(super) fn of_secret(root: &Root, secret: &Value) -> Result<Option<Self>> {
        let Some(place) = secret.as_slice().first() else { return Ok(None) };
        let text = root.secrets.get().and_then(|secrets| str::from_utf8(secrets.get(place.as_bytes())?).ok());
        let Some(text) = text.map(str::trim).filter(|text| !text.contains(char::is_control)) else {
            return fail(format!("the secret `{}` must be one line: a token, or `USER:PASSWORD`", place.to_text()));
        };
        Ok(Some(Self::of(text)))
    }

    fn of(text: &str) -> Self {
        let (user, password) = text.split_once(':').unwrap_or((TOKEN_USER, text));
        Self { user: user.into(), password: password.into() }
    }
}

pub struct Remote {
    /// It holds no password. A path is absolute.
    pub url: String,
    pub login: Option<Login>,
    /// Of a web server.
    pub origin: Option<String>,
    /// In an isolated run, the setting that ties its server's name to the addresses that were checked.
    pinned_addresses: Option<String>,
}

/// The `.git` of a linked work tree or of a submodule is a file that names the repository, which no key would compare.
fn check_uploaded_work_tree(root: &Root, place: &Path) -> Result<()> {
    let file = if place.ends_with(".git") { place.into() } else { place.join(".git") };
    let Some(Ok(text)) = file.is_file().then(|| std::fs::read_to_string(&file)) else { return Ok(()) };
    let Some(target) = text.trim_end().strip_prefix("gitdir: ") else { return Ok(()) };
    offshoot_state::enclosure::Enclosure::check_pointer(root, &file, target.as_ref()).map_err(|_| {
        Fault::Trouble(format!(
            "`read_git` was given an uploaded work tree whose repository, `{target}`, is outside the upload. Upload a \
             clone, or name the repository by its own address"
        ))
    })
}

/// As git decides. One letter before a colon is a drive on Windows.
fn is_path(address: &str) -> bool {
    address.split_once(':').is_none_or(|(start, _)| start.contains(['/', '\\']) || cfg!(windows) && start.len() == 1)
}

/// Some hosts put the name of whoever copies a URL in it.
fn without_web_user(address: &str) -> String {
    let web = Url::parse(address).ok().filter(|url| url.scheme().starts_with("http") && !url.username().is_empty());
    web.and_then(|mut url| url.set_username("").ok().map(|()| url.into())).unwrap_or_else(|| address.into())
}

pub fn is_commit_id(text: &str) -> bool {
    matches!(text.len(), 40 | 64) && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Why one try has failed.
pub struct Failure {
    pub fault: Fault,
    pub setback: Setback,
    /// Of a fetch: another way of asking may go better.
    pub is_declined: bool,
}

impl Failure {
    pub fn new(fault: Fault, setback: Setback) -> Self {
        Self { fault, setback, is_declined: false }
    }
}

impl From<Fault> for Failure {
    /// No server is known to be at fault, so a mirror may be damaged.
    fn from(fault: Fault) -> Self {
        Self::new(fault, Setback::Broken)
    }
}

pub fn with_retries<T>(mut once: impl FnMut() -> Result<T, Failure>) -> Result<T> {
    let mut patience = Patience::default();
    loop {
        match once() {
            Err(failure) if patience.wait_out_blocking(failure.setback) => {}
            last => return last.map_err(|failure| failure.fault),
        }
    }
}

impl Remote {
    /// A relative path starts at `base`.
    pub fn outside_a_run(address: &str, base: &Path, token: Option<String>) -> Result<Self, String> {
        let remote = if is_path(address) { Self::at(&base.join(address).to_string_lossy()) } else { Self::at(address) };
        Ok(Self { login: token.as_deref().map(Login::of), ..remote.map_err(in_words)? })
    }

    /// What a command prints, in one try.
    pub fn output(&self, git: &mut Command) -> Result<Vec<u8>, String> {
        self.run(git).map_err(in_words)
    }

    pub(super) fn named(root: &Root, address: &str, login: Option<Login>) -> Result<Self> {
        let remote = match address.trim() {
            "" => return fail("`read_git` needs the address of a repository"),
            path if is_path(path) => {
                let place = root.locate_for_reading(path.as_bytes())?;
                check_uploaded_work_tree(root, &place)?;
                Self::at(&place.to_string_lossy())?
            }
            url => Self::at(url)?,
        };
        if login.is_some() && remote.origin.is_none() {
            return fail(format!("a `token` needs an `https://` address, and `{}` is none", remote.url));
        }
        Ok(Self { login, ..remote })
    }

    /// No refusal shows the address, which may hold a password.
    pub(super) fn at(address: &str) -> Result<Self> {
        let is_url = !is_path(address) && address.contains("://");
        let url = Url::parse(address).ok().filter(|url| is_url && SCHEMES.contains(&url.scheme()));
        let names_helper = !is_path(address) && address.split_once(':').is_some_and(|(_, rest)| rest.starts_with(':'));
        if is_url && url.is_none() || names_helper || address.starts_with('-') || address.contains(char::is_control) {
            return fail("a repository's address must be a path, `USER@HOST:PATH`, or an `https://` or `ssh://` URL");
        }
        let web = url.as_ref().filter(|url| url.scheme().starts_with("http"));
        if url.as_ref().is_some_and(|url| url.password().is_some())
            || web.is_some_and(|url| !url.username().is_empty() || url.query().is_some())
        {
            return fail(
                "a repository's address can't hold a login or a query. Give `read_git` a secret as its `token`",
            );
        }
        let pinned_addresses = match (confinement::current(), web) {
            (None, _) => None,
            (Some(_), Some(url)) => pin_addresses(url)?,
            (Some(_), None) => {
                return Err(Fault::Trouble(
                    "this run is isolated, and may read repositories only by `https://`".into(),
                ));
            }
        };
        let origin = web.map(|url| url.origin().ascii_serialization());
        Ok(Self { url: web.map_or(address, Url::as_str).into(), login: None, origin, pinned_addresses })
    }

    fn is_local(&self) -> bool {
        is_path(&self.url) || self.url.to_ascii_lowercase().starts_with("file:")
    }

    /// `address` is as in `.gitmodules`. It gets the login of `first` only on that one's server.
    pub fn submodule(&self, address: &str, first: &Self) -> Result<Self> {
        let (mut base, mut rest, mut joint) = (self.url.trim_end_matches('/'), address, "/");
        while let Some((step @ ("." | ".."), after)) = rest.split_once('/') {
            if let Some(cut) = base.rfind(['/', ':']).filter(|_| step == "..") {
                (base, joint) = (&base[..cut], &base[cut..=cut]);
            }
            rest = after;
        }
        let module =
            Self::at(&if rest == address { without_web_user(address) } else { format!("{base}{joint}{rest}") })?;
        if module.is_local() && !self.is_local() {
            return fail(format!(
                "`{}` has a submodule at `{}`, which is on this machine's disk",
                self.url, module.url
            ));
        }
        Ok(Self { login: first.login.clone().filter(|_| module.origin == first.origin), ..module })
    }

    /// Asks the server, unless it is the id of a commit or a tag.
    pub fn resolve(&self, revision: &str, scratch: &Path) -> Result<String> {
        if is_commit_id(revision) {
            return Ok(revision.into());
        }
        let names = ["", "refs/", "refs/tags/", "refs/heads/"].map(|start| format!("{start}{revision}"));
        let names = names.map(|name| [format!("{name}^{{}}"), name]).concat();
        let is_name = !revision.contains(|it: char| it.is_control() || " ~^:?*[\\".contains(it));
        let list = || self.ask(self.git(scratch).args(["ls-remote", "--", &self.url]).args(&names), scratch);
        let listed = if is_name { with_retries(list)? } else { Vec::new() };
        let listed = String::from_utf8_lossy(&listed);
        let refs = || listed.lines().filter_map(|line| line.split_once('\t')).filter(|(id, _)| is_commit_id(id));
        let commit_of = |pair: &[String]| pair.iter().find_map(|name| refs().find(|(_, found)| found == name));
        let found = Vec::from_iter(names.chunks(2).filter_map(|pair| Some((commit_of(pair)?.0, &pair[1]))));
        match found.first() {
            Some(&(id, name)) => match found.iter().find(|(other, _)| *other != id && name != revision) {
                Some((_, other)) => fail(format!(
                    "`{}` has both `{name}` and `{other}`, at different commits. Give one of those as the revision",
                    self.url
                )),
                None => Ok(id.into()),
            },
            None => fail(format!(
                "`{}` has no branch or tag `{}`. Name one, or give a commit's whole id",
                self.url,
                revision.escape_debug()
            )),
        }
    }

    /// It uses the repository in `folder`, if that is one, and no other.
    pub fn git(&self, folder: &Path) -> Command {
        let (mut git, is_isolated) = (Command::new("git"), confinement::current().is_some());
        let is_kept = |name: &str| match is_isolated {
            true => ISOLATED_VARIABLES.iter().any(|kept| kept.eq_ignore_ascii_case(name)),
            false => !name.starts_with("GIT_") || KEPT_VARIABLES.iter().any(|start| name.starts_with(start)),
        };
        git.env_clear().envs(std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_kept)));
        git.envs([
            ("GIT_TERMINAL_PROMPT", "0"),
            ("GIT_ATTR_NOSYSTEM", "1"),
            ("GIT_ALLOW_PROTOCOL", &SCHEMES.join(":")),
        ]);
        git.env("GIT_DIR", folder)
            .current_dir(folder)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let mut settings = Vec::from(SETTINGS.map(String::from));
        settings.push(format!("http.lowSpeedTime={}", LONG_SILENCE_MAX.as_secs()));
        settings.extend(cfg!(unix).then(|| "core.symlinks=true".into()));
        if is_isolated {
            git.env("HOME", folder).envs([("GIT_CONFIG_NOSYSTEM", "1"), ("GIT_CONFIG_GLOBAL", "/dev/null")]);
            settings.extend(["http.followRedirects=false".into()].into_iter().chain(self.pinned_addresses.clone()));
        }
        if let Some((Login { user, password }, origin)) = self.login.as_ref().zip(self.origin.as_ref()) {
            git.envs([("OFFSHOOT_GIT_USER", user), ("OFFSHOOT_GIT_PASSWORD", password)]);
            // The machine's own helpers would save it.
            settings.extend(["credential.helper=".into(), format!("credential.{origin}.helper={LOGIN_HELPER}")]);
        }
        git.args(settings.iter().flat_map(|setting| ["-c", setting]));
        git
    }

    /// For a command that needs no server. Gives what it prints.
    pub fn run(&self, git: &mut Command) -> Result<Vec<u8>> {
        self.run_or(git, || (Setback::Broken, false)).map_err(|failure| failure.fault)
    }

    /// The same for one that needs the repository's server.
    pub fn ask(&self, git: &mut Command, scratch: &Path) -> Result<Vec<u8>, Failure> {
        self.run_traced(git, scratch, if self.is_local() { Setback::Broken } else { Setback::Doubt })
    }

    /// `unheard` is what a failure means if no server has said anything.
    pub fn run_traced(&self, git: &mut Command, scratch: &Path, unheard: Setback) -> Result<Vec<u8>, Failure> {
        let (trace, began) = (Trace::of(git, scratch).cant("write in", scratch)?, Instant::now());
        self.run_or(git, || {
            let heard = trace.heard();
            // Git has a limit of its own on a silent web server, which leaves no trace.
            match heard.setback(unheard) {
                Setback::Outage(_) if began.elapsed() >= LONG_SILENCE_MAX => (Setback::Silence, false),
                setback => (setback, heard.is_declined()),
            }
        })
    }

    fn run_or(&self, git: &mut Command, judge: impl FnOnce() -> (Setback, bool)) -> Result<Vec<u8>, Failure> {
        let output =
            offshoot_os::supervise::run_tethered(git, LONG_SILENCE_MAX).map_err(|error| match error.kind() {
                ErrorKind::TimedOut => {
                    Failure::new(self.refusal(&format!("nothing has come for {LONG_SILENCE_MAX:?}")), Setback::Silence)
                }
                _ => Fault::Trouble(format!("`read_git` can't start `git`: {error}")).into(),
            })?;
        if output.status.success() {
            return Ok(output.stdout);
        }
        let (said, (setback, is_declined)) = (String::from_utf8_lossy(&output.stderr), judge());
        let lines = said.lines().map(str::trim).filter(|line| !line.is_empty()).take(ERROR_LINES_MAX);
        let fault = self.refusal(&format!("{} (git's {})", Vec::from_iter(lines).join("; "), output.status));
        Err(Failure { fault, setback, is_declined })
    }

    /// No other try would go better.
    pub fn refuse<T>(&self, why: &str) -> Result<T, Failure> {
        Err(Failure::new(self.refusal(why), Setback::Lasting))
    }

    /// `why` may quote a server, or a signed URL.
    pub fn refusal(&self, why: &str) -> Fault {
        let secrets = self.login.iter().flat_map(|login| [&login.password, &login.user]).filter(|it| !it.is_empty());
        let why = secrets.fold(why.to_owned(), |why, secret| why.replace(secret, "***"));
        let words = why.split(' ').map(|it| it.split_once('?').filter(|_| it.contains("://")).map_or(it, |it| it.0));
        Fault::Failed(format!("can't read the repository `{}`: {}", self.url, Vec::from_iter(words).join(" ")))
    }
}

fn in_words(fault: Fault) -> String {
    offshoot_state::error::Error::from(fault).to_string()
}

fn pin_addresses(url: &Url) -> Result<Option<String>> {
    let found =
        offshoot_web::open_addresses(url).map_err(|why| Fault::Trouble(format!("can't read a repository: {why}")))?;
    let (Some(name), Some(first)) = (url.domain(), found.first()) else { return Ok(None) };
    let written = found.iter().map(|it| if it.is_ipv6() { format!("[{}]", it.ip()) } else { it.ip().to_string() });
    Ok(Some(format!("http.curloptResolve={name}:{}:{}", first.port(), Vec::from_iter(written).join(","))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_submodule_is_found_beside_its_parent_and_gets_the_login_only_on_that_server() {
        let login = Some(Login { user: "u".into(), password: "p".into() });
        for (parent, address, url, has_login) in [
            ("https://a.test/x/app.git/", "../lib.git", "https://a.test/x/lib.git", true),
            ("https://a.test/x/app", "./../../y/lib", "https://a.test/y/lib", true),
            ("https://a.test/app", "../../b.test/lib", "https://b.test/lib", false),
            ("https://a.test/app", "http://a.test/lib", "http://a.test/lib", false),
            ("https://a.test/app", "git@a.test:lib", "git@a.test:lib", false),
            ("https://a.test/app", "https://team@a.test/lib", "https://a.test/lib", true),
            ("https://a.test/app", "https://a.test@b.test/lib", "https://b.test/lib", false),
            ("https://a.test/app", "ssh://git@a.test/lib", "ssh://git@a.test/lib", false),
        ] {
            let first = Remote { login: login.clone(), ..Remote::at(parent).unwrap() };
            let module = first.submodule(address, &first).unwrap();
            assert!(module.submodule("https://a.test/inner", &first).unwrap().login.is_some());
            assert!(module.submodule("https://b.test/inner", &first).unwrap().login.is_none());
            assert_eq!((&*module.url, module.login.is_some()), (url, has_login));
        }
        let parent = Remote::at("git@a.test:app").unwrap();
        assert_eq!(parent.submodule("../lib", &parent).unwrap().url, "git@a.test:lib");
        assert!(parent.submodule("https://me:word@a.test/lib", &parent).is_err());
        for address in ["/srv/lib", "lib", "file:///srv/lib", "ext::true", "https::x://y", "-oa:b", "ftp://a.test/lib"]
        {
            assert!(parent.submodule(address, &parent).is_err(), "{address}");
        }
    }
}
