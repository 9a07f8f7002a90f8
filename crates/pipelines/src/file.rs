//! The operator's file of pipelines.

use crate::schedule::zone_named;
use crate::{Api, Forge, Kind, Result, Schedule};
use offshoot_run::GivenOptions;
use offshoot_storage::git::Remote;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;
use toml::Spanned;

const NAME_BYTES_MAX: usize = 60;
const POLL_WITH_HOOKS: Duration = Duration::from_secs(30);
const POLL_WITHOUT_HOOKS: Duration = Duration::from_secs(10);
const POLL_MIN: Duration = Duration::from_millis(100);
/// They follow from what started a run.
const OWN_OPTIONS: [&str; 3] = ["cache-scope", "cache-from", "cache-project"];

#[derive(Clone, Debug)]
pub struct Pipeline {
    pub name: String,
    pub given_team: Option<String>,
    pub repository: String,
    pub program: String,
    pub on: Vec<Kind>,
    /// Patterns, in which `*` stands for any text.
    pub branches: Option<Vec<String>>,
    pub schedule: Option<Schedule>,
    pub poll: Duration,
    pub supersede: bool,
    pub forge: Option<Forge>,
    /// Of the repository, in its forge's API.
    pub api_url: Option<reqwest::Url>,
    pub token_file: Option<PathBuf>,
    pub hook_secret_file: Option<PathBuf>,
    pub options: BTreeMap<String, String>,
    pub parameters: BTreeMap<String, String>,
    /// The places of parameters. They, and the next two, are only for protected runs.
    pub secrets: BTreeMap<String, String>,
    /// As in a confinement.
    pub places: Vec<String>,
    pub approvers: Option<Vec<String>>,
    /// The file's, where relative paths start.
    pub folder: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    pipeline: Vec<Entry>,
}

type Text = Spanned<String>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    name: Text,
    team: Option<Text>,
    repository: Text,
    program: Text,
    on: Option<Vec<Spanned<Kind>>>,
    branches: Option<Vec<Text>>,
    schedule: Option<Text>,
    time_zone: Option<Text>,
    poll: Option<Text>,
    supersede: Option<bool>,
    forge: Option<Forge>,
    api_url: Option<Text>,
    token_file: Option<Text>,
    hook_secret_file: Option<Text>,
    options: Option<BTreeMap<String, Spanned<toml::Value>>>,
    parameters: Option<BTreeMap<String, Spanned<toml::Value>>>,
    secrets: Option<BTreeMap<String, Text>>,
    allow: Option<Vec<Text>>,
    approvers: Option<Vec<String>>,
}

type Mistake = (Range<usize>, String);
/// Gives the names that a confinement has for a place.
type NamePlace<'a> = &'a dyn Fn(&str) -> Result<Vec<String>>;

/// `judge` may refuse a pipeline, and is also given those before it. An error names the line. It blocks.
pub fn parse(
    text: &str,
    path: &Path,
    name_place: NamePlace<'_>,
    judge: &dyn Fn(&Pipeline, &[Pipeline]) -> Result,
) -> Result<Vec<Pipeline>> {
    let read = || -> Result<_, Mistake> {
        let file: File = toml::from_str(text).map_err(|it| (it.span().unwrap_or_default(), it.message().into()))?;
        let mut pipelines = Vec::<Pipeline>::new();
        for entry in file.pipeline {
            let span = entry.name.span();
            let pipeline = entry.check(text, path.parent().unwrap_or(path), name_place)?;
            if pipelines.iter().any(|earlier| earlier.name == pipeline.name) {
                return Err((span, format!("there is already a pipeline `{}`", pipeline.name)));
            }
            judge(&pipeline, &pipelines).map_err(|why| (span, why))?;
            pipelines.push(pipeline);
        }
        Ok(pipelines)
    };
    read().map_err(|(span, why)| {
        let line = 1 + text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
        format!("`{}`, line {line}: {why}", path.display())
    })
}

fn checked<V, T>(value: &Spanned<V>, check: impl FnOnce(&V) -> Result<T>) -> Result<T, Mistake> {
    check(value.get_ref()).map_err(|why| (value.span(), why))
}

fn if_given<T>(value: &Option<Text>, check: impl FnOnce(&String) -> Result<T>) -> Result<Option<T>, Mistake> {
    value.as_ref().map(|value| checked(value, check)).transpose()
}

fn require(holds: bool, why: &str) -> Result {
    if holds { Ok(()) } else { Err(why.into()) }
}

