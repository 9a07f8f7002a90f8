//! Where keys come from, and what an upload says of itself. Every address that is asked is a scripted server's.

use crate::harness::*;
use crate::in_own_process;
use crate::scripted::{Reply, error, reply, start_server, upload_begins};
use offshoot_s3::notes;
use std::fs;

const KEYS: &str = r#"{"AccessKeyId": "lent", "SecretAccessKey": "s", "Token": "t", "SessionToken": "t",
    "Expiration": "2999-01-01T00:00:00Z", "Version": 1}"#;

/// Lends keys in each way that a cloud does, and gives an object only for those.
fn cloud(request: &str, body: Vec<u8>) -> Option<Reply> {
    let has = |text: &str| request.contains(text) || String::from_utf8_lossy(&body).contains(text);
    match () {
        _ if has("/regional/test/note") && has("/eu-north-1/s3/") => reply(200, "the regional note"),
        _ if has("/test/note") && has("Credential=lent/") => reply(200, "the note"),
        _ if has("/test/note") => error(403, "InvalidAccessKeyId"),
        _ if has("WebIdentityToken=the-identity") => reply(
            200,
            "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>\
             <AccessKeyId>lent</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken>\
             <Expiration>2999-01-01T00:00:00Z</Expiration>\
             </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>",
        ),
        _ if has("/brief") && has("authorization: the-identity") => reply(200, KEYS.replace("2999", "2020")),
        _ if has("/container") && has("authorization: the-identity") => reply(200, KEYS),
        _ if has("/latest/api/token") => reply(200, "pass"),
        _ if has("/security-credentials/role") => reply(200, KEYS),
        _ if has("/security-credentials/") => reply(200, "role"),
        _ => error(400, "OffScript"),
    }
}

