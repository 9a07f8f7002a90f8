//! Objects with odd names or contents, and stores with odd answers.

use super::{head, header, reply, serve};
use crate::seaweed::{get, put, with_bucket};
use crate::support::*;
use std::io::Write;
use std::process::Output;

const STAMP: &str = "last-modified: Thu, 01 Jan 2026 00:00:00 GMT";

fn run_against(server: &str, body: &str, options: &str) -> Output {
    let folder = Folder::new();
    folder.write("p.flow", format!("treatment main() {{ {body} }}"));
    let mut command = folder.command(&crate::places::binary());
    command.args(["run", "p.flow", "--timeout", "1m"]).args(options.split_whitespace());
    command.envs([("AWS_ENDPOINT_URL", server), ("AWS_ACCESS_KEY_ID", "key"), ("AWS_SECRET_ACCESS_KEY", "secret")]);
    command.output().unwrap()
}

/// One page that lists empty objects.
fn listing(keys: &[&str], ending: &str) -> Vec<u8> {
    let rest = "<Size>0</Size><LastModified>2026-01-01T00:00:00Z</LastModified><ETag>1</ETag>";
    let items: String = keys.iter().map(|key| format!("<Contents><Key>{key}</Key>{rest}</Contents>")).collect();
    format!("<ListBucketResult>{items}{ending}</ListBucketResult>").into()
}

#[test]
fn ranges_of_two_versions_are_not_joined_although_the_store_gives_them() {
    const LEN: usize = 12 * MIB;
    let server = serve(|_, request, socket| {
        let Some((from, last)) = header(request, "range").and_then(|it| it["bytes=".len()..].split_once('-')) else {
            return socket.write_all(&head(&format!("200 OK\r\netag: \"0\"\r\n{STAMP}"), LEN));
        };
        let (from, last): (usize, usize) = (from.parse().unwrap(), last.parse().unwrap());
        let version = u8::from(from > 0);
        let status = format!("206 Part\r\netag: \"{version}\"\r\n{STAMP}\r\ncontent-range: bytes {from}-{last}/{LEN}");
        reply(socket, &status, &vec![version; last + 1 - from])
    });
    let output = run_against(&server, r#"read("s3://test/a") | write("out")"#, "");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("has changed"), "{output:?}");
}

#[test]
fn an_empty_token_ends_a_listing() {
    let server = serve(|_, request, socket| match () {
        _ if request.contains("continuation-token") => reply(socket, "403 Forbidden", b""),
        _ if request.contains("list-type") => {
            let ending = "<IsTruncated>false</IsTruncated><NextContinuationToken></NextContinuationToken>";
            reply(socket, "200 OK", &listing(&["in/a"], ending))
        }
        _ => reply(socket, &format!("200 OK\r\netag: \"1\"\r\n{STAMP}"), b""),
    });
    let output = run_against(&server, r#"read_files("s3://test/in/*") | map(f => f.path) | unlines() | stdout()"#, "");
    assert!(output.status.success() && output.stdout == b"a\n", "{output:?}");
}

#[test]
fn a_cache_may_have_the_marker_of_its_folder() {
    let server = serve(|_, request, socket| match request.split_once("prefix=") {
        Some((_, rest)) => {
            let prefix = rest.split(['&', ' ']).next().unwrap().replace("%2f", "/");
            reply(socket, "200 OK", &listing(&[&prefix], ""))
        }
        None if request.starts_with("put") => reply(socket, "200 OK\r\netag: \"1\"", b""),
        None => reply(socket, "404 Not Found", b"<Error><Code>NoSuchKey</Code></Error>"),
    });
    let output = run_against(&server, r#"sh("echo made", cache: true) | stdout()"#, "--cache s3://test/cache");
    assert!(output.status.success() && output.stdout == b"made\n", "{output:?}");
}

/// Whatever ends in its own CRC-64/NVME has one and the same CRC.
fn sealed(mut data: Vec<u8>) -> Vec<u8> {
    let shift = |crc: u64, _| (crc >> 1) ^ if crc & 1 == 1 { 0x9a6c_9329_ac4b_c9b5 } else { 0 };
    let crc = !data.iter().fold(u64::MAX, |crc, &byte| (0..8).fold(crc ^ u64::from(byte), shift));
    data.extend(crc.to_le_bytes());
    data
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn files_of_one_length_and_crc_keep_their_own_bytes() {
    with_bucket(|| {
        let folder = Folder::new();
        // The longer ones are staged in parts.
        let files = Vec::from_iter((0..4).map(|n| (n, sealed(noise([MIB / 16, 6 * MIB][n % 2], n as u64)))));
        files.iter().for_each(|(n, content)| folder.write(&format!("in/{n}"), content));
        let body = r#"let build = exec(["true"], files: read_files("in/*"), keep: ["*"]) on engine()
            build.files | write_files("s3://test/sealed")"#;
        folder.start_body(body, "").succeeds();
        files.iter().for_each(|(n, content)| assert_same(&get(&format!("sealed/{n}")).unwrap(), content));
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn a_name_that_exists_beats_a_wildcard_in_a_store_too() {
    with_bucket(|| {
        let folder = Folder::new();
        for path in
            ["r[1].pdf", "r1.pdf", "p/[id].js", "p/i.js", "p/q/i.js", "p/q/x.js", "A [1]/B [2]/a", "A [1]/B [2]/b"]
        {
            folder.write(&format!("in/{path}"), "x");
            put(&format!("brackets/{path}"), b"x");
        }
        for glob in [
            r#""@/r[1].pdf""#,
            r#""@/p/**", exclude: ["[id].js"]"#,
            r#""@/**/[id].js""#,
            r#""@/*/B [2]""#,
            r#""@/A [1]/B [2]", exclude: ["@/A [1]/B [2]/a"]"#,
            r#""@//A [1]/**", exclude: ["@//A [1]/B [2]/a"]"#,
        ] {
            let [on_disk, in_store] = ["in", "s3://test/brackets"].map(|place| {
                let body =
                    format!("read_files({}) | map(f => f.path) | unlines() | stdout()", glob.replace('@', place));
                folder.start_body(&body, "").succeeds().text().to_owned()
            });
            assert_eq!(in_store, on_disk, "{glob}");
        }
    });
}
