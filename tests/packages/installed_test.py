"""Each package is installed as docs/operating.md says, and is then a node of one network.

First run `make image deb` and `make image ARCH=arm64`. It needs root, and namespaces of its own:
    PROGRAMS=build unshare --net --pid --mount-proc --kill-child /usr/bin/python3 -B tests/packages/installed_test.py
"""

import http.server
import json
import os
import shlex
import shutil
import signal
import socket
import ssl
import sys
import threading
import unittest
import urllib.request
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "faults"))
from network import PATIENCE_S, PROGRAM, ROOT, Machine, NetworkTest, attempt, need, run  # noqa: E402

VERSION = run(PROGRAM, "--version").strip()
STEM = ROOT / f"out/driftway-audit-{VERSION}"
HOME, USER = "/etc/driftway-audit", 65532
OLD = ROOT / "tests/format1/fixtures"
MIRROR = "https://mirror.test:8443"


def answer_every_name(server: socket.socket) -> None:
    """With 10.0.0.1, as a DNS server."""
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        answer = bytes.fromhex("c00c 0001 0001 0000003c 0004 0a000001") if question[-3] == 1 else b""
        counts = bytes([0, 1, 0, bool(answer), 0, 0, 0, 0])
        server.sendto(query[:2] + b"\x81\x80" + counts + question + answer, client)


