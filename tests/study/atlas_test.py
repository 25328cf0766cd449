"""Studies on made-up files in RIPE Atlas's formats. The argument is driftway-audit."""

import bz2
import csv
import json
import math
import random
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "faults"))
from known_bugs import known_bug, promise

PROGRAM = sys.argv.pop(1)
TOWNS = [("DE", 50.1, 8.7), ("NL", 52.2, 5.2), ("FR", 48.9, 2.3), ("GB", 51.6, -0.5), ("ES", 40.4, -3.7)]
TOWNS += [("PL", 52.2, 21.0), ("IT", 45.4, 9.2), ("US", 39.0, -77.5), ("US", 41.8, -88.2), ("BR", -23.3, -46.8)]
DICE = random.Random(1)
ANCHORS = [(c, lat + DICE.uniform(-0.3, 0.3), lon + DICE.uniform(-0.3, 0.3)) for c, lat, lon in TOWNS * 27][:268]
PROBES = [
    {"id": 6000 + n, "country_code": c, "geometry": {"coordinates": [lon, lat]}, "address_v6": f"2001:db8::{n + 1}"}
    for n, (c, lat, lon) in enumerate(ANCHORS)
]
TARGET = "192.0.2.1"


def km(a, b):
    (lat_a, lon_a), (lat_b, lon_b) = ([math.radians(float(each)) for each in place[-2:]] for place in (a, b))
    cosine = math.sin(lat_a) * math.sin(lat_b) + math.cos(lat_a) * math.cos(lat_b) * math.cos(lon_a - lon_b)
    return 6371 * math.acos(min(cosine, 1))


def pings_to(place, address=TARGET):
    dice = random.Random(2)
    results = []
    for n, anchor in enumerate(ANCHORS):
        ms = 0.5 + km(anchor, place) / dice.uniform(45, 70) + dice.expovariate(1)
        packets = [{"rtt": ms + 3}, {"x": "*"}, {"rtt": ms}, {"rtt": 0.01, "dup": 1}]
        packets = {7: [{"x": "*"}] * 3, 8: [{"error": "sendto failed: Network is unreachable"}]}.get(n % 23, packets)
        results.append(
            {"type": "ping", "prb_id": 6000 + n, "dst_addr": address, "dst_name": "a.example", "result": packets}
        )
    return results


