//! Answers that Amazon S3 may give and SeaweedFS doesn't, from a server that follows a script.

use crate::harness::*;
use crate::in_own_process;
use offshoot_s3::notes;
use offshoot_storage::Store;
use std::fmt::Display;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

/// In place of a status: the connection stays open, and nothing comes.
const SILENCE: u16 = 0;
const GATEWAY: &[u8] = b"404 page not found";

#[derive(Clone, Default)]
pub struct Reply {
    status: u16,
    /// Whole lines.
    headers: &'static str,
    body: Vec<u8>,
    /// The connection ends before the length that was announced.
    is_cut: bool,
}

pub fn reply(status: u16, body: impl Into<Vec<u8>>) -> Option<Reply> {
    Some(Reply { status, body: body.into(), ..Reply::default() })
}

pub fn error(status: u16, code: &str) -> Option<Reply> {
    reply(status, format!("<Error><Code>{code}</Code><Message>Why.</Message><Token-0>the-token</Token-0></Error>"))
}

/// The head of an object with this line of metadata.
pub fn stamped(line: &str) -> Option<Reply> {
    Some(Reply { status: 200, headers: format!("{line}\r\n").leak(), ..Reply::default() })
}

fn cut(whole: Option<Reply>) -> Option<Reply> {
    whole.map(|reply| Reply { is_cut: true, ..reply })
}

pub fn page<K: Display>(keys: impl IntoIterator<Item = (K, usize)>, ending: &str) -> Option<Reply> {
    let time = "<LastModified>2026-01-01T00:00:00Z</LastModified>";
    let item = |(key, size)| format!("<Contents><Key>{key}</Key><Size>{size}</Size>{time}<ETag>1</ETag></Contents>");
    let items: String = keys.into_iter().map(item).collect();
    reply(200, format!("<ListBucketResult>{items}{ending}</ListBucketResult>"))
}

pub fn upload_begins() -> Option<Reply> {
    reply(200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
}

/// Gives these replies in order, each to a request with that method. Any other `HEAD` finds nothing.
fn with_replies<const N: usize>(replies: [(&'static str, Option<Reply>); N], test: impl FnOnce()) {
    let mut replies = replies.into_iter().peekable();
    let answer = move |request: &str, _| match replies.next_if(|(method, _)| request.starts_with(method)) {
        Some((_, reply)) => reply,
        None if request.starts_with("HEAD") => reply(404, ""),
        None => error(403, "OffScript"),
    };
    with_script(answer, test);
}

/// Gives its URL. `answer` gets a request's lines and its body. It gives `None` to reset the connection.
/// After a `HEAD` that got 404, the `GET` which confirms that is answered for it, unless the 404 was a [`GATEWAY`]'s. So is the
/// one which confirms a range, and asks for no checksum.
pub fn start_server(mut answer: impl FnMut(&str, Vec<u8>) -> Option<Reply> + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (mut missing, mut ranges) = (Vec::<String>::new(), std::collections::HashMap::new());
    let mut answer = move |request: &str, body| {
        let line = request.lines().next().unwrap();
        let range = request.lines().find(|it| it.starts_with("range: ")).map(|range| format!("{line} {range}"));
        if let Some(range) = range.as_ref().filter(|_| !request.contains("x-amz-checksum-mode")) {
            return ranges.get(range).cloned();
        }
        if let Some(at) = missing.iter().position(|get| get == line) {
            missing.remove(at);
            return error(404, "NoSuchKey");
        }
        let is_missing = |reply: &Reply| reply.status == 404 && reply.body != GATEWAY && line.starts_with("HEAD");
        answer(request, body)
            .inspect(|reply| ranges.extend(range.map(|range| (range, reply.clone()))))
            .inspect(|reply| missing.extend(is_missing(reply).then(|| line.replacen("HEAD", "GET", 1))))
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|socket| serve(socket, &mut answer)));
    url
}

pub fn with_script(answer: impl FnMut(&str, Vec<u8>) -> Option<Reply> + Send + 'static, test: impl FnOnce()) {
    let set_up = || {
        let endpoint = ("AWS_ENDPOINT_URL", start_server(answer));
        ((), vec![endpoint, ("AWS_ACCESS_KEY_ID", "key".into()), ("AWS_SECRET_ACCESS_KEY", "secret".into())])
    };
    in_own_process(set_up, test);
}

fn serve(mut socket: TcpStream, answer: &mut impl FnMut(&str, Vec<u8>) -> Option<Reply>) {
    let mut reader = BufReader::new(&socket);
    let head: Vec<_> = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    let (Some(request), Ok(())) = (head.first(), reader.read_exact(&mut body)) else { return };
    let Some(Reply { status, headers, body, is_cut }) = answer(&head.join("\n"), body) else {
        return socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO)).unwrap();
    };
    if status == SILENCE {
        return std::mem::forget(socket);
    }
    let length = body.len() + usize::from(is_cut);
    let length = headers.strip_prefix("x-length: ").map_or(length, |text| text.trim().parse().unwrap());
    let range = format!("content-range: bytes 0-{}/{length}", length.saturating_sub(1));
    let fixed = "etag: \"1\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\nconnection: close\r\nserver: Ceph";
    let head = format!("HTTP/1.1 {status} Scripted\r\n{headers}{fixed}\r\n{range}\r\ncontent-length: {length}\r\n\r\n");
    let _ = socket.write_all(&[head.as_bytes(), if request.starts_with("HEAD") { &[] } else { &body }].concat());
}

