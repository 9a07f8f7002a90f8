//! Services that have images of their own.

use crate::registry::{ARCHITECTURE, Layer};
use crate::site::*;

/// It needs a network of its own, or a sandbox.
pub const QUERY: &str = r#"sh('''test ! -e /pg; psql -h localhost -U postgres -Atc 'select 6 * 7' ''', services: (
    db: (image: image, ready: ["/pg/bin/pg_isready", "-h", "localhost"], run: '''
        mkdir /data; chown postgres /data; cd /data
        exec su postgres -c '/pg/bin/initdb -N --no-locale -A trust . && exec /pg/bin/postgres -F -D . -k . -c dynamic_shared_memory_type=mmap'
    '''),
)).stdout"#;

/// Pushes an image with this machine's PostgreSQL, and gives the folder that has that.
pub fn push_postgres(site: &Site) -> String {
    let home = site.shell(
        r#"home=$(dirname "$(dirname "$(readlink -f "$(command -v initdb)")")")
        share=$("$home/bin/pg_config" --sharedir) lib=$("$home/bin/pg_config" --pkglibdir)
        set -- "$home/bin/initdb" "$home/bin/postgres" "$home/bin/pg_isready" "$lib/plpgsql.so" "$lib/dict_snowball.so"
        mkdir -p image/etc; cd image; ln -s "$home" pg
        cp -rL --parents "$@" $(ldd "$@" | grep -o '/[^ ]* (' | tr -d '(' | xargs realpath -s | sort -u) .
        for it in 'postgres*' '*.sql' '*.txt' 'pg_*' 'extension/plpgsql*' timezonesets tsearch_data; do
            cp -rL --parents "$share"/$it .
        done
        printf 'root:x:0:0::/:/bin/sh\npostgres:x:70:70::/data:/bin/sh\n' > etc/passwd; echo postgres:x:70: > etc/group
        chmod -R a+rX .; tar -cf ../postgres.tar --owner 0 --group 0 *; printf %s "$home""#,
    );
    site.push(&[Layer::busybox(), Layer::bash(), Layer::of_archive(&site.path("postgres.tar"))]);
    home
}

#[test]
#[ignore = "needs root, docker-registry, a static busybox and PostgreSQL"]
fn a_command_without_an_image_reaches_postgres_in_one() {
    crate::own_network::enter();
    let site = Site::new(ROOT);
    let query = QUERY.replace("psql", &format!("{}/bin/psql", push_postgres(&site)));
    for (place, options) in [("on engine()", ""), ("", "--single")] {
        assert_eq!(site.output(&format!("{query} {place}"), options), "42\n");
    }
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_service_has_its_own_image_and_the_commands_folder_and_its_digest_is_in_the_key() {
    let step = r#"exec(["sh", "-c", "cat /version served; cat /proc/sys/kernel/random/uuid"], cache: true, services: (
        own: (image: "{registry}/tools:2", run: ["sh", "-c", "cp /version served; exec sleep 1000"], ready: ["cmp", "/version", "served"]),
        plain: (image: none, run: ["sleep", "1000"], ready: ["grep", "command", "/version"]),
    )).stdout on engine(image: image)"#;
    for site in [ROOT, ORDINARY_USER].map(Site::new) {
        site.push_version("command\n");
        site.assert_fails(&format!("{step} | stdout()"), "", "tools:2` can't be had");
        let [first, again, moved] = ["one\n", "one\n", "two\n"].map(|version| {
            site.registry.push("2", ARCHITECTURE, &[Layer::busybox(), Layer::default().file("version", version)]);
            site.output(step, "")
        });
        assert!(first.starts_with("command\none\n") && again == first, "{first}{again}");
        assert!(moved.starts_with("command\ntwo\n"), "{moved}");
        site.assert_fails(
            r#"sh("true", services: (db: (image: image, run: ["postgres"], ready: ["true"])))"#,
            "",
            "its service `db`: `postgres` could not be started: it, or its interpreter, isn't in the image",
        );
    }
}
