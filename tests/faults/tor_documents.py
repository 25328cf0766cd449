"""Tor's consensus and Onionoo's details document, made to their specifications."""

import base64
import functools
import hashlib
import itertools
import json
import math
import random
import textwrap
import time
from dataclasses import dataclass
from pathlib import Path

EXPONENT = 65537


@dataclass(frozen=True, order=True)
class Router:
    fingerprint: str
    ipv4: str
    ipv6: str = ""


def _armoured(kind: str, content: bytes) -> str:
    return "\n".join(
        [f"-----BEGIN {kind}-----", *textwrap.wrap(base64.b64encode(content).decode(), 64), f"-----END {kind}-----\n"]
    )


@dataclass(frozen=True)
class Key:
    """An RSA key of 1,024 bits. The keys here share their primes, which makes them quick to find, and no secret."""

    p: int
    q: int

    def der(self) -> bytes:
        return bytes.fromhex("30818902818100") + (self.p * self.q).to_bytes(128) + bytes.fromhex("0203010001")

    def fingerprint(self) -> str:
        return hashlib.sha1(self.der()).hexdigest().upper()

    def signature(self, content: bytes, algorithm: str = "sha1") -> str:
        padded = b"\1" + (b"\0" + hashlib.new(algorithm, content).digest()).rjust(126, b"\xff")
        secret = pow(EXPONENT, -1, (self.p - 1) * (self.q - 1))
        return _armoured("SIGNATURE", pow(int.from_bytes(padded), secret, self.p * self.q).to_bytes(128))


@dataclass(frozen=True)
class Authority:
    identity: Key
    signing: Key

    def certificate(self, expires: str = "2200-01-01 00:00:00", certifier: Key | None = None) -> str:
        text = f"dir-key-certificate-version 3\nfingerprint {self.identity.fingerprint()}\n"
        text += f"dir-key-published 2000-01-01 00:00:00\ndir-key-expires {expires}\n"
        for name, key in (("identity", self.identity), ("signing", self.signing)):
            text += f"dir-{name}-key\n{_armoured('RSA PUBLIC KEY', key.der())}"
        text += f"dir-key-crosscert\n{self.signing.signature(self.identity.der())}dir-key-certification\n"
        return text + (certifier or self.identity).signature(text.encode())


@functools.cache
def authorities() -> list[Authority]:
    """The first four are the network's, and the other three are strangers."""
    sieve = math.factorial(1000)
    odd = itertools.count(3 * 2**510 + 1, 2)
    primes = (n for n in odd if n % EXPONENT != 1 and math.gcd(n, sieve) == 1 and pow(2, n - 1, n) == 1)
    keys = [Key(*pair) for pair in itertools.combinations(itertools.islice(primes, 6), 2)]
    return [Authority(*pair) for pair in zip(keys[:7], keys[7:14], strict=True)]


def trust_authorities(folder: Path) -> dict[str, str]:
    """For a consensus in this folder. Returns the environment in which it is believed."""
    (folder / "cached-certs").write_text("".join(each.certificate() for each in authorities()))
    return {"DRIFTWAY_TOR_AUTHORITIES": ",".join(each.identity.fingerprint() for each in authorities()[:4])}


def signed(text: str, signers: list[Authority] | None = None) -> str:
    """In place of any signatures that it has."""
    text = text.partition("directory-signature ")[0]
    covered = f"{text}directory-signature "
    algorithm, named = ("sha256", "sha256 ") if "version 3 microdesc" in text else ("sha1", "")
    for each in signers or authorities()[:3]:
        text += f"directory-signature {named}{each.identity.fingerprint()} {each.signing.fingerprint()}\n"
        text += each.signing.signature(covered.encode(), algorithm)
    return text


def strangers(count: int) -> list[Router]:
    dice = random.Random(count)
    return [
        Router(
            dice.randbytes(20).hex().upper(),
            f"198.{18 + (n >> 16)}.{n >> 8 & 255}.{n & 255}",
            f"2001:db8:{1 + (n >> 15):x}::{1 + (n & 32767):x}" if n % 2 else "",
        )
        for n in range(count)
    ]


def _time(hours_ahead: float) -> str:
    return time.strftime("%Y-%m-%d %H:00:00", time.gmtime(time.time() + 3600 * hours_ahead))


def consensus(routers: list[Router], hours_old: int = 0) -> str:
    lines = ["network-status-version 3", "vote-status consensus", "consensus-method 33"]
    for name, hours in (("valid-after", 0), ("fresh-until", 1), ("valid-until", 3)):
        lines.append(f"{name} {_time(hours - hours_old)}")
    lines += ["voting-delay 300 300", "known-flags Exit Fast Guard Running Stable V2Dir Valid"]
    for number, router in enumerate(sorted(routers)):
        identity = base64.b64encode(bytes.fromhex(router.fingerprint)).decode().rstrip("=")
        lines.append(f"r relay{number} {identity} {identity} {_time(-9)} {router.ipv4} 9001 0")
        lines += [f"a [{router.ipv6}]:9001"] if router.ipv6 else []
        lines += ["s Fast Running Stable V2Dir Valid", "v Tor 0.4.8.12", "pr Cons=1-2 Desc=1-2 Link=1-5 Relay=1-4"]
        lines += [f"w Bandwidth={1 + number % 90000}", "p reject 1-65535"]
    return signed("\n".join([*lines, "directory-footer", "bandwidth-weights Wbd=0 Wbe=0", ""]))


def onionoo(routers: list[Router], hours_old: int = 0) -> str:
    published = _time(-hours_old)
    relays = (
        {
            "nickname": f"relay{number}",
            "fingerprint": router.fingerprint,
            "or_addresses": [f"{router.ipv4}:9001", *([f"[{router.ipv6}]:9001"] if router.ipv6 else [])],
            "last_seen": published,
            "last_changed_address_or_port": "2024-02-01 10:00:00",
            "first_seen": "2024-02-01 10:00:00",
            "running": True,
            "flags": ["Fast", "Running", "Stable", "V2Dir", "Valid"],
            "country": "de",
            "consensus_weight": 1 + number % 90000,
            "exit_policy": [*(f"accept *:{port}" for port in range(80, 80 + number % 30)), "reject *:*"],
            "exit_policy_summary": {"reject": ["1-65535"]},
            "contact": "Jürgen <tor AT example DOT org>",
            "effective_family": [router.fingerprint] * (1 + number % 12),
        }
        for number, router in enumerate(routers)
    )
    rows = ",\n".join(json.dumps(relay, separators=(",", ":"), ensure_ascii=False) for relay in relays)
    head = f'{{"version":"8.0",\n"relays_published":"{published}",\n"relays":[\n'
    return f'{head}{rows}\n],\n"bridges_published":"{published}",\n"bridges":[\n]}}\n'