#[test]
fn the_marker_of_a_folder_does_not_empty_an_object_of_the_same_name() {
    with_replies([("GET", page([("in/a", 3), ("in/a/", 0)], "")), ("GET", reply(206, "abc"))], || {
        assert_eq!(Engine::detached().read("read_files", &["s3://test/in/*"]), Ok(file("a", b"abc")));
    });
}

#[test]
fn a_server_that_refuses_only_head_can_be_read() {
    let (head, get) = (|| ("HEAD", reply(501, "")), || ("GET", reply(206, "x")));
    with_replies([head(), get(), head(), get(), head()], || {
        assert_eq!(bytes_of(&Engine::detached().read("read", &["s3://test/a"]).unwrap()), b"x");
    });
}

#[test]
fn the_marker_of_a_folder_may_follow_any_number_of_keys_that_start_with_its_name() {
    let answer = |request: &str, _| match request {
        _ if request.contains("list-type") => {
            page((0..9000).map(|index| (format!("in/a-{index:04}"), 1)).chain([("in/a/".into(), 0)]), "")
        }
        _ if request.starts_with("HEAD") => reply(404, ""),
        _ => reply(206, "x"),
    };
    with_script(answer, || {
        let files = Engine::detached().read("read_files", &["s3://test/in/*"]).unwrap();
        assert_eq!(bytes_of(&files).len(), 9000);
    });
}

#[test]
fn a_page_that_is_an_error_or_is_cut_does_not_end_a_listing() {
    let more = "<IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken>";
    let replies = [
        ("GET", page([("in/a", 1)], more)),
        ("GET", error(200, "InternalError")),
        ("GET", reply(200, "<html><body>Please wait</body></html>")),
        ("GET", cut(reply(200, "<ListBucketResult>"))),
        ("GET", page([("in/b", 1)], "")),
        ("GET", reply(206, "x")),
        ("GET", reply(206, "x")),
    ];
    with_replies(replies, || {
        let expected = [file("a", b"x"), file("b", b"x")].concat();
        assert_eq!(Engine::detached().read("read_files", &["s3://test/in/*"]), Ok(expected));
    });
}

#[test]
fn a_listing_that_cannot_go_on_is_a_failure() {
    with_replies([("GET", page([("in/a", 1)], "<IsTruncated>true</IsTruncated>")), ("GET", reply(206, "x"))], || {
        assert_fails(Engine::detached().read("read_files", &["s3://test/in/*"]), "lists only some keys");
    });
}

#[test]
fn a_listing_whose_pages_go_round_is_a_failure() {
    let mut tokens = ["first"].into_iter().chain(["a", "b", "c"].into_iter().cycle());
    let more = |token| format!("<IsTruncated>true</IsTruncated><NextContinuationToken>{token}</NextContinuationToken>");
    with_script(
        move |_, _| page::<&str>([], &more(tokens.next()?)),
        || assert_fails(Engine::detached().read("read_files", &["s3://test/in/*"]), "in a circle"),
    );
}

#[test]
fn a_store_that_ignores_an_uploads_checksum_is_caught_by_its_etag() {
    let stored = |etag: &str| stamped(&format!("etag: \"{etag}\""));
    let [right, wrong] = ["5eb63bbbe01eeed093cb22bb8f5acdc3", "00b63bbbe01eeed093cb22bb8f5acdc3"];
    with_replies([("PUT", error(400, "BadDigest")), ("PUT", stored(right)), ("PUT", stored(wrong))], || {
        assert_eq!(notes::write("s3://test/note", b"hello world".into()), Ok(()));
        assert_fails(notes::write("s3://test/note", b"hello world".into()), "is damaged");
    });
}

