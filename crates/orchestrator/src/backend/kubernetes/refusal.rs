//! Whether asking the API server for the same pod again can help.

use crate::backend::remote::Refusal;
use reqwest::StatusCode;

/// What a server says until it has loaded its roles, and admission while a new namespace or quota is being set up. A
/// role that is really missing reads the same, so that is reported at the run's deadline.
const SETTING_UP: [&str; 4] =
    ["cannot create resource", "status unknown for quota", "error looking up service account", "not yet ready"];

pub(super) fn judge(status: StatusCode, reason: String) -> Refusal {
    let is_rejection =
        [StatusCode::BAD_REQUEST, StatusCode::FORBIDDEN, StatusCode::UNPROCESSABLE_ENTITY].contains(&status);
    if !is_rejection || SETTING_UP.iter().any(|words| reason.contains(words)) {
        Refusal::Passing(reason)
    } else if reason.contains("exceeded quota") && !exceeds_whole_quota(&reason) {
        Refusal::Full(reason)
    } else {
        Refusal::Lasting(reason)
    }
}

/// The reason ends like `requested: cpu=2,pods=1, used: cpu=3,pods=9, limited: cpu=4,pods=9`.
fn exceeds_whole_quota(reason: &str) -> bool {
    let amounts = |label| {
        let list = reason.split_once(label).and_then(|(_, rest)| rest.split(", ").next()).unwrap_or_default();
        list.split(',').map(|pair| quantity(pair.split_once('=')?.1))
    };
    amounts("requested: ").zip(amounts("limited: ")).any(|(requested, limit)| limit.is_some() && requested > limit)
}

fn quantity(text: &str) -> Option<f64> {
    let (number, unit) = text.split_at(text.trim_end_matches(char::is_alphabetic).len());
    let (prefix, base) = unit.strip_suffix('i').map_or((unit, 1000_f64), |prefix| (prefix, 1024.0));
    let power =
        ["m", "", "k", "M", "G", "T", "P", "E"].iter().position(|it| *it == prefix).or((prefix == "K").then_some(2))?;
    Some(number.parse::<f64>().ok()? * base.powi(power as i32 - 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quota_is_waited_for_only_if_the_pod_could_ever_fit_it() {
        let judged = |amounts: &str| judge(StatusCode::FORBIDDEN, format!("exceeded quota: q, requested: {amounts}"));
        assert!(matches!(
            judged("cpu=500m,memory=1Gi, used: cpu=2,memory=1G, limited: cpu=2,memory=1100M"),
            Refusal::Full(_)
        ));
        assert!(matches!(
            judged("cpu=500m,memory=1Gi, used: cpu=2,memory=1G, limited: cpu=2,memory=1G"),
            Refusal::Lasting(_)
        ));
        assert!(matches!(judge(StatusCode::FORBIDDEN, "status unknown for quota: q".into()), Refusal::Passing(_)));
        assert!(matches!(judge(StatusCode::BAD_GATEWAY, String::new()), Refusal::Passing(_)));
    }

    #[test]
    fn a_server_that_has_yet_to_load_its_roles_is_asked_again() {
        let judged = |reason: &str| judge(StatusCode::FORBIDDEN, reason.into());
        let no_role = r#"pods is forbidden: User "orchestrator" cannot create resource "pods" in API group """#;
        assert!(matches!(judged(no_role), Refusal::Passing(_)));
        assert!(matches!(judged(r#"pods "a" is forbidden: violates PodSecurity"#), Refusal::Lasting(_)));
    }
}
