//! The settings that every orchestrator has.

use offshoot_graph::Needs;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::path::PathBuf;

/// A day: longer than any deadline is likely to be.
const DELAY_SECONDS_MAX: f64 = 86_400.0;

/// The default starts every engine at once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct LocalOptions {
    /// Delay each engine's start by this many seconds, drawn uniformly, as in 0.5..20
    #[arg(long, value_name = "MIN..MAX", value_parser = parse_delay, default_value = "0..0", hide_default_value = true)]
    pub delay: Range<f64>,
    /// Refuse this share of requests for engines, from 0 to 1
    #[arg(long, value_name = "SHARE", value_parser = parse_share, default_value_t, hide_default_value = true)]
    pub refuse: f64,
    /// The most engines at once
    #[arg(long, value_name = "N")]
    pub capacity: Option<u32>,
    /// The seed for delays and refusals
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// The most engines of one kind at once: TAG=N, os:NAME=N, arch:NAME=N, image:NAME=N or gpus:any=N. May be repeated
    #[arg(long = "quota", value_name = "KIND=N")]
    pub quotas: Vec<Quota>,
    /// The most engines started in a second
    #[arg(long, value_name = "N", value_parser = parse_rate)]
    pub starts_per_second: Option<f64>,
    /// Where engines get their folders, on a real disk [default: in a run's state folder, or /var/tmp for a service]
    #[arg(long, value_name = "DIR", env = "OFFSHOOT_SCRATCH")]
    pub scratch: Option<PathBuf>,
    /// The program and arguments that start an engine. If empty, this program with `engine`.
    #[arg(skip)]
    pub engine_command: Vec<String>,
}

/// A limit on the engines that are among a kind, as [`offshoot_fleet::is_among`] defines it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub among: Needs,
    pub engines: u32,
}

impl std::str::FromStr for Quota {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "expected a kind and a number, as in gpu=2 or os:linux=8";
        let (kind, engines) = text.rsplit_once('=').filter(|(kind, _)| !kind.is_empty()).ok_or(FORM)?;
        let mut among = Needs::default();
        match kind.split_once(':') {
            Some(("os", name)) => among.os = Some(name.to_owned()),
            Some(("arch", name)) => among.arch = Some(offshoot_graph::architecture(name)),
            Some(("image", name)) => among.image = Some(name.to_owned()),
            Some(("gpus", "any")) => among.gpus = Some(1),
            _ => among.tags.push(kind.to_owned()),
        }
        Ok(Self { among, engines: engines.parse().map_err(|_| FORM)? })
    }
}

fn parse_delay(text: &str) -> Result<Range<f64>, &'static str> {
    let (min, max) = text.split_once("..").unwrap_or((text, text));
    match (min.parse(), max.parse()) {
        (Ok(min), Ok(max)) if 0.0 <= min && min <= max && max <= DELAY_SECONDS_MAX => Ok(min..max),
        _ => Err("expected the least and most seconds, up to a day, as in 0.5..20"),
    }
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("expected a number from 0 to 1")
}

fn parse_rate(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|rate| *rate >= 0.001).ok_or("expected a number that is at least 0.001")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_delays() {
        assert_eq!(parse_delay("0.5..20"), Ok(0.5..20.0));
        assert_eq!(parse_delay("3"), Ok(3.0..3.0));
        for wrong in ["", "2..1", "-1..2", "1..inf", "NaN", "1..", "1s..2s"] {
            assert!(parse_delay(wrong).is_err(), "{wrong}");
        }
    }

    #[test]
    fn parses_quotas() {
        let shown = |text: &str| text.parse().map(|quota: Quota| format!("{} {}", quota.among, quota.engines));
        assert_eq!(shown("gpu=2").unwrap(), r#"engine(tags: ["gpu"]) 2"#);
        assert_eq!(shown("zone=a=2").unwrap(), r#"engine(tags: ["zone=a"]) 2"#);
        assert_eq!(shown("image:debian:13=0").unwrap(), r#"engine(image: "debian:13") 0"#);
        assert!(shown("gpu").is_err() && shown("=2").is_err() && shown("gpu=-1").is_err());
    }
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct IsolationOptions {
    /// Keep teams from each other and from this machine, and refuse what can't be. It needs Linux, root, `ip` and `nft`
    #[arg(long, help_heading = "Isolation")]
    pub isolate: bool,
    /// A folder of this machine that all isolated commands may read, such as /opt/tools. It can be given many times
    #[arg(long, value_name = "DIR", requires = "isolate", value_parser = parse_exposed, help_heading = "Isolation")]
    pub expose: Vec<PathBuf>,
}

impl IsolationOptions {
    /// `None` without isolation.
    pub fn exposed(&self) -> Option<Vec<PathBuf>> {
        self.isolate.then(|| self.expose.clone())
    }
}

fn parse_exposed(text: &str) -> Result<PathBuf, &'static str> {
    match PathBuf::from(text) {
        path if !path.is_absolute() || !path.is_dir() || path.iter().any(|name| name == "..") => {
            Err("expected a folder's absolute path, with no `..`")
        }
        path if path.parent().is_none() || ["/dev", "/offshoot", "/proc"].iter().any(|own| path.starts_with(own)) => {
            Err("each sandbox has its own")
        }
        path => Ok(path),
    }
}