#[test]
fn a_refusal_gives_its_reason_and_not_the_token() {
    with_script(
        |_, _| error(400, "ExpiredToken"),
        || {
            let engine = Engine::detached();
            let reads = ["read_files", "read"].map(|name| engine.read(name, &["s3://test/a"]));
            for fault in reads.into_iter().chain([engine.stage("write", 1, "s3://test/a", &[]).map(|_| Vec::new())]) {
                let message = format!("{fault:?}");
                assert!(message.contains("ExpiredToken: Why.") && !message.contains("the-token"), "{message}");
            }
        },
    );
}

#[test]
fn a_bucket_in_another_region_says_which() {
    let moved = Reply { status: 301, headers: "x-amz-bucket-region: eu-west-3\r\n", ..Reply::default() };
    with_replies([("HEAD", Some(moved))], || {
        assert_fails(Engine::detached().read("read", &["s3://test/a"]), "eu-west-3")
    });
}

#[test]
fn an_object_may_have_accents_in_its_metadata() {
    let headers = "content-disposition: attachment; filename=\"été.txt\"\r\nx-amz-meta-author: Zoë\r\n";
    let object = |status| Some(Reply { status, headers, body: b"abc".into(), is_cut: false });
    with_replies([("HEAD", object(200)), ("GET", object(206))], || {
        assert_eq!(Engine::detached().read("read", &["s3://test/a"]), Ok(data(b"abc")));
    });
}

#[test]
fn a_record_whose_answer_was_lost_is_put_again() {
    let mut objects = std::collections::HashMap::<String, Vec<u8>>::new();
    let answer = move |request: &str, body| {
        let path = request.split(' ').nth(1)?.to_owned();
        match (request.starts_with("PUT"), objects.get(&path)) {
            (true, None) => objects.insert(path, body).and(None),
            (true, Some(_)) => reply(412, ""),
            (false, Some(object)) => reply(206, &object[..object.len().min(256)]),
            (false, None) => reply(404, ""),
        }
    };
    with_script(answer, || {
        let engine = Engine::create_at("s3://test/state".as_ref(), ".".as_ref());
        assert_eq!(engine.store.append(b"record", true), Ok(()));
    });
}

#[test]
fn a_note_is_put_until_it_is_saved_or_refused() {
    let replies = [
        ("PUT", None),
        ("PUT", error(400, "RequestTimeout")),
        ("PUT", error(409, "ConditionalRequestConflict")),
        ("PUT", error(412, "PreconditionFailed")),
        ("PUT", error(409, "OperationAborted")),
        ("PUT", error(409, "InvalidBucketState")),
    ];
    with_replies(replies, || {
        assert_eq!(notes::write_if_new("s3://test/note", Vec::new()), Ok(()));
        assert_fails(notes::write("s3://test/note", Vec::new()), "InvalidBucketState");
    });
}

#[test]
fn a_server_that_ignores_conditions_cannot_hold_a_run() {
    with_script(
        |_, _| reply(200, ""),
        || assert_fails(Store::create("s3://test/state".as_ref(), b"", ".".as_ref(), observer().0), "If-None-Match"),
    );
}

#[test]
fn a_completion_that_breaks_after_its_status_is_repeated() {
    let replies = [
        ("POST", cut(upload_begins())),
        ("POST", upload_begins()),
        ("PUT", reply(200, "")),
        ("GET", error(200, "InternalError")),
        ("POST", cut(reply(200, "   "))),
        ("POST", reply(200, " <CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>")),
    ];
    with_replies(replies, || {
        let base = tempfile::tempdir().unwrap();
        assert_eq!(Engine::create(base.path()).save("write", 1, "s3://test/a", &data(b"a")), Ok(()));
    });
}

