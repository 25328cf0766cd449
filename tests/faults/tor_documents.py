"""Tor's consensus and Onionoo's details document, made to their specifications."""

import base64
import json
import random
import time
from dataclasses import dataclass


@dataclass(frozen=True, order=True)
class Router:
    fingerprint: str
    ipv4: str
    ipv6: str = ""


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
    lines += ["directory-footer", "bandwidth-weights Wbd=0 Wbe=0", f"directory-signature {'A' * 40} {'B' * 40}"]
    return "\n".join([*lines, "-----BEGIN SIGNATURE-----", "c2ln" * 16, "-----END SIGNATURE-----", ""])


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