/// In each value and in the file, `SERVER` stands for the server's URL and `FILE` for a file with this content.
fn read_note(settings: &[(&'static str, &str)], file: &str, test: impl FnOnce(offshoot_s3::Result<Option<Vec<u8>>>)) {
    let set_up = || {
        let (server, folder) = (start_server(cloud), tempfile::tempdir().unwrap());
        let (path, none) = (folder.path().join("file"), folder.path().join("none"));
        fs::write(&path, file.replace("SERVER", &server)).unwrap();
        let fill = |value: &str| value.replace("SERVER", &server).replace("FILE", path.to_str().unwrap());
        // Whatever went to another address would come to this server too.
        let fixed = [("AWS_ENDPOINT_URL", "SERVER"), ("ALL_PROXY", "SERVER"), ("HOME", none.to_str().unwrap())];
        let settings = fixed.iter().chain(settings).map(|(name, value)| (*name, fill(value))).collect();
        (folder, settings)
    };
    in_own_process(set_up, || test(notes::read("s3://test/note")));
}

fn assert_lent(settings: &[(&'static str, &str)], file: &str) {
    read_note(settings, file, |note| assert_eq!(note, Ok(Some(b"the note".into()))));
}

#[test]
fn a_web_identity_is_traded_for_keys() {
    let role = ("AWS_ROLE_ARN", "arn:aws:iam::1:role/r");
    assert_lent(&[("AWS_WEB_IDENTITY_TOKEN_FILE", "FILE"), role, ("AWS_ENDPOINT_URL_STS", "SERVER")], "the-identity");
}

#[test]
fn a_container_has_its_role() {
    let address = ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "SERVER/container");
    assert_lent(&[address, ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "FILE")], "the-identity");
}

#[test]
fn a_machine_has_its_role_if_that_is_asked_for() {
    assert_lent(&[("AWS_EC2_METADATA_SERVICE_ENDPOINT", "SERVER/"), ("AWS_EC2_METADATA_DISABLED", "false")], "");
}

#[test]
fn a_machines_role_is_not_used_unasked() {
    read_note(&[("AWS_EC2_METADATA_SERVICE_ENDPOINT", "SERVER")], "", |note| assert_fails(note, "it needs keys"));
}

#[test]
fn a_profile_is_read_as_an_editor_saved_it() {
    let file = "\u{feff}[team]\r\n; a note\r\naws_access_key_id = lent\r\naws_secret_access_key=s\r\n\r\n\
                [other]\r\naws_access_key_id = other\r\n";
    assert_lent(&[("AWS_PROFILE", "team"), ("AWS_SHARED_CREDENTIALS_FILE", "FILE")], file);
}

#[test]
#[cfg(unix)]
fn a_profile_may_name_a_command_that_prints_keys() {
    let file = format!("[profile team]\ncredential_process = echo '{}'\n", KEYS.replace('\n', ""));
    assert_lent(&[("AWS_PROFILE", "team"), ("AWS_CONFIG_FILE", "FILE")], &file);
}

/// Reads the note until the source of keys has been asked a second time, and then again.
fn assert_outlasts_a_failure(has_failed: impl Fn() -> bool) {
    loop {
        let is_last = has_failed();
        assert_eq!(notes::read("s3://test/note"), Ok(Some(b"the note".into())));
        if is_last {
            return;
        }
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_command_that_prints_keys_may_fail_once() {
    assert_outlasts_second_call(6, "false");
}

#[test]
#[cfg(target_os = "linux")]
fn a_command_that_prints_keys_may_hang() {
    assert_outlasts_second_call(30, "exec 2> /dev/null sh -c 'while echo; do sleep 1; done'");
}

#[cfg(target_os = "linux")]
fn assert_outlasts_second_call(life_s: u32, trouble: &str) {
    let keys = KEYS.replace('\n', "").replace("2999-01-01T00:00:00Z", &format!("'$(date -u -d +{life_s}sec +%FT%TZ)'"));
    let command = format!(r#"echo >> "$CALLS"; test $(wc -l < "$CALLS") != 2 || {trouble} && echo '{keys}'"#);
    let settings = [("AWS_PROFILE", "team"), ("AWS_CONFIG_FILE", "FILE"), ("CALLS", "FILE.calls")];
    read_note(&settings, &format!("[profile team]\ncredential_process = {command}\n"), |_| {
        assert_outlasts_a_failure(|| fs::read(std::env::var("CALLS").unwrap()).unwrap().len() > 1);
    });
}

#[test]
fn a_roles_keys_are_kept_if_they_cannot_be_renewed() {
    let address = ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "SERVER/container/brief");
    read_note(&[address, ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "FILE")], "the-identity", |_| {
        fs::write(std::env::var("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE").unwrap(), "refused").unwrap();
        assert_outlasts_a_failure(|| true);
    });
}

/// Fixed keys, and a profile with these lines for all else.
fn read_by_profile(lines: &str, test: impl FnOnce(offshoot_s3::Result<Option<Vec<u8>>>)) {
    let keys = [("AWS_ACCESS_KEY_ID", "lent"), ("AWS_SECRET_ACCESS_KEY", "s"), ("AWS_ENDPOINT_URL", "")];
    let profile = [("AWS_PROFILE", "team"), ("AWS_CONFIG_FILE", "FILE")];
    read_note(&[&keys[..], &profile].concat(), &format!("[profile team]\n{lines}"), test);
}

#[test]
fn a_profiles_endpoint_for_s3_and_its_region_count_whatever_gives_the_keys() {
    let lines = "region = eu-north-1\nendpoint_url = SERVER/general\nservices = ours\n\
                 [services ours]\ns3 =\n  endpoint_url = SERVER/regional\n";
    read_by_profile(lines, |note| assert_eq!(note, Ok(Some(b"the regional note".into()))));
}

#[test]
fn a_services_section_that_is_missing_is_named() {
    read_by_profile("endpoint_url = SERVER\nservices = uors\n[services ours]\n", |note| assert_fails(note, "uors"));
}

#[test]
fn an_endpoint_where_amazons_library_ignores_it_is_refused() {
    read_by_profile("endpoint_url = SERVER\ns3 =\n  endpoint_url = SERVER\n", |note| assert_fails(note, "under `s3`"));
}

#[test]
fn a_profile_that_cannot_be_parsed_is_refused() {
    read_by_profile("endpoint_url = SERVER\nregion eu-north-1\n", |note| assert_fails(note, "line 3"));
}

#[test]
fn a_profile_that_is_missing_is_named() {
    read_note(&[("AWS_PROFILE", "taem")], "", |note| assert_fails(note, "`taem`, and there is no such profile"));
}

#[test]
fn an_upload_has_a_content_type_and_the_encryption_that_is_asked_for() {
    let answer = |request: &str, _| {
        let headers = ["content-type: text/html", "encryption: aws:kms", "encryption-aws-kms-key-id: the-key"];
        match request.starts_with("POST") {
            true if headers.iter().all(|header| request.contains(header)) => upload_begins(),
            true => error(403, "AccessDenied"),
            false => reply(200, ""),
        }
    };
    let set_up = || {
        let keys = [("AWS_ACCESS_KEY_ID", "key"), ("AWS_SECRET_ACCESS_KEY", "secret")];
        let encryption = [("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms"), ("AWS_SSE_KMS_KEY_ID", "the-key")];
        let settings = keys.into_iter().chain(encryption).map(|(name, value)| (name, value.into()));
        ((), settings.chain([("AWS_ENDPOINT_URL", start_server(answer))]).collect())
    };
    in_own_process(set_up, || {
        let stage = |url| Engine::detached().stage("write", 1, url, &data(b"a"));
        stage("s3://test/site/index.html").unwrap();
        assert_fails(stage("s3://test/site/logo.png"), "AccessDenied");
    });
}
