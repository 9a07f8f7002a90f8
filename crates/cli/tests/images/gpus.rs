//! GPUs by a CDI specification, in which harmless devices stand for them.

use crate::fleets::orchestrator;
use crate::registry::Layer;
use crate::site::*;

const SPECIFICATION: &str = r#"---
cdiVersion: 0.5.0
kind: example.com/gpu
devices:
- name: "0"
  containerEdits:
    env: [CARD=zero]
    deviceNodes: [{path: /dev/cards/0, hostPath: /dev/null}]
- name: "1"
  containerEdits:
    env: [CARD=one]
    deviceNodes: [{path: /dev/cards/1, hostPath: /dev/zero}]
containerEdits:
  mounts:
  - {hostPath: "$HERE/driver", containerPath: /drivers/gpu/driver.1, options: [ro, bind]}
  hooks:
  - {hookName: createContainer, path: /bin/sh, args: [sh, "$HERE/hook"], env: [NAME=linked]}
"#;

const HOOK: &str = r#"bundle=$(sed 's/.*"bundle":"\([^"]*\)".*/\1/')
    ln -s /drivers/gpu/driver.1 "$(sed 's/.*"path":"\([^"]*\)".*/\1/' "$bundle/config.json")/$NAME""#;

#[test]
#[ignore = "needs root, nft, docker-registry and a static busybox"]
fn a_container_gets_its_gpu_and_the_driver() {
    crate::own_network::enter();
    let script =
        "echo $(cat /linked /opt/gpu/driver.1) $CARD ${CUDA_VISIBLE_DEVICES-all} $(head -c 3 /dev/cards/* | wc -c)";
    for (user, isolate, found) in [(ORDINARY_USER, "", "dd one 1 0\n"), (ROOT, "--isolate", "dd one all 3\n")] {
        let site = Site::new(user);
        site.push(&[Layer::busybox(), Layer::default().folder("opt").link("drivers", "/opt")]);
        site.shell("mkdir -m 755 cdi; printf d > driver");
        std::fs::write(site.path("cdi/gpus.yaml"), SPECIFICATION.replace("$HERE/", site.path("").to_str().unwrap()))
            .unwrap();
        std::fs::write(site.path("hook"), HOOK).unwrap();
        let (_orchestrator, url) = orchestrator(&site, "");
        let host = format!("host {url} --scratch scratch --tags gpu --gpu-devices 1 {isolate}");
        let host = site.offshoot_with("OFFSHOOT_CDI_DIR=$HERE/cdi", &host);
        wait_for(|| host.log().find("joined"));
        let options = format!("--orchestrator {url}");
        let step = |needs| format!(r#"exec(["sh", "-c", '''{script}''']).stdout on engine({needs})"#);
        assert_eq!(site.output(&step("image: image, gpus: 1"), &options), found);
        assert_eq!(site.output(&step(r#"image: image, tags: ["gpu"]"#), &options), found);
        assert_eq!(site.output(&step("image: image"), &options), "0\n");
        assert_eq!(site.output(&step("gpus: 1"), &options), if user == ROOT { "one all 3\n" } else { "1 0\n" });
        site.shell("echo 'echo broken >&2; exit 1' > hook");
        site.assert_fails(&format!("({}) | stdout()", step("image: image, gpus: 1")), &options, "has failed: broken");
    }
}
