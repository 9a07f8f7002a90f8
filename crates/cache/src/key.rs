//! What an entry is filed under: a digest of each thing that the program gives the command, by its name.

use offshoot_graph::{Bodies, CacheRequest, CommandSpec};
use offshoot_os::Locale;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use std::collections::{BTreeMap, BTreeSet};

pub type Digest = [u8; 32];

/// It is saved beside the entries, to say what has changed at the next miss.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Key(BTreeMap<String, Digest>);

/// What a key has besides the command itself.
pub struct Circumstances<'a> {
    pub team: &'a str,
    pub scope: &'a str,
    pub platform: &'a str,
    /// Whether engines are started on this machine, which grants any `tags` and `gpus`.
    pub is_local: bool,
    /// Of the store that `mounted` objects are in.
    pub endpoint: &'a str,
    pub provided: offshoot_blobs::Provided,
    pub locale: &'a Locale,
    /// The digest of each input.
    pub inputs: &'a [String],
    /// Random and the cache's own, if the command has secrets. Without it, no guess at one can be tried on a key.
    pub salt: Digest,
}

fn fields(spec: &CommandSpec) -> Map<String, Value> {
    match json!(spec) {
        Value::Object(fields) => fields,
        _ => unreachable!("it is a struct"),
    }
}

/// It then depends on all of the run's secrets.
pub(crate) fn gives_masked_stderr(spec: &CommandSpec, request: &CacheRequest) -> bool {
    !spec.hidden.is_empty() && matches!(request.outputs, [_, true, _])
}

impl Key {
    pub fn new(spec: &CommandSpec, request: &CacheRequest, around: &Circumstances<'_>) -> Self {
        // What has its default is left out, so that a new option changes no key.
        let (mut parts, defaults) = (fields(&spec.keyed()), fields(&CommandSpec::default()));
        parts.retain(|name, value| defaults.get(name) != Some(value));
        for (option, digest) in spec.inputs().iter().zip(around.inputs) {
            let part = parts.entry(option.row().name).or_insert(Value::Null);
            *part = json!([part.take(), digest]);
        }
        if gives_masked_stderr(spec, request) {
            parts.insert("hidden".into(), json!(BTreeSet::from_iter(&spec.hidden)));
        }
        // The log hides secrets, and has `stdout` if that is unread.
        let others = [
            ("secrets", json!(spec.secrets)),
            ("read", json!(request.outputs)),
            ("engine", json!(request.needs)),
            ("granted", json!(around.is_local && request.asks_for_kind_of_host())),
            ("mounted", json!((spec.mounted == Some(Bodies::Locators)).then_some(around.endpoint))),
            ("provided", json!(around.provided)),
            ("platform", json!(around.platform)),
            ("locale", json!(around.locale)),
            ("scope", json!((around.team, around.scope))),
        ];
        let mut hashers: BTreeMap<String, blake3::Hasher> = BTreeMap::new();
        for (name, value) in
            parts.iter().map(|(name, value)| (&**name, value)).chain(others.iter().map(|(name, value)| (*name, value)))
        {
            let hasher = hashers.entry(known_as(name)).or_insert_with(|| blake3::Hasher::new_keyed(&around.salt));
            serde_json::to_writer(hasher, &(name, value)).expect("it is plain data");
        }
        Self(hashers.into_iter().map(|(name, hasher)| (name, hasher.finalize().into())).collect())
    }

    pub fn digest(&self) -> Digest {
        // A new number retires all entries, which then leave as others are added.
        blake3::derive_key("offshoot cache results 8", json!(self).to_string().as_bytes())
    }

    pub fn name(&self) -> String {
        blake3::Hash::from_bytes(self.digest()).to_hex().to_string()
    }

    /// The parts in which the two differ, as a user knows them.
    pub fn changes_from<'a>(&'a self, earlier: &'a Self) -> Vec<&'a str> {
        let names: BTreeSet<&String> = self.0.keys().chain(earlier.0.keys()).collect();
        names.into_iter().filter(|&name| self.0.get(name) != earlier.0.get(name)).map(String::as_str).collect()
    }
}