class Installed(NetworkTest):
    def script(self, name: str, command: str) -> Path:
        (self.folder / name).write_text(f'#!/bin/sh\nexec {command} "$@"\n')
        (self.folder / name).chmod(0o755)
        return self.folder / name

    def unpack_image(self, arch: str) -> Path:
        """Docker's way of reading the file must give the same root as the OCI's."""
        for form in ("oci", "docker"):
            layout = self.folder / f"{arch}-{form}"
            run("skopeo", "copy", f"{form}-archive:{STEM}-{arch}.oci.tar", f"oci:{layout}:it")
            self.assertEqual(json.loads(run("skopeo", "inspect", f"oci:{layout}:it"))["Architecture"], arch)
            run("umoci", "unpack", "--image", f"{layout}:it", f"{layout}.bundle")
        run("diff", "-r", *(self.folder / f"{arch}-{form}.bundle/rootfs" for form in ("oci", "docker")))
        return self.folder / f"{arch}-oci.bundle"

    def container(self, bundle: Path, volume: Path, *words: str, **files: Path) -> list[str]:
        """The command that runs the image as a runtime does: as its user and process 1, with a read-only root."""
        process, root = json.loads((bundle / "config.json").read_text())["process"], bundle / "rootfs"
        self.assertEqual(process["user"], {"uid": USER, "gid": USER})
        binds = {HOME: volume, "/dev/null": Path("/dev/null")} | {f"/etc/{name}": file for name, file in files.items()}
        (root / "proc").mkdir(exist_ok=True)
        steps = [["mount", "--bind", "-o", "ro", root, root], ["mount", "-t", "proc", "proc", root / "proc"]]
        for target, source in binds.items():
            place = root / target[1:]
            place.parent.mkdir(exist_ok=True)
            place.touch()
            steps.append(["mount", "--bind", source, place])
        enter = [shutil.which("unshare"), "--root", root, "--wd", process["cwd"], "--setuid", USER, "--setgid", USER]
        arguments = [process["args"][0], *words] if words else process["args"]
        steps.append(["exec", "setpriv", "--no-new-privs", "env", "-i", *process["env"], *enter, *arguments])
        script = " && ".join(shlex.join(map(str, step)) for step in steps)
        return ["unshare", "--mount", "--pid", "--kill-child", "sh", "-c", script]

    def install_on_overlays(self) -> None:
        for folder in ("etc", "usr", "var"):
            upper, work = (self.folder / f"{folder}-{kind}" for kind in ("upper", "work"))
            upper.mkdir()
            work.mkdir()
            run(
                "mount", "-t", "overlay", "-o", f"lowerdir=/{folder},upperdir={upper},workdir={work}", "o", f"/{folder}"
            )
            self.addCleanup(run, "umount", "--lazy", f"/{folder}")
        run("tar", "-xf", f"{STEM}-amd64.tar.gz", "-C", "/usr/local")
        run("systemd-sysusers")
        run("systemd-tmpfiles", "--create", "driftway-audit.conf")
        self.assertEqual(Path(HOME).owner(), "driftway-audit")
        self.assertIn("/usr/local/bin/", Path("/usr/local/lib/systemd/system/driftway-audit.service").read_text())
        run("systemd-analyze", "verify", "--man=no", "driftway-audit.service")
        run("dpkg", "--install", ROOT / f"out/driftway-audit_{VERSION}_amd64.deb")

    def serve_by_name(self, node: Machine) -> Path:
        """Starts an HTTPS mirror of the node, and a name server. Returns the mirror's certificate."""
        certificate, key = self.folder / "mirror.pem", self.folder / "mirror.key"
        names = ["-subj", "/CN=mirror.test", "-addext", "subjectAltName=DNS:mirror.test"]
        run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", certificate, *names)

        class Proxy(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                with urllib.request.urlopen(node.url + self.path) as response:
                    self.wfile.write(b"HTTP/1.0 200 OK\r\n" + response.headers.as_bytes() + response.read())

        mirror = http.server.ThreadingHTTPServer(("10.0.0.1", 8443), Proxy)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate, key)
        mirror.socket = context.wrap_socket(mirror.socket, server_side=True)
        threading.Thread(target=mirror.serve_forever, daemon=True).start()
        names_server = socket.socket(type=socket.SOCK_DGRAM)
        names_server.bind(("10.0.0.1", 53))
        threading.Thread(target=answer_every_name, args=[names_server], daemon=True).start()
        return certificate

    def test_one_network_of_every_package(self) -> None:
        bundle, arm_root = self.unpack_image("amd64"), self.unpack_image("arm64") / "rootfs"
        self.install_on_overlays()
        static, debian, arm, *_ = [self.machine() for _ in range(4)]
        static.program, debian.program = Path("/usr/local/bin/driftway-audit"), Path("/usr/bin/driftway-audit")
        arm.program = self.script("arm", f"qemu-aarch64 {arm_root}/usr/local/bin/driftway-audit")
        self.launch(0)

        # The image joins the running network, from an empty volume.
        image = self.machine(relays=0)
        image.config.unlink()
        os.chown(image.folder, USER, USER)
        claim = ["--id", "boxed", "--address", image.addresses[0], "--country", "DE", "--lat", "50.1", "--lon", "8.7"]
        with image.inside():
            listed = run(*self.container(bundle, image.folder, "init", "--force", *claim))
        image.directory_rows = listed.splitlines()[1:]
        self.publish_directory()
        shutil.copy(self.genesis, image.folder)
        run(*self.container(bundle, image.folder, "node", "--prepare-only"))
        image.program = self.script("boxed", shlex.join(self.container(bundle, image.folder)))
        image.start()

        with self.subTest("old epochs"):
            shutil.copytree(OLD, image.folder / "old")
            recompute = [
                "recompute",
                "--genesis",
                "old/genesis.bin",
                "--file",
                "old/exported.epoch",
                "--format=summary",
            ]
            expected = run(PROGRAM, *recompute, cwd=image.folder)
            self.assertEqual(run(*self.container(bundle, image.folder, *recompute)), expected)
            # The emulator cannot follow one program into another.
            past = ["qemu-aarch64", arm_root / "usr/local/bin/driftway-audit-past"]
            for command in ([static.program], [debian.program], past):
                self.assertEqual(run(*command, *recompute, cwd=image.folder), expected)

        with self.subTest("names and TLS"):
            self.check_names_and_tls(bundle, image.folder, static, arm)

        with self.subTest("the page checks seals"):
            for node in (static, debian, arm, image):
                need(node.status, "the node to start")
                self.assertIn(b"H4sI", node.request("/page/checker.js")[1])  # WebAssembly, in gzip and base64.

        for node in self.machines:
            need(node.is_verified, f"{node.name} to be verified")
        epoch = static.latest()
        need(lambda: all(node.latest() >= epoch for node in self.machines), "every node to have that epoch")
        self.assertEqual(len({node.request(f"/v1/epochs/{epoch}/verdict") for node in self.machines}), 1)
        with image.inside():
            need(lambda: attempt(*self.container(bundle, image.folder, "status")).returncode == 0, "a good status")
        first = int(Path(f"/proc/{image.process.pid}/task/{image.process.pid}/children").read_text())
        self.assertRegex(Path(f"/proc/{first}/status").read_text(), rf"(?s)Uid:\t{USER}.*CapEff:\t0+\n")
        self.assertRegex(Path(f"/proc/{first}/mounts").read_text(), r"(?m)^\S+ / \S+ ro,")
        os.kill(first, signal.SIGTERM)
        self.assertEqual(image.process.wait(PATIENCE_S), 0)

    def check_names_and_tls(self, bundle: Path, volume: Path, static: Machine, arm: Machine) -> None:
        certificate = self.serve_by_name(static)
        resolver = self.folder / "resolv.conf"
        resolver.write_text("nameserver 10.0.0.1\n")
        fetch = ["fetch", "--checkpoint", "genesis.bin", "--no-state", "--all", "--from", MIRROR]
        files = {"resolv.conf": resolver}
        self.assertIn("SSL peer certificate", attempt(*self.container(bundle, volume, *fetch, **files)).stderr)
        files["ssl/certs/ca-certificates.crt"] = certificate
        self.assertIn("n1r0", run(*self.container(bundle, volume, *fetch, **files)))

        # Now on a host that keeps its roots where Fedora does, and whose settings name modules.
        run("mount", "--bind", resolver, "/etc/resolv.conf")
        Path("/etc/nsswitch.conf").write_text("passwd: compat\nhosts: compat hesiod dns\n")
        shutil.rmtree("/etc/ssl/certs")
        Path("/etc/pki/ca-trust/extracted/pem").mkdir(parents=True)
        shutil.copy(certificate, "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem")
        trace = self.folder / "trace"
        strace = ["strace", "-f", "-e", "trace=%file", "-o", trace]
        self.assertIn("n1r0", run(*strace, static.program, *fetch, cwd=volume, env={"PATH": os.environ["PATH"]}))
        self.assertNotIn(".so", trace.read_text())
        self.assertIn("n1r0", run(arm.program, *fetch, cwd=volume, env={"PATH": os.environ["PATH"]}))


if __name__ == "__main__":
    unittest.main()