#[test]
fn an_upload_that_lacks_a_part_is_never_journalled() {
    let page = |number, is_truncated| {
        let part = format!("<Part><PartNumber>{number}</PartNumber></Part>");
        reply(200, format!("<ListPartsResult><IsTruncated>{is_truncated}</IsTruncated>{part}</ListPartsResult>"))
    };
    let answer = move |request: &str, _| match request.split(' ').next() {
        Some("POST") if request.contains("?uploads") => upload_begins(),
        Some("POST") => reply(200, "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>"),
        Some("GET") if request.contains("part-number-marker=0") => page(1, true),
        Some("GET") => page(if request.contains("/whole") { 2 } else { 3 }, false),
        Some("HEAD") => reply(404, ""),
        _ => reply(200, ""),
    };
    with_script(answer, || {
        let two_parts = data(&vec![0; 9 << 20]);
        let save = |url| Engine::create(tempfile::tempdir().unwrap().path()).save("write", 1, url, &two_parts);
        assert_eq!(save("s3://test/whole"), Ok(()));
        let refusal = format!("{:?}", save("s3://test/holed").unwrap_err());
        assert!(refusal.contains("StaleState") || refusal.contains("expired or been aborted"), "{refusal}");
    });
}

#[test]
fn an_upload_that_is_aborted_while_it_is_sent_is_begun_again_but_not_for_ever() {
    let answer =
        |request: &str, _| if request.starts_with("POST") { upload_begins() } else { error(404, "NoSuchUpload") };
    with_script(answer, || {
        let stage = || Engine::detached().stage("write", 1, "s3://test/a", &data(b"a"));
        (0..3).for_each(|_| assert_fails(stage(), "StaleState"));
        assert_fails(stage(), "expired or been aborted");
    });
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
    let replies = [
        ("POST", error(500, "InternalError")),
        ("POST", upload_begins()),
        ("PUT", error(503, "SlowDown")),
        ("PUT", error(400, "RequestTimeout")),
        ("PUT", None),
        ("PUT", reply(200, "")),
        ("GET", reply(200, "<Part>")),
        ("POST", error(200, "InternalError")),
        ("POST", error(200, "InvalidPart")),
        ("HEAD", error(404, "")),
    ];
    with_replies(replies, || {
        let base = tempfile::tempdir().unwrap();
        let mut engine = Engine::create(base.path());
        engine.value_bytes_max = value_bytes_max;
        // The last error is a lasting one behind a status of 200, and must not pass for a success.
        assert_fails(engine.save("write", 1, "s3://test/a", &data(b"a")), "InvalidPart");
    });
}

#[test]
fn a_range_may_come_with_200_and_an_upload_begin_under_any_name() {
    let replies = [
        ("HEAD", reply(501, "")),
        ("GET", reply(200, "x")),
        ("HEAD", reply(501, "")),
        ("GET", reply(200, "x")),
        ("HEAD", reply(501, "")),
        ("POST", reply(200, "<InitiateMultipartUpload><UploadId>1</UploadId></InitiateMultipartUpload>")),
    ];
    with_replies(replies, || {
        assert_eq!(bytes_of(&Engine::detached().read("read", &["s3://test/a"]).unwrap()), b"x");
        let object = offshoot_s3::Object::parse("s3://test/b").unwrap();
        let begin = async { object.begin_upload(&Default::default()).await };
        assert_eq!(offshoot_s3::wait(begin).unwrap().id, "1");
    });
}

#[test]
fn an_empty_file_is_put_where_an_empty_part_is_refused() {
    let mut stamp = None::<String>;
    let answer = move |request: &str, _| match request.split(' ').next()? {
        "POST" if request.contains("uploads") => upload_begins(),
        "PUT" if request.contains("partNumber") => error(400, "InvalidRequest"),
        "PUT" => {
            stamp = Some(Vec::from_iter(request.lines().filter(|line| line.starts_with("x-amz-meta"))).join("\r\n"));
            reply(200, "")
        }
        "HEAD" => stamp.as_deref().map_or(reply(404, ""), stamped),
        "GET" if request.contains("uploadId") => reply(200, "<ListPartsResult></ListPartsResult>"),
        "GET" => page([("", 0); 0], ""),
        "DELETE" => reply(204, ""),
        _ => error(403, "OffScript"),
    };
    with_script(answer, || {
        let (base, object) = (tempfile::tempdir().unwrap(), offshoot_s3::Object::parse("s3://test/a").unwrap());
        let engine = Engine::create(base.path());
        let state = engine.stage("write", 1, "s3://test/a", &[]).unwrap();
        assert!(offshoot_s3::wait(object.head()).unwrap().is_none());
        engine.commit(&state).unwrap();
        assert!(!offshoot_s3::wait(object.head()).unwrap().unwrap().metadata.is_empty());
    });
}