/// Each value as on a command line, so a number or a date stays as it is written in the `file`.
fn words(
    file: &str,
    table: Option<BTreeMap<String, Spanned<toml::Value>>>,
    check: impl Fn(&str, &str) -> Result,
) -> Result<BTreeMap<String, String>, Mistake> {
    let word = |(name, value): (String, Spanned<toml::Value>)| {
        let text = match value.get_ref() {
            toml::Value::String(text) => text.clone(),
            toml::Value::Array(_) | toml::Value::Table(_) => serde_json::json!(value.get_ref()).to_string(),
            _ => file[value.span()].into(),
        };
        checked(&value, |_| check(&name, &text)).map(|()| (name, text))
    };
    table.into_iter().flatten().map(word).collect()
}

fn check_option(name: &str, value: &str) -> Result {
    require(!OWN_OPTIONS.contains(&name), "the service chooses a pipeline's scopes and project")?;
    let given = GivenOptions::submitted(&[(name.into(), value.into())].into());
    given.and_then(|given| given.parse()).map(drop).map_err(|error| error.to_string())
}

impl Entry {
    fn check(self, text: &str, folder: &Path, name_place: NamePlace<'_>) -> Result<Pipeline, Mistake> {
        let name = checked(&self.name, |name| {
            let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
            let why = format!("a name has 1 to {NAME_BYTES_MAX} letters, digits, `-` and `_`");
            require(is_plain && (1..=NAME_BYTES_MAX).contains(&name.len()), &why).map(|()| name.clone())
        })?;
        let given_team = if_given(&self.team, |team| {
            let is_word = !team.is_empty() && !team.contains(|it: char| it.is_whitespace() || it.is_control());
            require(is_word, "a team's name is one word").map(|()| team.clone())
        })?;
        let repository = checked(&self.repository, |address| {
            require(
                !offshoot_run::secrets::has_login(address),
                "a repository's address can't hold a login: give a `token_file`",
            )?;
            Remote::outside_a_run(address, folder, None).map(|it| it.url)
        })?;
        let program = checked(&self.program, |path| {
            let path = path.trim_start_matches("./");
            offshoot_filetree::check_relative(path.as_bytes()).map(|()| path.to_owned())
        })?;
        let (forge, web_url) =
            (self.forge, |text: &str| text.parse::<reqwest::Url>().ok().filter(|it| it.scheme().starts_with("http")));
        let api_url = if_given(&self.api_url, |url| web_url(url).ok_or("expected an https:// URL".into()))?
            .or_else(|| Api::url_of(forge?, &web_url(&repository)?));
        let key_file = |path: &String| read_key(&folder.join(path)).map(|_| folder.join(path));
        let token_file = if_given(&self.token_file, |path| {
            let has_use = forge.map_or(web_url(&repository).is_some(), |_| api_url.is_some());
            require(
                has_use,
                "a token needs a `repository` such as https://HOST/OWNER/NAME.git, or a `forge` and its `api_url`",
            )?;
            key_file(path)
        })?;
        let hook_secret_file = if_given(&self.hook_secret_file, |path| {
            require(forge.is_some(), "hooks need a `forge`").and_then(|()| key_file(path))
        })?;
        let kind = |kind: &Kind| {
            require(*kind != Kind::Schedule, "`on` has push, pull_request and tag. A `schedule` counts by itself")?;
            require(*kind != Kind::PullRequest || forge.is_some(), "pull requests need a `forge`").map(|()| *kind)
        };
        let on = match &self.on {
            Some(kinds) => kinds.iter().map(|it| checked(it, kind)).collect::<Result<_, _>>()?,
            None => Vec::from_iter([Kind::Push].into_iter().chain(forge.map(|_| Kind::PullRequest))),
        };
        let branch = |pattern: &String| check_branch(pattern).map(|()| pattern.clone());
        let zone = if_given(&self.time_zone, |zone| {
            require(zone_named(zone).is_some(), "expected a zone such as Europe/Berlin").map(|()| zone.clone())
        })?;
        let poll = if_given(&self.poll, |time| {
            offshoot_lang::parse_duration(time)
                .and_then(|time| require(time >= POLL_MIN, "that is too often").map(|()| time))
        })?;
        let secret = |(name, place): (String, Text)| {
            checked(&place, |place| offshoot_run::secrets::read_text(place, folder)).map(|_| (name, place.into_inner()))
        };
        let places = self.allow.iter().flatten().map(|place| checked(place, |place| name_place(place)));
        Ok(Pipeline {
            name,
            given_team,
            program,
            on,
            branches: self.branches.map(|names| names.iter().map(|it| checked(it, branch)).collect()).transpose()?,
            schedule: if_given(&self.schedule, |text| Schedule::new(text, zone.as_deref().unwrap_or("UTC")))?,
            poll: poll.unwrap_or(if hook_secret_file.is_some() { POLL_WITH_HOOKS } else { POLL_WITHOUT_HOOKS }),
            supersede: self.supersede.unwrap_or(true),
            forge,
            api_url,
            token_file,
            hook_secret_file,
            options: words(text, self.options, check_option)?,
            parameters: words(text, self.parameters, |name, _| require(name != "event", "the service gives `event`"))?,
            secrets: self.secrets.into_iter().flatten().map(secret).collect::<Result<_, _>>()?,
            places: places.collect::<Result<Vec<_>, _>>()?.concat(),
            approvers: self.approvers,
            repository,
            folder: folder.into(),
        })
    }
}

