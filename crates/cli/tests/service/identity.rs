//! `identity(audience)`, and what verifies its tokens.

use crate::object_storage::seaweed::ports;
use crate::support::{Process, Service, answer, assert_contains, eventually};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use reqwest::Method;
use serde_json::{Value, json};
use std::process::{Command, Stdio};

/// Its output is the token.
pub const GIVING: &str = r#"
treatment main(audience: String = "cloud") { sh('''printf %s "$T"''', env: { T: identity(audience) }) on engine() | stdout() }"#;

/// Its header and its claims.
pub fn parts(token: &str) -> [Value; 2] {
    [0, 1].map(|index| {
        serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(index).unwrap()).unwrap()).unwrap()
    })
}

fn token(service: &Service, audience: &str) -> String {
    service.write("giving.flow", GIVING);
    service
        .command(
            &["submit", "giving.flow", &format!("audience={audience}"), "--wait", "--label=ref=refs/heads/main"],
            0,
        )
        .0
}

#[test]
fn each_attempt_gets_its_own_token_through_a_restart_of_the_service_and_no_log_shows_one() {
    let mut service = Service::new(&[]);
    service.write("a.hold", "");
    service.write(
        "p.flow",
        r#"treatment main(gate: String) {
            let token = sh('''
                echo "$T" >> "$G.tokens"; echo "its token is $T" >&2; echo >> "$G.starts"
                while [ -e "$G.hold" ]; do sleep 0.05; done
                [ -e "$G.failed" ] || { touch "$G.failed"; exit 1; }
                echo "$T"
            ''', env: { T: identity("cloud"), G: gate }, retries: 1) on engine()
            token | sh("cat >&2")
        }"#,
    );
    let id = service.command(&["submit", "p.flow", &service.gate("a"), "--single"], 0).0.trim().to_owned();
    service.await_starts("a", 1);
    answer(service.request(Method::POST, &format!("/v1/identities/{id}")).body("cloud"), 401);
    service.kill();
    service.release("a");
    let events = service.run_path(&id, "events.jsonl");
    eventually("the retry", || {
        std::fs::read_to_string(&events).unwrap().contains(r#""outcome":"failed""#).then_some(())
    });
    service.start(&[]);
    let team = service.expect(&id, "succeeded")["team"].take();
    let (tokens, log) = (service.read("a.tokens"), service.text(&format!("/v1/runs/{id}/stderr")));
    let [first, second] = Vec::from_iter(tokens.lines())[..] else { panic!("{tokens}") };
    assert!(
        first != second && log.contains("its token is ***\n") && !log.contains(first) && !log.contains(second),
        "{log}"
    );
    let claims = &parts(second)[1];
    assert_eq!(
        [&claims["iss"], &claims["aud"], &claims["run"], &claims["team"]],
        [&json!(service.url), &json!("cloud"), &json!(id), &team]
    );
    assert_eq!(claims["exp"].as_u64().unwrap() - claims["iat"].as_u64().unwrap(), 900);
    service.write("giving.flow", GIVING);
    assert_contains(service.command(&["run", "giving.flow"], 1).1, "Only a service gives an `identity`");
}

#[test]
fn the_signing_key_is_rotated_with_the_key_for_secrets() {
    let (mut service, [old, new]) = (Service::stopped(), ["the-old-key-for-secrets", "the-new-key-for-secrets"]);
    service.write("keys", old);
    service.start(&["--secrets-key-file=keys"]);
    let published = |keys: String| {
        service.write("keys", &keys);
        let listed = answer(service.anonymous(Method::GET, "/.well-known/jwks.json"), 200)["keys"].take();
        let ids = Vec::from_iter(listed.as_array().unwrap().iter().map(|key| key["kid"].clone()));
        let [header, claims] = parts(&token(&service, "cloud"));
        assert!(header["kid"] == ids[0] && claims.get("ref").is_none());
        ids
    };
    let both = published(format!("{old}\n{new}"));
    assert_eq!(published(format!("{new}\n{old}")), [both[1].clone(), both[0].clone()]);
    assert_eq!(published(new.into()), both[1..]);
}

#[test]
#[ignore = "needs `minio` on PATH"]
fn minio_gives_keys_for_a_token_but_not_for_another_audience_or_a_changed_claim() {
    let (mut service, port) = (Service::stopped(), ports::reserve());
    // The team has the name of one of MinIO's policies.
    service.write(".offshoot/service/token", "the-long-token-of-ana ana readonly");
    service.start(&[]);
    let mut minio = Command::new("minio");
    minio
        .args(["server", "store", "--certs-dir=certs", &format!("--address=127.0.0.1:{port}")])
        .current_dir(&service.folder);
    minio.env("MINIO_IDENTITY_OPENID_CONFIG_URL", format!("{}/.well-known/openid-configuration", service.url));
    minio.envs([("MINIO_IDENTITY_OPENID_CLIENT_ID", "minio"), ("MINIO_IDENTITY_OPENID_CLAIM_NAME", "team")]);
    minio
        .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off"), ("no_proxy", "*")])
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    let _minio = Process(minio.spawn().unwrap());
    let http = reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let exchange = |token: &str| {
        let url = format!(
            "http://127.0.0.1:{port}/?Action=AssumeRoleWithWebIdentity&Version=2011-06-15&WebIdentityToken={token}"
        );
        http.post(url)
            .header("content-type", "application/x-www-form-urlencoded")
            .send()
            .and_then(|it| it.text())
            .unwrap_or_default()
    };
    let own = token(&service, "minio");
    eventually("its keys", || exchange(&own).contains("<SecretAccessKey>").then_some(()));
    let (mut claims, pieces) = (parts(&own)[1].take(), Vec::from_iter(own.split('.')));
    claims["team"] = "readwrite".into();
    let changed = [pieces[0], &BASE64_URL_SAFE_NO_PAD.encode(claims.to_string()), pieces[2]].join(".");
    for wrong in [token(&service, "another"), changed] {
        assert_contains(exchange(&wrong), "<Error>");
    }
}
