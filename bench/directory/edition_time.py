#!/usr/bin/python3
"""Times `directory`, and a node's taking of an edition. Usage: edition_time.py PROGRAM FOLDER RELAYS

Every relay has a request, which is made here as docs/formats.md says. The inputs stay in FOLDER for the next run.
"""

import hashlib
import http.server
import itertools
import math
import os
import subprocess
import sys
import threading
import time
from ipaddress import ip_address
from pathlib import Path

from nacl.signing import SigningKey

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/faults"))
from tor_documents import Router, consensus, onionoo, strangers, trust_authorities

PROGRAM, FOLDER, RELAYS = Path(sys.argv[1]).resolve(), Path(sys.argv[2]), int(sys.argv[3])
SAMPLE = Router("F" * 40, "127.9.8.7")


def run(words: str) -> str:
    return subprocess.run([PROGRAM, *words.split()], check=True, capture_output=True, text=True).stdout


def digest(domain: str, data: bytes) -> bytes:
    return hashlib.blake2b(bytes([len(domain)]) + domain.encode() + data, digest_size=32).digest()


def prime() -> int:
    found = int(subprocess.check_output(["openssl", "prime", "-generate", "-bits", "512"]))
    return found if found % 65537 != 1 else prime()


def pss_signature(p: int, q: int, message: bytes) -> bytes:
    salt = os.urandom(32)
    seed = hashlib.sha256(bytes(8) + hashlib.sha256(message).digest() + salt).digest()
    mask = b"".join(hashlib.sha256(seed + count.to_bytes(4)).digest() for count in range(3))[:95]
    masked = (int.from_bytes(b"\1" + salt) ^ int.from_bytes(mask)) % 2**759
    number = int.from_bytes(masked.to_bytes(95) + seed + b"\xbc")
    by_p, by_q = (pow(number, pow(65537, -1, each - 1), each) for each in (p, q))
    return (by_q + q * ((by_p - by_q) * pow(q, -1, p) % p)).to_bytes(128)


def make_inputs() -> None:
    signer = run("keygen directory.key").strip()
    relay = f"--id {SAMPLE.fingerprint} --address {SAMPLE.ipv4} --country DE --lat 50.1 --lon 8.7"
    run(f"init --network bench {relay} --directory http://127.9.8.7:7480/directory.csv --directory-key {signer}")
    run(f"genesis request.csv --network bench --seed {'5e' * 32} --out genesis.bin")
    _, sample_key, _, sample = Path("request.csv").read_text().split()[1].split(",")
    scope = b"driftway-audit\1" + digest("name", b"\5bench") + bytes(5)
    now = int(time.time() * 1000).to_bytes(8, "little")
    factors = itertools.combinations([prime() for _ in range(math.isqrt(2 * RELAYS) + 2)], 2)
    routers, rows = [], ["id,key,address,request,endorsement"]
    for place, (p, q) in zip(strangers(RELAYS), factors, strict=False):
        identity = bytes.fromhex("30818902818100") + (p * q).to_bytes(128) + bytes.fromhex("0203010001")
        name, key = hashlib.sha1(identity).hexdigest().upper(), SigningKey.generate()
        body = bytes.fromhex(sample)[:-64].replace(ip_address(SAMPLE.ipv4).packed, ip_address(place.ipv4).packed)
        body = body.replace(SAMPLE.fingerprint.encode(), name.encode())
        body = body.replace(bytes.fromhex(sample_key), bytes(key.verify_key))
        request = body + key.sign(scope + body).signature
        signature = pss_signature(p, q, digest("endorsement", digest("endorsed request", request) + now))
        endorsement = now + b"\x8c\1" + identity + b"\x80\1" + signature
        rows.append(f"{name},{bytes(key.verify_key).hex()},{place.ipv4},{request.hex()},{endorsement.hex()}")
        routers.append(Router(name, place.ipv4, place.ipv6))
    Path("consensus").write_text(consensus(routers))
    Path("onionoo").write_text(onionoo(routers))
    Path("directory").write_text("".join(row.rsplit(",", 2)[0] + "\n" for row in rows))
    Path("requests.csv").write_text("\n".join(rows) + "\n")


def measure(name: str, words: str) -> None:
    """The time is until the program says how many relays it has."""
    seconds = []
    for _ in range(3):
        began = time.monotonic()
        command = ["/usr/bin/time", "-f", "%M", str(PROGRAM), *words.split()]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            assert process.stdout and any(f" {RELAYS} relays, " in line for line in process.stdout)
            seconds.append(time.monotonic() - began)
            peak_kb = int(process.stdout.read().split()[-1])
    print(f"{RELAYS} relays, {name}: {min(seconds):.2f} to {max(seconds):.2f} s, {peak_kb // 1000} MB", flush=True)


FOLDER.mkdir(parents=True, exist_ok=True)
os.chdir(FOLDER)
os.environ.update(trust_authorities(Path()))
if not Path("requests.csv").exists():
    make_inputs()
for kind in ("directory", "consensus", "onionoo"):
    requests = "" if kind == "directory" else "--requests requests.csv"
    measure(kind, f"directory --{kind} {kind} {requests} --genesis genesis.bin --key directory.key --out directory.csv")
with http.server.HTTPServer((SAMPLE.ipv4, 7480), http.server.SimpleHTTPRequestHandler) as server:
    threading.Thread(target=server.serve_forever, daemon=True).start()
    measure(f"download of {Path('directory.csv').stat().st_size} bytes", "doctor --config node.toml")