/// It is read for each use, so that it can be renewed. It blocks.
pub(crate) fn read_key(path: &Path) -> Result<String> {
    let text = offshoot_run::secrets::read_text(&format!("file:{}", path.display()), Path::new(""))?;
    require(!text.trim().contains(char::is_control), &format!("`{}` must have one line", path.display()))?;
    Ok(text.trim().into())
}

/// Refuses what other systems' patterns and lists mean something by, and what no branch can match.
fn check_branch(pattern: &str) -> Result {
    let is_foreign = |it: char| "?[]^$~:\\{}()|,".contains(it) || it.is_whitespace() || it.is_control();
    let is_plain = !pattern.starts_with('!')
        && !pattern.starts_with("refs/")
        && !pattern.contains(is_foreign)
        && pattern.split('/').all(|part| !part.is_empty() && !part.starts_with('.'));
    require(is_plain, "a branch is a name such as `main`, in which only `*` is special. List each one that is wanted")
}

pub(crate) fn key_of(name: &str, repository: &str) -> String {
    format!("{name}-{}", &blake3::hash(repository.as_bytes()).to_hex()[..16])
}

fn matches(pattern: &str, name: &str) -> bool {
    let Some((start, rest)) = pattern.split_once('*') else { return pattern == name };
    let (middle, end) = rest.rsplit_once('*').unwrap_or(("", rest));
    let inner = name.strip_prefix(start).and_then(|name| name.strip_suffix(end));
    inner.and_then(|inner| middle.split('*').try_fold(inner, |left, part| Some(left.split_once(part)?.1))).is_some()
}

impl Pipeline {
    pub fn team(&self) -> &str {
        self.given_team.as_ref().unwrap_or(&self.name)
    }

    /// What its heads and its mirror are kept under. With another repository, it starts afresh.
    pub fn key(&self) -> String {
        key_of(&self.name, &self.repository)
    }

    /// Names its login at its forge, which is what the forge's limits are for.
    pub fn account(&self) -> String {
        let origin = self.api_url.as_ref().map(|url| url.origin().ascii_serialization()).unwrap_or_default();
        let file = self.token_file.as_deref().map(|path| path.strip_prefix(&self.folder).unwrap_or(path));
        format!("{origin} {}", file.unwrap_or(Path::new("")).display())
    }

    /// The one that gets its statuses.
    pub fn forge_to_tell(&self) -> Option<Forge> {
        self.forge.filter(|_| self.token_file.is_some())
    }

    /// The files that hold its keys.
    pub fn key_files(&self) -> impl Iterator<Item = PathBuf> {
        let secrets = self.secrets.values().filter_map(|place| Some(self.folder.join(place.strip_prefix("file:")?)));
        secrets.chain(self.token_file.clone()).chain(self.hook_secret_file.clone())
    }

    /// What a change of this ref is, if that starts a run.
    pub fn kind_of(&self, name: &str) -> Option<Kind> {
        let kind = match name.strip_prefix("refs/heads/") {
            Some(branch) => (self.branches.is_none() || self.lists(branch)).then_some(Kind::Push),
            None if name.starts_with("refs/tags/") => Some(Kind::Tag),
            None => self.forge?.pull_number(name).map(|_| Kind::PullRequest),
        };
        kind.filter(|kind| self.on.contains(kind))
    }

    fn lists(&self, branch: &str) -> bool {
        self.branches.iter().flatten().any(|pattern| matches(pattern, branch))
    }

    /// The ref whose cache all others read. `default` is that which the repository names.
    pub fn main_ref(&self, default: Option<&str>) -> String {
        let default = default.and_then(|name| name.strip_prefix("refs/heads/"));
        let first = self.branches.iter().flatten().find(|pattern| !pattern.contains('*')).map(String::as_str);
        format!("refs/heads/{}", default.filter(|name| self.lists(name)).or(first).or(default).unwrap_or("main"))
    }

