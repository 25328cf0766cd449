"""Studies of a measured mesh, whole, thinned, with liars, and with trusted hosts.

Usage: mesh.py DATA PROGRAM [OPTION...], where DATA has the anchors' hosts.csv, rtts.csv and suspect.csv.
"""

import csv
import math
import random
import subprocess
import sys
import tempfile
from pathlib import Path

Host = dict[str, str]
Hosts = dict[str, Host]
Times = dict[tuple[str, str], float]


def rows_of(name: str) -> list[Host]:
    return list(csv.DictReader(Path(sys.argv[1], name).read_text().splitlines()))


def km(a: Host, b: Host) -> float:
    y, x, v, u = (math.radians(float(each)) for each in (a["lat"], a["lon"], b["lat"], b["lon"]))
    return 6371 * math.acos(min(1, math.sin(y) * math.sin(v) + math.cos(y) * math.cos(v) * math.cos(x - u)))


def judge(hosts: Hosts, times: Times, trusted: Hosts | None = None) -> Hosts:
    def listed(some: Hosts) -> list[str]:
        return ["id,country,lat,lon", *(f"{name},{h['country']},{h['lat']},{h['lon']}" for name, h in some.items())]

    files = {"roster": listed(hosts), "rtts": ["from,to,rtt_ms", *(f"{a},{b},{ms}" for (a, b), ms in times.items())]}
    command = [sys.argv[2], "judge", *([] if trusted else ["--any-pairs", *sys.argv[3:]])]
    with tempfile.TemporaryDirectory() as folder:
        for option, lines in (files | ({"trusted": listed(trusted)} if trusted else {})).items():
            Path(folder, option).write_text("\n".join(lines))
            command += [f"--{option}", f"{folder}/{option}"]
        done = subprocess.run(command, capture_output=True, text=True, check=True)
    return {row["id"]: row for row in csv.DictReader(done.stdout.splitlines())}


def having(status: str, verdict: Hosts) -> set[str]:
    return {name for name, row in verdict.items() if row["status"] == status}


def accepted_of_40(kind: str, seed: int) -> int:
    """Plain liars add no delay. Careful ones imitate another anchor each, and a crowd the same one."""
    dice = random.Random(seed)
    town = dice.choice(SOUND)
    liars = dice.sample([each for each in SOUND if kind != "crowd" or km(HOSTS[each], HOSTS[town]) > 1000], 40)
    faces = {}
    for liar in liars:
        far = [each for each in SOUND if km(HOSTS[each], HOSTS[liar]) > 1000 and each not in liars]
        faces[liar] = town if kind == "crowd" else dice.choice(far)
    times = dict(TIMES)
    for (a, b), ms in TIMES.items():
        if kind != "plain" and (a in faces or b in faces):
            feigned = TIMES.get((faces.get(a, a), faces.get(b, b)), 0.5)
            times[a, b] = feigned if a in faces and b in faces else max(ms, feigned)
    verdict = judge(HOSTS | {liar: HOSTS[face] for liar, face in faces.items()}, times)
    return len(having("verified", verdict) & set(liars))


def main() -> None:
    verdict = judge(HOSTS, TIMES)
    verified, rejected = having("verified", verdict), having("rejected", verdict)
    print(
        f"verified {len(verified)} of {len(TIMED)}, in {len({HOSTS[each]['country'] for each in verified})} countries"
    )
    print(f"suspects: {len(verified & SUSPECTS)} verified, {len(rejected & SUSPECTS)} of {len(rejected)} rejected")
    tenth = {(a, b): ms for (a, b), ms in TIMES.items() if random.Random(min(a, b) + max(a, b)).random() < 0.1}
    print("verified on a tenth of the pairs:", len(having("verified", judge(HOSTS, tenth))))
    for kind in ("plain", "careful", "crowd"):
        print(kind, "liars accepted, of 480:", sum(accepted_of_40(kind, seed) for seed in range(100, 112)))
    trusted = {each: HOSTS[each] for each in random.Random(3).sample(SOUND, 268)}
    verdict = judge({each: HOSTS[each] for each in TIMED - trusted.keys()}, TIMES, trusted)
    placed = sum(row["lat"] != "" and km(row, HOSTS[name]) < 100 for name, row in verdict.items())
    print(f"trusted: {len(having('verified', verdict))} of {len(verdict)} verified, {placed} placed within 100 km")


HOSTS = {row["id"]: row for row in rows_of("hosts.csv")}
TIMES = {(row["from"], row["to"]): float(row["rtt_ms"]) for row in rows_of("rtts.csv")}
SUSPECTS = {row["id"] for row in rows_of("suspect.csv")}
TIMED = {b for _, b in TIMES}
SOUND = sorted(TIMED - SUSPECTS)
main()
