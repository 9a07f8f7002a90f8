//! What a hand-off asks of an engine.

use crate::{EvalError, Expr, Value};
use serde::{Deserialize, Serialize};

/// A kind of engine. Two hand-offs with equal needs can use the same engine.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Needs {
    /// Sorted, without repeats.
    pub tags: Vec<String>,
    pub os: Option<String>,
    pub cpus: Option<u64>,
    /// In bytes.
    pub memory: Option<u64>,
    /// In bytes.
    pub disk: Option<u64>,
    pub gpus: Option<u64>,
    pub image: Option<String>,
    /// As [`architecture`] spells it.
    pub arch: Option<String>,
    /// If it shares its one GPU, how much of that it needs.
    pub gpu_thousandths: Option<u64>,
    /// Tags that are wanted but not needed, sorted. No key has them, so only [`with_preference`] serializes them.
    #[serde(skip)]
    pub prefer: Box<[String]>,
    /// Whether a pool gives it one item at a time, whatever its `slots`. Only that pool knows this.
    #[serde(skip)]
    pub has_one_slot: bool,
}

/// [`Needs`] before it is evaluated. But for `tags` and `prefer`, each may give an optional value, and `memory` a list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NeedsExpr {
    pub tags: Option<Expr>,
    pub os: Option<Expr>,
    pub cpus: Option<Expr>,
    pub memory: Option<Expr>,
    pub disk: Option<Expr>,
    pub gpus: Option<Expr>,
    pub image: Option<Expr>,
    pub arch: Option<Expr>,
    pub gpu_thousandths: Option<Expr>,
    pub prefer: Option<Expr>,
}

/// For `#[serde(with)]`, on the way to and from a run's broker.
pub mod with_preference {
    use super::Needs;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(needs: &Needs, to: S) -> Result<S::Ok, S::Error> {
        (needs, &needs.prefer).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Needs, D::Error> {
        Deserialize::deserialize(from).map(|(needs, prefer)| Needs { prefer, ..needs })
    }
}

/// The one name of a kind of processor that goes by several. It is the one that Kubernetes and images use.
pub fn architecture(name: &str) -> String {
    match &*name.trim().to_ascii_lowercase() {
        "x86_64" | "x86-64" | "x64" => "amd64",
        "aarch64" => "arm64",
        "x86" | "i386" | "i686" => "386",
        other => other,
    }
    .into()
}

pub fn own_architecture() -> String {
    architecture(std::env::consts::ARCH)
}

/// A system and a processor, as [`Needs`] spells them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Platform {
    pub os: String,
    pub arch: String,
}

impl Platform {
    pub fn own() -> Self {
        Self { os: std::env::consts::OS.into(), arch: own_architecture() }
    }
}

impl std::fmt::Display for Platform {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-{}", self.os, self.arch)
    }
}

impl Needs {
    /// Of all its tags, `os`, `arch` and `image` together. Every request for an engine carries them.
    const TEXT_BYTES_MAX: usize = 1024;

    pub const WHOLE_GPU: u64 = 1000;

    /// The tag `gpu` stands for one, unless it says otherwise.
    pub fn gpu_count(&self) -> u64 {
        self.gpus.unwrap_or_else(|| self.tags.iter().any(|tag| tag == "gpu").into())
    }

    pub fn has_gpus(&self) -> bool {
        self.gpu_count() > 0
    }

    /// How much of each of its GPUs it takes.
    pub fn gpu_share(&self) -> u64 {
        self.gpu_thousandths.filter(|_| self.gpus == Some(1)).map_or(Self::WHOLE_GPU, |it| it.clamp(1, Self::WHOLE_GPU))
    }

    /// What an orchestrator is asked for: the preferred tags are either demanded or left out.
    pub fn to_ask_for(&self, is_preferring: bool) -> Self {
        let tags =
            std::collections::BTreeSet::from_iter(self.tags.iter().chain(self.prefer.iter().filter(|_| is_preferring)));
        Self { tags: tags.into_iter().cloned().collect(), prefer: Box::default(), ..self.clone() }
    }

    /// As the keys of the cache and of `--reuse` have it. With enough memory, more changes no result.
    pub fn keyed(self) -> Self {
        Self { memory: None, ..self }
    }

    pub fn is_too_long(&self) -> bool {
        self.tags
            .iter()
            .chain(&self.prefer)
            .chain(&self.os)
            .chain(&self.arch)
            .chain(&self.image)
            .map(String::len)
            .sum::<usize>()
            > Self::TEXT_BYTES_MAX
    }
}