#[test]
fn a_put_that_gets_no_answer_is_sent_again_until_the_run_has_failed() {
    with_replies([("PUT", reply(SILENCE, "")), ("PUT", reply(200, "")), ("PUT", reply(SILENCE, ""))], || {
        assert_eq!(notes::write("s3://test/note", b"x".into()), Ok(()));
        offshoot_s3::limits::stop_waiting();
        assert_fails(notes::write("s3://test/note", b"x".into()), "doesn't answer");
    });
}

#[test]
fn a_completion_that_loses_to_another_writer_is_a_failure() {
    let mut is_completed = false;
    let answer = move |request: &str, _| match request.split(' ').next()? {
        "POST" if request.contains("uploads") => upload_begins(),
        "POST" => {
            is_completed = true;
            reply(200, "<CompleteMultipartUploadResult><ETag>ours</ETag></CompleteMultipartUploadResult>")
        }
        "HEAD" if !is_completed => reply(404, ""),
        _ => reply(200, "<Part>"),
    };
    with_script(answer, || {
        let base = tempfile::tempdir().unwrap();
        assert_fails(
            Engine::create(base.path()).save("write", 1, "s3://test/a", &data(b"a")),
            "something else wrote it",
        );
    });
}

#[test]
fn a_large_object_is_copied_in_parts_that_cover_it() {
    let mut copied = Vec::new();
    let answer = move |request: &str, body: Vec<u8>| match request.split(' ').next()? {
        "HEAD" => Some(Reply { status: 200, headers: "x-length: 6000000000\r\n", ..Reply::default() }),
        "POST" if request.contains("uploads") => upload_begins(),
        "PUT" => {
            let range = request.lines().find_map(|line| line.strip_prefix("x-amz-copy-source-range: bytes="))?;
            let (first, last) = range.split_once('-')?;
            copied.push((first.parse::<u64>().ok()?, last.parse::<u64>().ok()?));
            reply(200, "<CopyPartResult><ETag>&quot;p&quot;</ETag></CopyPartResult>")
        }
        _ => {
            copied.sort();
            let end = copied.iter().try_fold(0, |next, (first, last)| (*first == next).then_some(last + 1));
            if end != Some(6_000_000_000) || String::from_utf8(body).ok()?.matches("<Part>").count() != copied.len() {
                return error(400, "InvalidPart");
            }
            reply(200, "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>")
        }
    };
    with_script(answer, || {
        let [large, copy] = ["s3://test/large", "s3://test/copy"].map(|url| offshoot_s3::Object::parse(url).unwrap());
        let head = offshoot_s3::wait(large.head()).unwrap().unwrap();
        assert_eq!(offshoot_s3::wait(large.copy_to(&copy, &head)), Ok(()));
    });
}

#[test]
fn a_large_object_is_copied_whole_by_a_store_that_copies_no_part() {
    let answer = |request: &str, _| match request.split(' ').next()? {
        "HEAD" => Some(Reply { status: 200, headers: "x-length: 600000000\r\n", ..Reply::default() }),
        "POST" => upload_begins(),
        "PUT" if request.contains("partNumber") => error(400, "NotImplemented"),
        "PUT" => reply(200, "<CopyObjectResult><ETag>1</ETag></CopyObjectResult>"),
        _ => reply(204, ""),
    };
    with_script(answer, || {
        let [large, copy] = ["s3://test/large", "s3://test/copy"].map(|url| offshoot_s3::Object::parse(url).unwrap());
        let head = offshoot_s3::wait(large.head()).unwrap().unwrap();
        assert_eq!(offshoot_s3::wait(large.copy_to(&copy, &head)), Ok(()));
    });
}

#[test]
fn a_glob_asks_only_for_what_it_can_match() {
    let answer = |request: &str, _| {
        let query = request.split(' ').nth(1)?.replace("%2F", "/");
        let Some(prefix) = query.split(['?', '&']).find_map(|pair| pair.strip_prefix("prefix=")) else {
            return reply(206, "x");
        };
        let folders = "<CommonPrefixes><Prefix>logs/web-1/</Prefix></CommonPrefixes>\
                       <CommonPrefixes><Prefix>logs/web-archive/</Prefix></CommonPrefixes>";
        match (prefix, query.contains("delimiter=/")) {
            ("logs/web-", true) => page([("logs/web-2", 1)], folders),
            ("logs/web-1/app/day-", true) => {
                page([("logs/web-1/app/day-1.txt", 1), ("logs/web-1/app/day-1.gz", 1)], "")
            }
            // There might be a folder of that very name.
            ("logs/web-%3F/", true) => page::<&str>([], ""),
            _ => error(403, "ListedTooMuch"),
        }
    };
    with_script(answer, || {
        let files = Engine::detached().read("read_files", &["s3://test/logs/web-?/app/day-*.txt"]);
        assert_eq!(files, Ok(file("web-1/app/day-1.txt", b"x")));
    });
}