class Atlas(unittest.TestCase):
    def attempt(self, *words, **files):
        with tempfile.TemporaryDirectory() as folder:
            command = [PROGRAM, *words]
            for option, content in files.items():
                Path(folder, option).write_bytes(
                    content if isinstance(content, bytes) else json.dumps(content).encode()
                )
                command += [f"--{option}", f"{folder}/{option}"]
            return subprocess.run(command, capture_output=True, text=True, check=False)

    def judge(self, *words, **files):
        done = self.attempt("judge", *words, **files)
        self.assertEqual(done.returncode, 0, done.stderr)
        return list(csv.DictReader(done.stdout.splitlines()))

    def test_268_anchors_place_a_target_within_100_km_of_its_nearest(self):
        for town in TOWNS:
            (row,) = self.judge(trusted={"count": 268, "results": PROBES}, rtts=pings_to(town))
            _, nearest = min((km(anchor, town), anchor) for anchor in ANCHORS)
            self.assertLess(km(nearest, (row["lat"], row["lon"])), 100)
            self.assertEqual((row["id"], row["status"], row["reason"]), (TARGET, "unverified", "no-claim"))
            self.assertIn(town[0], row["countries"])

    def test_one_remote_probe_places_a_target_unless_the_others_show_it_to_be_misplaced(self):
        reykjavik = ("IS", 64.1, -21.9)
        towns = [*TOWNS, ("SE", 59.3, 18.1), ("AT", 48.2, 16.4), ("DE", 52.5, 13.4)]
        trusted = [
            {"id": n, "country_code": c, "latitude": y, "longitude": x}
            for n, (c, y, x) in enumerate([reykjavik, *towns])
        ]
        for truth in (reykjavik, TOWNS[0]):  # Of both the first probe and the target, which has a straight cable.
            pings = [
                {"type": "ping", "prb_id": n, "dst_addr": TARGET, "result": [{"rtt": 0.6 + km(town, truth) / 70}]}
                for n, town in enumerate([truth, *towns])
            ]
            (row,) = self.judge(trusted=trusted, rtts=pings)
            self.assertLess(km(truth, (row["lat"], row["lon"])), 100)
            for claim in (reykjavik, TOWNS[0]):
                roster = "id,country,lat,lon\n{},{},{},{}\n".format(TARGET, *claim).encode()
                files = {"trusted": trusted, "rtts": pings, "roster": roster}
                (row,) = self.judge(**files)
                if (truth, claim) == (reykjavik, TOWNS[0]):  # One accuser bounds it to 3,196 km, which is no place.
                    self.assertEqual((row["lat"], "IS" in row["countries"]), ("", True))
                else:
                    self.assertLess(km(truth, (row["lat"], row["lon"])), 100)
                self.assertEqual(row["status"], "verified" if claim == truth else "rejected")
                witnesses = json.loads(self.attempt("explain", TARGET, "--json", **files).stdout)["witnesses"]
                self.assertEqual(sorted(int(each["id"]) for each in witnesses), list(range(len(trusted))))
                self.assertIn("Witnesses", self.attempt("explain", f"::ffff:{TARGET}", **files).stdout)

    def test_an_explanation_has_no_time_that_nobody_measured(self):
        files = {"trusted": PROBES, "roster": b"id,country,lat,lon\na.example,DE,50.1,8.7\n"}
        done = self.attempt("explain", "a.example", "--json", **files, rtts=pings_to(TOWNS[4]))
        self.assertEqual({each["own_rtt_ms"] for each in json.loads(done.stdout)["witnesses"]}, {None})

    def test_json_has_the_rows_of_the_csv(self):
        roster = b'id,country,lat,lon\na.example,DE,50.1,8.7\n"=1,2",FR,48.9,2.3\n'
        pings = {"trusted": PROBES, "rtts": pings_to(TOWNS[0])}
        state = self.enterContext(tempfile.TemporaryDirectory())
        for words, files, name in [
            (["judge"], pings, "relays"),
            (["judge"], {**pings, "roster": roster}, "relays"),
            (["judge", "--any-pairs"], {"roster": PROBES[:3], "rtts": pings["rtts"]}, "relays"),
            (["schedule", "--beacon", "ab" * 32, "--state", state], {"roster": roster}, "rows"),
        ]:
            rows = list(csv.DictReader(self.attempt(*words, **files).stdout.splitlines()))
            objects = json.loads(self.attempt(*words, "--format", "json", **files).stdout)[name]
            self.assertTrue(rows)
            for row, same in zip(rows, objects, strict=True):
                self.assertEqual(list(row), list(same))
                for cell, value in zip(row.values(), same.values(), strict=True):
                    parse = {list: str.split, str: lambda text: text.removeprefix("'")}.get(type(value), json.loads)
                    self.assertEqual(None if (cell, value) == ("", None) else parse(cell), value)

    def test_a_claim_is_judged_and_explained(self):
        files = {"trusted": PROBES, "roster": b"id,country,lat,lon\na.example,DE,50.1,8.7\n"}
        self.assertEqual(self.judge(**files, rtts=pings_to(TOWNS[0]))[0]["status"], "verified")
        self.assertNotEqual(self.judge(**files, rtts=pings_to(TOWNS[4]))[0]["status"], "verified")
        files["rtts"] = pings_to(TOWNS[0])
        self.assertRegex(self.attempt("explain", "a.example", **files).stdout, r'(?s)- Verified.* for +DE "6')
        witnesses = json.loads(self.attempt("explain", "a.example", "--json", **files).stdout)["witnesses"]
        by_id = {each["id"]: each for each in witnesses}
        self.assertEqual({each["voice"] for each in witnesses}, {1})
        self.assertEqual((by_id["6007"]["asked"], by_id["6007"]["rtt_ms"]), (True, None))
        self.assertNotIn("6008", by_id)

    def test_a_claim_that_beats_light_is_rejected_and_its_host_placed(self):
        files = {"trusted": PROBES, "roster": b"id,country,lat,lon\na.example,DE,50.1,8.7\n"}
        in_madrid = pings_to(TOWNS[4])
        anycast = in_madrid + pings_to(TOWNS[0])
        for pings in (in_madrid, in_madrid[:5], anycast):
            (row,) = self.judge(**files, rtts=pings)
            self.assertEqual((row["status"], row["reason"], row["basis"]), ("rejected", "contradicted", ""))
            if pings is not anycast:
                self.assertLess(km(TOWNS[4], (row["lat"], row["lon"])), 100)
            words = self.attempt("explain", "a.example", **files, rtts=pings).stdout
            self.assertIn("- Rejected: it answers", words)
            self.assertNotIn("at random", words)

    def test_a_misplaced_probe_is_rejected_and_gets_nobody_else_rejected(self):
        mesh = [ping for n in range(80) for ping in pings_to(ANCHORS[n], PROBES[n]["address_v6"])[:80]]
        probes = [*PROBES[:4], {**PROBES[0], "id": 6004, "address_v6": PROBES[4]["address_v6"]}, *PROBES[5:80]]
        for rows in (self.judge("--any-pairs", roster=probes, rtts=mesh), self.judge(trusted=probes, rtts=mesh)):
            self.assertEqual([row["id"] for row in rows if row["status"] == "rejected"], ["6004"])

    def test_a_few_misplaced_probes_get_no_lone_target_rejected(self):
        roster = f"id,country,lat,lon\n{TARGET},DE,50.1,8.7\n".encode()
        for misplaced in (2, 3, 9):
            pings = pings_to(TOWNS[0])
            for ping in pings[9::10][:misplaced]:  # Listed in Brazil.
                ping["result"] = [{"rtt": 12}]
            (row,) = self.judge(trusted=PROBES, roster=roster, rtts=pings)
            self.assertEqual(row["status"], "verified")

    def trusted_files(self, claims, truth, probes_in_a_town=3, digits=2):
        """CSV files in which probes in seven European towns ping each claimant. All of those are at `truth`."""
        probes = {
            f"p{n}-{k}": (c, y + k / 10, x) for n, (c, y, x) in enumerate(TOWNS[:7]) for k in range(probes_in_a_town)
        }
        pings = [(a, b, round(1 + km(probes[a], truth) / 60, digits)) for a in probes for b in claims]

        def as_csv(header, rows):
            return "\n".join([header, *(",".join(map(str, row)) for row in rows)]).encode()

        hosts = [as_csv("id,country,lat,lon", [(id, *at) for id, at in each.items()]) for each in (probes, claims)]
        return {"trusted": hosts[0], "roster": hosts[1], "rtts": as_csv("from,to,rtt_ms", pings)}

    def test_no_number_of_small_lies_discredits_the_probes_that_expose_them(self):
        for liars in (1, 6):
            files = self.trusted_files({f"liar{n}": TOWNS[2] for n in range(liars)}, TOWNS[0])
            self.assertEqual([row["status"] for row in self.judge(**files)], liars * ["rejected"])
        files["trusted"] = files["trusted"].replace(b"p1-0,NL,52.2,5.2", b"p1-0,SE,59.3,18.1")
        self.assertIn(b"SE", files["trusted"])
        self.assertEqual([row["status"] for row in self.judge(**files)], 6 * ["rejected"], "one probe is misplaced")

    def test_claims_that_are_all_false_are_rejected_and_times_in_seconds_are_still_refused(self):
        files = self.trusted_files({f"vpn{n}": TOWNS[7 + n % 3] for n in range(20)}, TOWNS[0], probes_in_a_town=2)
        self.assertEqual([row["status"] for row in self.judge(**files)], 20 * ["rejected"])
        header, *rows = (row.rsplit(",", 1) for row in files["rtts"].decode().splitlines())
        files["rtts"] = "\n".join([",".join(header), *(f"{ends},{float(ms) / 1000}" for ends, ms in rows)]).encode()
        self.assertIn("in seconds", self.attempt("judge", **files).stderr)

    def test_the_order_of_the_pings_changes_nothing(self):
        files = self.trusted_files({f"host{n}": TOWNS[0] for n in range(5)}, ("DE", 50.2, 8.7), digits=0)
        header, *rows = files["rtts"].splitlines()
        self.assertEqual(self.judge(**files), self.judge(**files | {"rtts": b"\n".join([header, *reversed(rows)])}))

    def test_a_ping_to_another_address_than_an_anchors_does_not_count_for_it(self):
        anchor = {"id": 7, "probe": 9007, "fqdn": "a.example", "ip_v4": TARGET, "country": "NL"}
        anchor["geometry"] = {"coordinates": [5.2, 52.2]}
        blocked = pings_to(TOWNS[9], "203.0.113.99")
        pings = [(blocked if n % 10 == 9 else pings_to(TOWNS[1]))[n] for n in range(40)]
        (row,) = self.judge(trusted=PROBES, rtts=pings, roster=[anchor])
        self.assertEqual(row["status"], "verified")

    def test_probes_that_are_not_trusted_do_not_say_which_address_is_a_names(self):
        blocked = pings_to(TOWNS[9], "203.0.113.99")
        pings = [(blocked if n % 10 == 9 else pings_to(TOWNS[1]))[n] for n in range(40)]
        roster = b"id,country,lat,lon\na.example,NL,52.2,5.2\n"
        (row,) = self.judge(trusted=PROBES[:40], rtts=pings + blocked[40:], roster=roster)
        self.assertEqual(row["status"], "verified")

    def test_the_few_probes_of_one_town_get_an_anycast_claim_rejected(self):
        roster = f"id,country,lat,lon\n{TARGET},DE,50.1,8.7\n".encode()
        trusted = [each for each in PROBES if each["country_code"] != "BR" or each["id"] < 6030]
        (row,) = self.judge(trusted=trusted, roster=roster, rtts=pings_to(TOWNS[0]) + pings_to(TOWNS[9])[9:30:10])
        self.assertEqual(row["status"], "rejected")

    def test_an_anycast_target_is_given_no_place(self):
        pings = pings_to(TOWNS[0]) + pings_to(TOWNS[7]) + pings_to(TOWNS[1], "192.0.2.2")
        anycast, other = self.judge(trusted=PROBES, rtts=pings)
        self.assertEqual([anycast[name] for name in ("lat", "radius_km", "countries")], ["", "", ""])
        self.assertIn("NL", other["countries"])

    def test_a_named_target_keeps_its_pings_at_a_probes_address_and_in_any_letter_case(self):
        for name in ("a.example", "A.Example"):
            roster = f"id,country,lat,lon\n{name},DE,50.1,8.7\n".encode()
            (row,) = self.judge(trusted=PROBES, roster=roster, rtts=pings_to(TOWNS[4], PROBES[4]["address_v6"]))
            self.assertEqual((row["id"], row["status"]), (name, "rejected"))

    def status_beside(self, listed, result):
        """Of a true claim to Frankfurt, when three probes that are listed in Sydney get a reply in 1 ms."""
        sydney = {"country_code": "AU", "latitude": -33.9, "longitude": 151.2, "address_v4": "203.0.113.9"}
        quick = {"type": "ping", "dst_addr": TARGET, "dst_name": "a.example", "from": "203.0.7.7", "ttl": 60}
        (row,) = self.judge(
            trusted=PROBES + [{"id": n, **sydney, **listed} for n in range(3)],
            rtts=pings_to(TOWNS[0]) + [{"prb_id": n, **quick, "result": [{"rtt": 1}], **result} for n in range(3)],
            roster=b"id,country,lat,lon\na.example,DE,50.1,8.7\n",
        )
        return row["status"]

    @known_bug("atlas-data-was-misread")
    def test_probes_that_have_moved_within_their_network_reject_no_true_claim(self):
        promise(self.status_beside({}, {}) != "rejected", "they were in Frankfurt, and the list has them in Sydney")

    def test_a_place_that_atlas_does_not_vouch_for_rejects_no_true_claim(self):
        self.assertEqual(self.status_beside({"tags": ["system-ipv4-works"]}, {}), "rejected")
        slugs = ("system-auto-geoip-country", "system-auto-geoip-city", "system-geoloc-disputed")
        tagged = [{"tags": [tag]} for slug in slugs for tag in (slug, {"name": "system: Some", "slug": slug})]
        for listed in [*tagged, {"probe": None}]:
            with self.subTest(listed):
                self.assertEqual(self.status_beside(listed, {}), "verified")

    def test_a_result_that_did_not_go_from_the_listed_place_to_the_target_rejects_no_true_claim(self):
        for listed, result in (
            ({}, {"from": "198.51.100.1"}),
            ({"address_v4": None, "prefix_v4": "203.0.113.0/24"}, {"from": "198.51.100.1"}),
            ({}, {"dst_addr": "198.51.100.1"}),
            ({}, {"dst_addr": "fd00::1"}),
            ({}, {"ttl": 255}),
            ({}, {"ttl": 255, "from": ""}),
            ({}, {"result": [{"rtt": 300}, {"rtt": 1, "ttl": 64}]}),
            ({}, {"result": [{"rtt": 300}, {"rtt": 1, "src_addr": "203.0.113.1"}]}),
            ({}, {"result": None, "sent": 3, "dup": 1, "min": 1}),
        ):
            with self.subTest(result):
                self.assertEqual(self.status_beside(listed, result), "verified")

    def test_a_guessed_town_is_judged_but_a_countrys_centre_or_no_point_is_no_claim(self):
        odd = [{"tags": ["system-auto-geoip-city"]}, {"tags": ["system-auto-geoip-country"]}]
        odd += [{"geometry": {"coordinates": [0, 0]}}]
        roster = [PROBES[n] | each for n, each in enumerate(odd)]
        pings = [ping for n in range(3) for ping in pings_to(ANCHORS[n], PROBES[n]["address_v6"])]
        rows = self.judge(trusted=PROBES[3:], roster=roster, rtts=pings)
        self.assertEqual([(row["id"], row["status"]) for row in rows], [("6000", "verified")])

    def test_the_silence_of_a_probe_whose_ipv6_is_broken_is_no_evidence(self):
        trusted = [*PROBES[:7], PROBES[7] | {"tags": ["system-ipv6-doesnt-work"]}, *PROBES[8:]]
        for address, counts in ((TARGET, True), ("2001:db8:1::1", False)):
            done = self.attempt("explain", address, "--json", trusted=trusted, rtts=pings_to(TOWNS[7], address))
            self.assertEqual("6007" in [each["id"] for each in json.loads(done.stdout)["witnesses"]], counts)

    def test_the_first_firmwares_numbers_may_be_in_quotes(self):
        def pings(number):
            times = [0.5 + km(anchor, TOWNS[2]) / 60 for anchor in ANCHORS]
            return [
                {"prb_id": 6000 + n, "addr": TARGET, "sent": number(3), "min": number(ms)} for n, ms in enumerate(times)
            ]

        self.assertEqual(self.judge(trusted=PROBES, rtts=pings(str)), self.judge(trusted=PROBES, rtts=pings(float)))

    def test_the_round_trips_of_a_nodes_history_are_read_with_their_unanswered_rows(self):
        def rows(unanswered):
            times = [unanswered if n % 9 == 0 else 1 + km(each, TOWNS[2]) // 60 for n, each in enumerate(ANCHORS)]
            lines = [f"{6000 + n},{TARGET},{ms},0,DE,FR\n" for n, ms in enumerate(times)]
            return "".join(["from,to,rtt_ms,distance_km,from_country,to_country\n", *lines]).encode()

        self.assertEqual(self.judge(trusted=PROBES, rtts=rows("")), self.judge(trusted=PROBES, rtts=rows("*")))

    def test_every_form_of_download_gives_the_same(self):
        pings = pings_to(TOWNS[2])
        expected = self.judge(trusted=PROBES, rtts=pings)
        others = [{"type": "traceroute", "prb_id": 6000}, {"type": "ping", "prb_id": 6001, "dnserr": "failure"}]
        lines = "\r\n".join(json.dumps(each) for each in pings[::-1] + others + pings)
        for text in ("\ufeff" + lines, json.dumps(pings[:9], indent=1) + json.dumps(pings[9:])):
            self.assertEqual(self.judge(trusted=PROBES, rtts=text.encode()), expected)
        anchors = [{"id": 1, "probe": p["id"], "country": p["country_code"], "geometry": p["geometry"]} for p in PROBES]
        archive = [
            {"id": 6000 + n, "country_code": c, "latitude": y, "longitude": x} for n, (c, y, x) in enumerate(ANCHORS)
        ]
        for hosts in ({"results": anchors}, {"objects": [*archive, {"id": 5, "latitude": None}]}):
            self.assertEqual(self.judge(trusted=hosts, rtts=pings), expected)

    def test_a_mesh_names_its_targets_by_their_probes(self):
        mesh = [ping for n in range(80) for ping in pings_to(ANCHORS[n], PROBES[n]["address_v6"])[:80]]
        for rows in (self.judge("--any-pairs", roster=PROBES[:80], rtts=mesh), self.judge(trusted=PROBES, rtts=mesh)):
            self.assertEqual([row["id"] for row in rows], [str(6000 + n) for n in range(80)])
            self.assertGreater(sum(row["status"] == "verified" for row in rows), 60)

    def test_a_mesh_of_more_partners_than_a_schedule_has_is_judged_alike_whoever_else_is_listed(self):
        mesh = [ping for n in range(200) for ping in pings_to(ANCHORS[n], PROBES[n]["address_v6"])]
        rows = self.judge("--any-pairs", roster=PROBES, rtts=mesh)
        self.assertEqual(rows[:200], self.judge("--any-pairs", roster=PROBES[:200], rtts=mesh))
        self.assertGreater(sum(row["status"] == "verified" for row in rows), 150)
        self.assertEqual({row["reason"] for row in rows[200:]}, {"too-few-witnesses"})
        told = [self.attempt("explain", n, "--any-pairs", "--json", roster=PROBES, rtts=mesh) for n in ("6001", "6250")]
        self.assertEqual(json.loads(told[0].stdout)["finding"]["status"], rows[1]["status"])
        self.assertLessEqual(len(json.loads(told[0].stdout)["witnesses"]), 160)
        self.assertIn("no other host", told[1].stdout)

    def test_a_wrong_file_is_named_with_its_cause(self):
        whole = json.dumps(pings_to(TOWNS[0])).encode()
        for content, cause in [
            (whole[:-1], "ends too early"),
            (whole[:5000], "ends too early"),
            (whole.replace(b'"x"', b"x", 1), "line 1: this is not valid JSON"),
            (bz2.compress(whole), "compressed"),
            (PROBES, "prb_id"),
            ({"error": {"detail": "Not found."}}, "Not found"),
            ([{"type": "dns", "prb_id": 6000}], "is a ping"),
            ([], "no trusted host timed"),
        ]:
            done = self.attempt("judge", trusted=PROBES, rtts=content)
            self.assertEqual((done.returncode, done.stdout), (1, ""))
            self.assertIn(cause, done.stderr)


if __name__ == "__main__":
    unittest.main()