/// An optional value is a list, and so is a value with its default.
fn first_given(value: &Value) -> Option<Value> {
    if let Value::List(choices) = value { choices.iter().find_map(first_given) } else { Some(value.clone()) }
}

impl NeedsExpr {
    /// The most sizes in a `memory`.
    pub const MEMORY_SIZES_MAX: usize = 16;

    /// The sizes that follow the first, for commands that pass it. Any that is no larger than one before it is left out.
    pub fn larger_memories(&self, eval: impl Fn(&Expr) -> Result<Value, EvalError>) -> Result<Vec<u64>, EvalError> {
        let Some(Value::List(sizes)) = self.memory.as_ref().map(eval).transpose()? else { return Ok(Vec::new()) };
        if sizes.len() > Self::MEMORY_SIZES_MAX {
            return Err(EvalError::TooLarge(format!("`memory` has over {} sizes", Self::MEMORY_SIZES_MAX)));
        }
        let mut rising = Vec::new();
        for size in sizes.iter() {
            let size = size.at_least(0, "memory")?;
            // 0 is no limit, so nothing is larger.
            rising.extend(rising.last().is_none_or(|&last| (1..size).contains(&last)).then_some(size));
        }
        Ok(rising.into_iter().skip(1).collect())
    }

    /// Has it ask for this system and processor, where it gives none and `condition` holds.
    pub fn default_to(&mut self, platform: &Platform, condition: &Expr) {
        for (need, default) in [(&mut self.os, &platform.os), (&mut self.arch, &platform.arch)] {
            let (default, nothing) = (Expr::Const(Value::string(default.clone())), Expr::List(Vec::new()));
            let default = Expr::If(condition.clone().into(), default.into(), nothing.into());
            *need = Some(Expr::List(need.take().into_iter().chain([default]).collect()));
        }
    }

    pub fn evaluate(&self, eval: impl Fn(&Expr) -> Result<Value, EvalError>) -> Result<Needs, EvalError> {
        let value = |expr: &Option<Expr>| expr.as_ref().map(&eval).transpose();
        let single = |expr| Ok(value(expr)?.as_ref().and_then(first_given));
        let text = |expr| Ok(single(expr)?.as_ref().map(Value::to_text));
        let amount = |what, expr| single(expr)?.map(|amount| amount.at_least(0, what)).transpose();
        let tags = |expr| {
            let mut tags = Vec::from_iter(value(expr)?.iter().flat_map(Value::as_slice).map(Value::to_text));
            tags.sort();
            tags.dedup();
            Ok::<_, EvalError>(tags)
        };
        let needs = Needs {
            tags: tags(&self.tags)?,
            prefer: tags(&self.prefer)?.into(),
            os: text(&self.os)?,
            arch: text(&self.arch)?.as_deref().map(architecture),
            image: text(&self.image)?,
            cpus: amount("cpus", &self.cpus)?,
            memory: amount("memory", &self.memory)?,
            disk: amount("disk", &self.disk)?,
            gpus: amount("gpus", &self.gpus)?,
            gpu_thousandths: amount("gpus", &self.gpu_thousandths)?,
            has_one_slot: false,
        };
        self.larger_memories(&eval)?;
        if needs.is_too_long() {
            let most = Needs::TEXT_BYTES_MAX;
            return Err(EvalError::TooLarge(format!("an engine's `tags`, `os`, `arch` and `image` pass {most} bytes")));
        }
        Ok(needs)
    }
}

/// As a program would write it.
impl std::fmt::Display for Needs {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let tags = (!self.tags.is_empty()).then(|| format!("tags: {:?}", self.tags));
        let texts = [("os", &self.os), ("arch", &self.arch), ("image", &self.image)];
        let texts = texts.into_iter().filter_map(|(name, text)| Some(format!("{name}: {:?}", text.as_ref()?)));
        let amounts = [("cpus", self.cpus), ("memory", self.memory), ("disk", self.disk)];
        let gpus =
            self.gpus.map(|count| format!("gpus: {}", count as f64 * self.gpu_share() as f64 / Self::WHOLE_GPU as f64));
        let amounts = amounts.into_iter().filter_map(|(name, amount)| Some(format!("{name}: {}", amount?)));
        write!(f, "engine({})", tags.into_iter().chain(texts).chain(amounts).chain(gpus).collect::<Vec<_>>().join(", "))
    }
}
