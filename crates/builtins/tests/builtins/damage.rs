//! Input that is damaged, or isn't what the program meant, fails. Nothing is skipped or shifted.

use crate::harness::{Call, builtin};
use crate::values::{BYTES, FILES, Stream};
use offshoot_graph::{Shape, Type, Value};

fn rows(fields: &[&str]) -> Shape {
    let optional = |name: &&str| (name.to_string(), Type::Option(Type::String.into()));
    Shape::Stream(Type::Record(fields.iter().map(optional).collect()))
}

fn csv(text: &str, is_ragged: bool) -> Call {
    builtin("parse_csv", [&Stream::of_bytes(text)], rows(&["a", "b"]))
        .arg(Value::string(""))
        .arg(Value::Bool(is_ragged))
}

fn archive(link_target: Option<&str>, path: &str) -> Vec<u8> {
    let (mut builder, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
    header.set_size(0);
    header.set_mode(0o644);
    if let Some(target) = link_target {
        header.set_entry_type(tar::EntryType::Symlink);
        header.set_link_name(target).unwrap();
    }
    builder.append_data(&mut header, path, &b""[..]).unwrap();
    builder.into_inner().unwrap()
}

fn untar(data: Vec<u8>) -> Call {
    builtin("untar", [&Stream::of_bytes(data)], FILES)
}

#[test]
fn a_row_of_another_width_than_its_heading_needs_ragged() {
    for text in ["a,b\n1,2\n3\n4,5\n", "a,b\n1,250,\n", "a,b,\nx,y,\n1,250,z\n"] {
        csv(text, false).fails_with("`ragged: true`");
        csv(text, true).run();
    }
    assert_eq!(csv("a,b,\n1,2,\n", false).run().items().len(), 1);
}

#[test]
fn an_unknown_separator_is_not_taken_for_absent_columns() {
    csv("a|b\n1|2\n", false).fails_with("`separator:`");
}

#[test]
fn a_field_that_is_passed_over_swallows_no_record() {
    let json = |text| builtin("parse_json", [&Stream::of_bytes(text)], rows(&["a"]));
    for torn in ["{\"x\":[1,{\"a\":\"lost\"}\n2]}\n", "{\"x\":{\"k\":1{\"a\":\"lost\"}\n}}\n", "{\"x\":[1}}\n"] {
        json(torn).fails_with("bad JSON");
    }
    assert_eq!(json("{\"x\": [NaN, {}, [],\n{\"k\": [1], \"l\": \"]\"}], \"a\": \"b\"}").run().items().len(), 1);
}

#[test]
fn zeros_may_follow_the_members_of_gzip_but_not_part_them() {
    let member = flate2::write::GzEncoder::new(Vec::new(), Default::default()).finish().unwrap();
    let gunzip = |parts: &[&[u8]]| builtin("gunzip", [&Stream::of_bytes(parts.concat())], BYTES);
    gunzip(&[&member, &member, &[0; 30]]).run();
    gunzip(&[&member, &[0; 30], &member]).fails_with("zeros");
}

#[test]
fn an_entry_after_zeros_needs_joined() {
    let both = [archive(None, "a"), archive(None, "b")].concat();
    untar(both.clone()).fails_with("`joined: true`");
    assert_eq!(untar(both).arg(Value::Bool(true)).run().files().len(), 2);
}

#[test]
fn inside_needs_its_folder() {
    let inside = |data, is_optional| {
        builtin("inside", [&untar(data).run()], FILES).arg(Value::string("dist/app")).arg(Value::Bool(is_optional))
    };
    inside(archive(None, "dist/app-2/a"), false).fails_with("`optional: true`");
    assert_eq!(inside(archive(None, "dist/app-2/a"), true).run().files().len(), 0);
    inside(archive(Some("elsewhere"), "dist"), true).fails_with("is a link");
}
