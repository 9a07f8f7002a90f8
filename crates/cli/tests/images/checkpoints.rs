//! A command in a container carries on from its checkpoint, whose links lead to none of the machine's files.

use crate::site::*;

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_folder_comes_back_with_its_links_as_links() {
    for user in [ROOT, ORDINARY_USER] {
        let site = Site::new(user);
        site.push_version("one");
        let script = "if [ -e ckpt/1 ]; then cat ckpt/1/state; readlink ckpt/1/link; exit; fi
            echo first; mkdir new; echo second > new/state; ln -s /etc new/link; mv new ckpt/1; cat $OFFSHOOT_CHECKPOINT >&2; exit 1";
        let call = format!(r#"exec(["sh", "-ec", '''{script}'''], checkpoint_files: ["ckpt/*"], retries: 1)"#);
        site.start(&format!(r#"({call}.stdout on engine(image: image)) | write("out")"#), "").ends_with(0);
        assert_eq!(site.text("out"), "first\nsecond\n/etc\n");
    }
}
