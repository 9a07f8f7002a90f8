//! Answers that Amazon S3 may give and SeaweedFS doesn't, from a server that follows a script.

use crate::harness::*;
use crate::in_own_process;
use offshoot_storage::Store;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

/// `answer` gets a request's first line and its body. It gives a status and a body, or `None` to reset the connection.
fn with_script(mut answer: impl FnMut(&str, Vec<u8>) -> Option<(u16, Vec<u8>)> + Send + 'static, test: impl FnOnce()) {
    let set_up = || {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = ("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
        std::thread::spawn(move || listener.incoming().flatten().for_each(|socket| serve(socket, &mut answer)));
        ((), vec![endpoint, ("AWS_ACCESS_KEY_ID", "key".into()), ("AWS_SECRET_ACCESS_KEY", "secret".into())])
    };
    in_own_process(set_up, test);
}

fn serve(mut socket: TcpStream, answer: &mut impl FnMut(&str, Vec<u8>) -> Option<(u16, Vec<u8>)>) {
    let mut reader = BufReader::new(&socket);
    let head: Vec<_> = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    let (Some(request), Ok(())) = (head.first(), reader.read_exact(&mut body)) else { return };
    let Some((status, body)) = answer(request, body) else {
        return socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO)).unwrap();
    };
    let length = body.len();
    let range = format!("content-range: bytes 0-{}/{length}", length.saturating_sub(1));
    let fixed = "etag: \"1\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\nconnection: close";
    let head = format!("HTTP/1.1 {status} Scripted\r\n{fixed}\r\n{range}\r\ncontent-length: {length}\r\n\r\n");
    let _ = socket.write_all(&[head.as_bytes(), if request.starts_with("HEAD") { &[] } else { &body }].concat());
}

#[test]
fn the_marker_of_a_folder_does_not_empty_an_object_of_the_same_name() {
    let answer = |request: &str, _| {
        if !request.contains("list-type") {
            return Some((206, b"abc".to_vec()));
        }
        let time = "<LastModified>2026-01-01T00:00:00Z</LastModified>";
        let item = |key, size| format!("<Contents><Key>{key}</Key><Size>{size}</Size>{time}<ETag>1</ETag></Contents>");
        Some((200, format!("<ListBucketResult>{}{}</ListBucketResult>", item("in/a", 3), item("in/a/", 0)).into()))
    };
    with_script(answer, || {
        assert_eq!(Engine::detached().read("read_files", &["s3://test/in/*"]), Ok(file("a", b"abc")));
    });
}

#[test]
fn a_record_whose_answer_was_lost_is_put_again() {
    let mut objects = std::collections::HashMap::<String, Vec<u8>>::new();
    let answer = move |request: &str, body| {
        let path = request.split(' ').nth(1)?.to_owned();
        match (request.starts_with("PUT"), objects.get(&path)) {
            (true, None) => objects.insert(path, body).and(None),
            (true, Some(_)) => Some((412, Vec::new())),
            (false, found) => {
                Some(found.map_or((404, Vec::new()), |object| (206, object[..object.len().min(256)].to_vec())))
            }
        }
    };
    with_script(answer, || {
        let engine = Engine::create_at("s3://test/state".as_ref(), ".".as_ref());
        assert_eq!(engine.store.append(b"record", true), Ok(()));
    });
}

#[test]
fn a_server_that_ignores_conditions_cannot_hold_a_run() {
    with_script(
        |_, _| Some((200, Vec::new())),
        || assert_fails(Store::create("s3://test/state".as_ref(), b"", ".".as_ref(), observer().0), "If-None-Match"),
    );
}

#[test]
fn a_part_in_memory_outlasts_passing_errors() {
    upload_through_errors(32 << 20);
}

#[test]
fn a_part_in_a_file_outlasts_passing_errors() {
    upload_through_errors(4 << 20);
}

fn upload_through_errors(value_bytes_max: usize) {
    let error = |status, code| Some((status, format!("<Error><Code>{code}</Code></Error>").into_bytes()));
    let ok = |xml: &str| Some((200, xml.into()));
    let mut script = [
        ("POST", error(500, "InternalError")),
        ("POST", ok("<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")),
        ("PUT", error(503, "SlowDown")),
        ("PUT", error(400, "RequestTimeout")),
        ("PUT", None),
        ("PUT", ok("")),
        ("GET", ok("<Part>")),
        ("POST", error(200, "InternalError")),
        ("POST", error(200, "InvalidPart")),
        ("HEAD", error(404, "")),
    ]
    .into_iter();
    let answer = move |request: &str, _| match script.next() {
        Some((method, answer)) if request.starts_with(method) => answer,
        _ => error(403, "OffScript"),
    };
    with_script(answer, || {
        let base = tempfile::tempdir().unwrap();
        let mut engine = Engine::create(base.path());
        engine.value_bytes_max = value_bytes_max;
        // The last error is a lasting one behind a status of 200, and must not pass for a success.
        assert_fails(engine.save("write", 1, "s3://test/a", &data(b"a")), "InvalidPart");
    });
}
