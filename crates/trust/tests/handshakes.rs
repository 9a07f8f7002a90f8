//! Handshakes in memory, with certificates in files.

use offshoot_trust::{client_config, client_config_adding, server_config};
use rcgen::{BasicConstraints, CertificateParams, IsCa, Issuer, KeyPair, date_time_ymd};
use rustls::client::Resumption;
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

const NAME: &str = "service.test";
const WAIT_MAX: Duration = Duration::from_secs(120);

struct Files(tempfile::TempDir);

impl Files {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn at(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn copy(&self, from: &str, to: &str) {
        fs::copy(self.at(from), self.at("next")).unwrap();
        fs::rename(self.at("next"), self.at(to)).unwrap();
    }

    /// Writes `FILE` and `FILE.key`.
    fn issue(&self, file: &str, params: CertificateParams, by: Option<&Issuer<KeyPair>>) -> Issuer<'static, KeyPair> {
        let key = KeyPair::generate().unwrap();
        let certificate = by.map_or_else(|| params.self_signed(&key), |issuer| params.signed_by(&key, issuer));
        fs::write(self.at(file), certificate.unwrap().pem()).unwrap();
        fs::write(self.at(&format!("{file}.key")), key.serialize_pem()).unwrap();
        Issuer::new(params, key)
    }

    fn server(&self, file: &str) -> ServerConfig {
        server_config(&self.at(file), &self.at(&format!("{file}.key")), |_| {}).unwrap()
    }

    fn client(&self, file: &str) -> ClientConfig {
        client_config(Some(&self.at(file))).unwrap()
    }
}

fn leaf() -> CertificateParams {
    CertificateParams::new([NAME.to_owned()]).unwrap()
}

/// As `openssl req -x509` makes it.
fn authority() -> CertificateParams {
    let mut params = leaf();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params
}

/// Gives "trusted", or why not.
fn meet(client: &ClientConfig, server: &ServerConfig, name: &'static str) -> String {
    let mut client = client.clone();
    client.resumption = Resumption::disabled();
    let mut speaker = Connection::from(ClientConnection::new(client.into(), name.try_into().unwrap()).unwrap());
    let mut listener = Connection::from(ServerConnection::new(server.clone().into()).unwrap());
    while speaker.is_handshaking() || listener.is_handshaking() {
        let mut bytes = Vec::new();
        speaker.write_tls(&mut bytes).unwrap();
        let mut unread = &bytes[..];
        while !unread.is_empty() {
            listener.read_tls(&mut unread).unwrap();
            if let Err(error) = listener.process_new_packets() {
                return error.to_string();
            }
        }
        std::mem::swap(&mut speaker, &mut listener);
    }
    "trusted".into()
}

#[track_caller]
fn assert_contains(text: impl ToString, part: &str) {
    let text = text.to_string();
    assert!(text.contains(part), "{text}");
}

#[test]
fn a_self_signed_certificate_is_trusted_only_if_listed_and_for_its_name_and_dates() {
    for kind in [authority, leaf] {
        let files = Files::new();
        let (mut past, mut future) = (kind(), kind());
        (past.not_after, future.not_before) = (date_time_ymd(2001, 1, 1), date_time_ymd(3001, 1, 1));
        for (file, params) in [("own", kind()), ("other", kind()), ("past", past), ("future", future)] {
            files.issue(file, params, None);
        }
        let verdict = |trusted, shown, name| meet(&files.client(trusted), &files.server(shown), name);
        assert_eq!(verdict("own", "own", NAME), "trusted");
        assert_contains(verdict("own", "other", NAME), "neither it nor its authority is in `");
        assert_contains(verdict("own", "own", "else.test"), "its subjectAltName lacks `else.test`");
        assert_contains(verdict("past", "past", NAME), "has expired");
        assert_contains(verdict("future", "future", NAME), "isn't valid yet");
    }
}

#[test]
fn a_client_follows_a_replaced_authority() {
    let files = Files::new();
    files.issue("trusted", authority(), None);
    files.issue("server", leaf(), Some(&files.issue("new", authority(), None)));
    let (client, server) = (files.client("trusted"), files.server("server"));
    assert_contains(meet(&client, &server, NAME), "neither it nor its authority");
    files.copy("new", "trusted");
    assert_eq!(meet(&client, &server, NAME), "trusted");
}

#[test]
fn added_authorities_are_read_only_for_a_handshake_and_vouch_for_no_stranger() {
    let files = Files::new();
    let client = client_config_adding(Some(files.at("added"))).unwrap();
    files.issue("stranger", leaf(), None);
    assert_contains(meet(&client, &files.server("stranger"), NAME), "cannot read certificates from");
    files.issue("server", leaf(), Some(&files.issue("added", authority(), None)));
    assert_eq!(meet(&client, &files.server("server"), NAME), "trusted");
    assert_contains(meet(&client, &files.server("stranger"), NAME), "neither it nor its authority");
}

#[test]
fn a_server_keeps_its_certificate_until_both_files_are_renewed() {
    let files = Files::new();
    files.issue("shown", leaf(), None);
    files.issue("new", leaf(), None);
    files.copy("shown", "old");
    let (warn, warnings) = mpsc::channel();
    let warn = move |trouble: &str| _ = warn.send(trouble.to_owned());
    let server = server_config(&files.at("shown"), &files.at("shown.key"), warn).unwrap();

    files.copy("new", "shown");
    assert_contains(warnings.recv_timeout(WAIT_MAX).unwrap(), "isn't the key of the first certificate");
    assert_eq!(meet(&files.client("old"), &server, NAME), "trusted");

    files.copy("new.key", "shown.key");
    let began = Instant::now();
    while meet(&files.client("new"), &server, NAME) != "trusted" {
        assert!(began.elapsed() < WAIT_MAX);
        thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn files_are_read_as_editors_save_them_or_refused_by_name() {
    let files = Files::new();
    files.issue("own", leaf(), None);
    let pem = fs::read_to_string(files.at("own")).unwrap();
    fs::write(files.at("saved"), format!("\u{feff}{}", Vec::from_iter(pem.lines()).join("\r\n"))).unwrap();
    assert_eq!(meet(&files.client("saved"), &files.server("own"), NAME), "trusted");
    fs::write(files.at("cut"), &pem[..100]).unwrap();
    assert_contains(client_config(Some(&files.at("cut"))).unwrap_err(), "cut`: it is cut short");
    assert_contains(client_config(Some(&files.at("own.key"))).unwrap_err(), "own.key`: it has none");
}