fn known_as(field: &str) -> String {
    match field {
        "argv" | "later_steps" | "scripts" => "the command".into(),
        "step_settings" => "a step's own settings".into(),
        "env" | "secrets" => "`env`".into(),
        "hidden" => "the secrets that `stderr` hides".into(),
        "read" | "kept_form" => "what is read of it".into(),
        "engine" => "what it asks of its engine".into(),
        "granted" => "whether a host had its `tags` and `gpus`".into(),
        "provided" => "the program's file or a variable that is passed on".into(),
        "platform" => "the system or processor".into(),
        "locale" => "the time zone, locale or umask".into(),
        option => format!("`{option}`"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::{CacheTask, FileForm, Needs};

    #[derive(Clone)]
    struct Case {
        spec: CommandSpec,
        request: CacheRequest,
        team: &'static str,
        scope: &'static str,
        platform: &'static str,
        is_local: bool,
        locale: Locale,
        inputs: Vec<String>,
        salt: Digest,
    }

    fn key_after(change: fn(&mut Case)) -> Key {
        let spec = CommandSpec {
            argv: vec!["ab".into(), "c".into()],
            stdin: true,
            pipes: vec!["p".into(), "q".into()],
            env: vec![("A".into(), "b".into())],
            check: Some(vec![0]),
            ..CommandSpec::default()
        };
        let request = CacheRequest {
            task: CacheTask::Fetch,
            outputs: [true, false, false],
            steps: vec![],
            awaited: Default::default(),
            name: "a".into(),
            needs: None,
            identity: [0; 32],
            step: [0; 16],
        };
        let inputs = ["1", "2", "3"].map(String::from).into();
        let mut case = Case {
            spec,
            request,
            team: "",
            scope: "",
            platform: "linux-x86_64",
            is_local: false,
            locale: Locale::new(),
            inputs,
            salt: [0; 32],
        };
        change(&mut case);
        let Case { spec, request, team, scope, platform, is_local, locale, inputs, salt } = &case;
        Key::new(
            spec,
            request,
            &Circumstances {
                team,
                scope,
                platform,
                is_local: *is_local,
                endpoint: "",
                provided: Default::default(),
                locale,
                inputs,
                salt: *salt,
            },
        )
    }

    #[test]
    fn a_preference_is_in_no_key() {
        assert_eq!(json!(Needs { prefer: ["spot".into()].into(), ..Needs::default() }), json!(Needs::default()));
    }

    #[test]
    fn all_that_can_change_a_result_gives_a_key_of_its_own() {
        let changes: &[fn(&mut Case)] = &[
            |_| {},
            |it| it.spec.argv = vec!["a".into(), "bc".into()],
            |it| it.spec.argv = vec!["abc".into()],
            |it| it.spec.argv.push("".into()),
            |it| it.spec.argv[1] = b"\xff"[..].into(),
            |it| it.spec.argv[1] = b"\xfe"[..].into(),
            |it| it.spec.later_steps = vec![it.spec.argv.split_off(1)],
            |it| it.spec.scripts = vec![0],
            |it| it.spec.env[0].1 = "c".into(),
            |it| it.spec.env[0] = ("Ab".into(), "".into()),
            |it| it.spec.env.clear(),
            |it| it.spec.secrets = vec!["b".into()],
            |it| it.spec.pipes.reverse(),
            |it| (it.spec.stdin, it.spec.files) = (false, true),
            |it| it.spec.keep = vec!["x".into()],
            |it| it.spec.keep_optional = vec!["x".into()],
            |it| it.spec.emit = vec!["x".into()],
            |it| it.spec.check = None,
            |it| it.spec.log = true,
            |it| it.spec.kept_form = FileForm::Tree,
            |it| it.inputs[0] = "4".into(),
            |it| it.inputs[2] = "4".into(),
            |it| it.inputs.swap(0, 1),
            |it| it.inputs.swap(1, 2),
            |it| it.request.outputs[1] = true,
            |it| it.request.needs = Some(Needs::default()),
            |it| it.request.needs = Some(Needs { image: Some("a".into()), ..Needs::default() }),
            |it| it.request.needs = Some(Needs { tags: vec!["a".into()], ..Needs::default() }),
            |it| it.request.needs = Some(Needs { gpus: Some(1), ..Needs::default() }),
            |it| (it.request.needs, it.is_local) = (Some(Needs { tags: vec!["a".into()], ..Needs::default() }), true),
            |it| (it.request.needs, it.is_local) = (Some(Needs { gpus: Some(1), ..Needs::default() }), true),
            |it| it.platform = "linux-aarch64",
            |it| _ = it.locale.insert("TZ".into(), "Asia/Tokyo".into()),
            |it| it.team = "other",
            |it| it.scope = "other",
            |it| it.salt[0] = 1,
        ];
        let names: BTreeSet<String> = changes.iter().map(|&change| key_after(change).name()).collect();
        assert_eq!(names.len(), changes.len());
    }

    #[test]
    fn a_commands_place_and_patience_are_no_part_of_it() {
        let moved = key_after(|it| {
            (it.request.name, it.request.task) = ("b[3]/sh".into(), CacheTask::Keep);
            (it.spec.retries, it.spec.timeout) = (2, Some(std::time::Duration::MAX));
        });
        assert_eq!(moved, key_after(|_| {}));
    }

    #[test]
    fn a_miss_can_name_what_changed() {
        let later = key_after(|it| (it.inputs[0], it.spec.keep) = ("4".into(), vec!["x".into()]));
        assert_eq!(later.changes_from(&key_after(|_| {})), ["`keep`", "`stdin`"]);
    }
}