#[test]
fn keys_that_may_list_only_below_a_folder_can_name_it_without_a_slash() {
    let answer = |request: &str, _| match request.replace("%2F", "/") {
        request if request.contains("prefix=teams/a/") => page([("teams/a/report", 1)], ""),
        request if request.starts_with("GET /test/teams/a/report") => reply(206, "x"),
        _ => error(403, "AccessDenied"),
    };
    with_script(answer, || {
        assert_eq!(Engine::detached().read("read_files", &["s3://test/teams/a"]), Ok(file("a/report", b"x")));
        assert_fails(Engine::detached().read("read_files", &["s3://test/teams/b"]), "AccessDenied");
    });
}

#[test]
fn a_404_without_the_stores_code_is_no_missing_object() {
    let replies = [
        ("HEAD", reply(404, GATEWAY)),
        ("GET", reply(404, GATEWAY)),
        ("GET", reply(206, "x")),
        ("HEAD", reply(404, GATEWAY)),
        ("GET", reply(404, GATEWAY)),
        ("GET", reply(206, "x")),
        ("HEAD", reply(404, GATEWAY)),
        ("GET", page([("in/empty", 0)], "")),
        ("HEAD", reply(404, GATEWAY)),
        ("GET", error(416, "InvalidRange")),
        ("GET", reply(200, "")),
    ];
    with_replies(replies, || {
        assert_eq!(bytes_of(&Engine::detached().read("read", &["s3://test/a"]).unwrap()), b"x");
        assert_eq!(Engine::detached().read("read_files", &["s3://test/in/*"]), Ok(file("empty", b"")));
    });
}

#[test]
fn a_key_that_starts_with_a_slash_is_refused_by_its_name() {
    with_replies([("GET", page([("/a", 1), ("a", 1)], "")), ("GET", reply(206, "x"))], || {
        assert_fails(Engine::detached().read("read_files", &["s3://test/**"]), "`/a` starts with `/`");
    });
}

#[test]
fn a_key_that_starts_with_a_slash_is_nothing_to_a_glob_that_cannot_match_it() {
    let slash = "<CommonPrefixes><Prefix>/</Prefix></CommonPrefixes>";
    with_replies([("GET", page([("a.txt", 1)], slash)), ("GET", reply(206, "x"))], || {
        assert!(!Engine::detached().read("read_files", &["s3://test/*.txt"]).unwrap().is_empty());
    });
}

#[test]
fn a_missing_bucket_is_no_missing_object() {
    with_replies([("GET", error(404, "NoSuchBucket"))], || assert_fails(notes::read("s3://test/a"), "no such bucket"));
}

#[test]
fn a_replaced_root_leaves_the_record_that_its_successor_has_read() {
    let mut series = std::collections::HashMap::<u64, Vec<u8>>::new();
    let answer = move |request: &str, body: Vec<u8>| {
        if request.to_lowercase().contains("delete") {
            series.clear();
        }
        let number = request.split_once("/record/").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
        match (number, request.starts_with("PUT")) {
            (Some(number), false) if series.contains_key(&number) => reply(206, series[&number].clone()),
            (Some(number), true) if series.contains_key(&number) => error(412, "PreconditionFailed"),
            (Some(number), true) => {
                series.insert(number, body[..body.len().min(256)].into());
                if String::from_utf8_lossy(&body).contains("second") {
                    series.insert(number + 1, series[&0].clone());
                    series.remove(&(number - 1));
                }
                reply(200, "")
            }
            _ => error(404, "NoSuchKey"),
        }
    };
    with_script(answer, || {
        let base = tempfile::tempdir().unwrap();
        let root = Engine::create_at("s3://test/inherited".as_ref(), base.path());
        root.store.append(b"first", true).unwrap();
        assert!(root.store.append(b"second", true).is_err());
        assert!(notes::read(&format!("s3://test/inherited/record/{:020}", 0)).unwrap().is_some());
    });
}