    /// Whether a run gets the pipeline's secrets, places and approvers.
    pub fn protects(&self, kind: Kind, name: &str, default: Option<&str>) -> bool {
        match kind {
            Kind::PullRequest => false,
            Kind::Tag => true,
            Kind::Push | Kind::Schedule if self.branches.is_none() => default == Some(name),
            Kind::Push | Kind::Schedule => name.strip_prefix("refs/heads/").is_some_and(|branch| self.lists(branch)),
        }
    }

    /// That of a web server.
    pub fn origin(&self) -> Option<String> {
        let url = self.repository.parse::<reqwest::Url>().ok().filter(|url| url.scheme().starts_with("http"));
        url.map(|url| url.origin().ascii_serialization())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    const LEAST: &str =
        "[[pipeline]]\nname = \"web\"\nrepository = \"https://git.example.test/acme/web.git\"\nprogram = \"ci.flow\"\n";

    fn read(text: &str) -> Result<Vec<Pipeline>> {
        parse(text, Path::new("/nowhere/p.toml"), &|place| Ok(vec![place.into()]), &|_, _| Ok(()))
    }

    pub fn with(more: &str) -> Pipeline {
        read(&format!("{LEAST}{more}")).unwrap().remove(0)
    }

    #[test]
    fn a_mistake_is_refused_with_its_line() {
        for (line, expected) in [
            ("brnaches = []", "unknown field `brnaches`"),
            ("on = [\"merge\"]", "unknown variant `merge`"),
            ("on = [\"pull_request\"]", "need a `forge`"),
            ("schedule = \"3 * *\"", "five fields"),
            ("schedule = \"0 0 30 2 *\"", "is cron"),
            ("time_zone = \"Mars\"", "a zone such as"),
            ("token_file = \"gone\"", "/nowhere/gone"),
            ("secrets = { key = \"hunter2\" }", "env:VARIABLE or file:PATH"),
            ("options = { cache-scope = \"main\" }", "the service chooses"),
            ("options = { memory = \"lots\" }", "lots"),
            ("branches = [\"refs/heads/main\"]", "a name such as"),
            ("branches = ['*', '!dependabot/*']", "a name such as"),
            ("branches = ['{main,dev}']", "a name such as"),
            ("branches = ['main,dev']", "a name such as"),
            ("branches = ['main|dev']", "a name such as"),
            ("branches = ['release/.*']", "a name such as"),
            ("branches = ['release/']", "a name such as"),
            ("name = \"twice\"", "duplicate"),
        ] {
            let error = read(&format!("{LEAST}\n{line}\n")).unwrap_err();
            assert!(error.contains("line 6: ") && error.contains(expected) && !error.contains("hunter2"), "{error}");
        }
        assert!(read(&LEAST.repeat(2)).unwrap_err().contains("line 6: there is already"));
        let with_login = read(&LEAST.replace("//", "//me:hunter2@")).unwrap_err();
        assert!(with_login.contains("line 3") && !with_login.contains("hunter2"));
        assert_eq!(read(&format!("\u{feff}{}", LEAST.replace('\n', "\r\n"))).unwrap()[0].name, "web");
    }

    #[test]
    fn a_parameter_stays_as_it_is_written() {
        let given = "parameters = { a = 3.10, b = 2026-03-01, c = 0x10, d = true, e = [1, 'x'] }";
        let marked = read(&format!("\u{feff}{LEAST}{given}")).unwrap().remove(0);
        for pipeline in [with(given), marked] {
            assert_eq!(
                Vec::from_iter(pipeline.parameters.values()),
                ["3.10", "2026-03-01", "0x10", "true", "[1,\"x\"]"]
            );
        }
    }

    #[test]
    fn only_listed_branches_or_else_the_default_one_are_protected() {
        let (open, listed) = (with(""), with("branches = [\"trunk\", \"release/*-lts\"]"));
        let protected = |pipeline: &Pipeline, default| {
            ["main", "trunk", "trunk2", "release/1-lts", "release/1", "release-lts"]
                .map(|name| pipeline.protects(Kind::Push, &format!("refs/heads/{name}"), default))
        };
        assert_eq!(protected(&open, Some("refs/heads/main")), [true, false, false, false, false, false]);
        assert_eq!(protected(&open, None), [false; 6]);
        assert_eq!(protected(&listed, Some("refs/heads/main")), [false, true, false, true, false, false]);
        assert!(!listed.protects(Kind::PullRequest, "refs/heads/trunk", None));
        assert_eq!([open.kind_of("refs/heads/x"), listed.kind_of("refs/heads/x")], [Some(Kind::Push), None]);
        assert_eq!(listed.main_ref(Some("refs/heads/main")), "refs/heads/trunk");
    }
}
