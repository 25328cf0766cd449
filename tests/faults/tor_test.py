"""Real Tors, on a private network, keep each hop among the relays of a list, and only while its verdict is valid."""

import contextlib
import csv
import itertools
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known_bugs import known_bug, promise
from mirrors import DAY_S, MirrorsTest
from network import PROGRAM, attempt, need, run, until
from private_tor import AUTHORITIES, EVEN_BANDWIDTHS, OR_PORT, PrivateTor, TorClient

STREAMS = 8
ONION_PURPOSES = {"HS_CLIENT_REND", "HS_SERVICE_INTRO", "HS_SERVICE_REND"}  # These stay open, so they must be seen.
LISTED, OTHERS = "AT,BG,HU,LU", "CH,MX,TH,UA"  # The relays of each are at one of the three addresses.
CLOSED = "F" * 40
CONTAINER = ["unshare", "--pid", "--fork", "--mount-proc"]


def restricted(hop, purpose, path):
    """A circuit of one hop only fetches Tor's directory. Those for onion services have no exit."""
    if len(path) == 1 or (hop == "exit" and not purpose.startswith(("GENERAL", "CONFLUX"))):
        return []
    return {"entry": path[:1], "middle": path[1:-1], "exit": path[-1:]}[hop]


def excludes_every_exit(tor):
    """A followed fragment leaves real routers in ExitNodes, so only this closes the hop."""
    excluded = tor.option("ExcludeExitNodes")
    return "0.0.0.0/0" in excluded and "accept" not in excluded


def side_by_side(work, cases):
    with ThreadPoolExecutor(len(cases)) as pool:
        return list(pool.map(work, cases))


def innermost(pid):
    """The last of a line of processes."""
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return innermost(int(children[0])) if children else pid


@unittest.skipUnless(shutil.which("tor"), "its package starts a service, so `make test` does not install it")
class TorTest(MirrorsTest):
    def setUp(self):
        super().setUp()
        self.addresses = self.addresses_of()
        self.port = int(self.honest.rpartition(":")[2])

    def start_network(self, routers_at_each=4, more=None):
        self.network = PrivateTor(self.folder, self.addresses * routers_at_each, more)
        self.addCleanup(self.network.stop)

    def command(self, *options):
        return ["fetch", "--checkpoint", self.genesis, "--any-evidence", "--no-state", *options]

    def fetch(self, *options):
        done = self.audit(*self.command("--from", self.honest, *options))
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def addresses_of(self, *choice):
        return sorted({row["address"] for row in csv.DictReader(self.fetch(*choice).splitlines())})

    def routers_of(self, *choice):
        addresses = self.addresses_of(*choice)
        return {each for each, address in self.network.address_of.items() if address in addresses}

    def follow(self, name, control, *options, prefix=(), source=None, **environment):
        words = self.command("--from", source or self.honest, "--follow", "--format", "torrc", "--control", control)
        with (self.folder / f"{name}.said").open("a") as log:
            command = [*prefix, PROGRAM, *words, "--out", self.folder / f"{name}.conf", *options]
            process = subprocess.Popen(command, env=self.environment | environment, stderr=log)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def await_words(self, name, words):
        need(lambda: words in (self.folder / f"{name}.said").read_text(), f"{name} to say {words}")

    def followed_tor(self, name, *options, settings="", **more):
        """Returns a Tor that includes the fragment, and its follower."""
        follower = self.follow(name, f"127.0.0.1:{self.network.next_port + 1}", *options, **more)
        need((self.folder / f"{name}.conf").exists, "the fragment")
        return self.network.client(name, f"{settings}%include {self.folder / name}.conf\n"), follower

    def await_list(self, tor, option="ExitNodes"):
        return set(re.findall(r"[0-9A-F]{40}", need(lambda: CLOSED not in (now := tor.option(option)) and now, option)))

    def service(self, name):
        return f"HiddenServiceDir {self.folder / name}.onion\nHiddenServicePort {self.port}\n"

    def onion_of(self, name):
        path = self.folder / f"{name}.onion/hostname"
        return need(lambda: path.exists() and path.read_text().strip(), "the onion's name")

    def test_each_hop_keeps_to_its_list_and_a_refusal_carries_nothing(self):
        self.start_network()
        self.environment["DRIFTWAY_TOR_AUTHORITIES"] = ",".join(re.findall(r"v3ident=(\w+)", self.network.shared))
        for consensus in (self.network.consensus, self.network.consensus.with_name("cached-consensus")):
            self.fetch("--consensus", consensus)
        cases = []
        for name, hop, country in (
            *((hop, hop, LISTED) for hop in ("entry", "middle", "exit")),
            ("lone", "entry", "CH"),
        ):
            tor, _ = self.followed_tor(name, "--hop", hop, "--country", country, settings=self.service(name))
            cases.append((name, hop, tor, self.routers_of("--country", country)))

        def visit(case):
            """It visits its own onion service, and so builds both halves of each such circuit."""
            name, hop, tor, listed = case
            self.assertLessEqual(len(listed), len(self.network.address_of) / 2)
            circuits = set()
            for user, host in enumerate(["127.0.0.1", self.onion_of(name)] * STREAMS):
                tor.reach(host, self.port, str(user))
                circuits |= tor.circuits()
            self.assertLessEqual(ONION_PURPOSES, {purpose for purpose, _ in circuits})
            for purpose, path in circuits:
                self.assertFalse(hop == "exit" and purpose.startswith("CONFLUX"), "its exit could outlive its list")
                self.assertLessEqual(set(restricted(hop, purpose, path)), listed, f"{name}: {purpose} over {path}")
            return self.enterContext(need(lambda: tor.stream("127.0.0.1", self.port), "a stream that stays open"))

        def check_closed(pair):
            (name, hop, tor, _), stream = pair
            # An open list of one entry has both of these too, with that entry between them.
            need(lambda: f"{'0' * 40},${CLOSED}" in tor.option(f"{hop.title()}Nodes"), f"{name} to close")
            self.assertEqual(stream.recv(1), b"", name)
            hosts = ["127.0.0.1"] if hop == "exit" else ["127.0.0.1", self.onion_of(name)]
            self.assertFalse(any(tor.reaches(host, self.port, str(user), 3) for user, host in enumerate(hosts)), name)

        streams = side_by_side(visit, cases)
        self.set_clock(DAY_S)
        side_by_side(check_closed, list(zip(cases, streams, strict=True)))

    def test_no_list_outlives_its_verdict_whatever_befalls_its_follower_or_its_file(self):
        self.start_network(1)
        expiry = re.findall(r"valid until (\S+): ", self.audit(*self.command("--from", self.honest)).stderr)[0]
        self.clock.write_text(expiry.replace("T", " ").removesuffix("Z"))  # It stands still in the last second.
        tors = {name: self.followed_tor(name) for name in ("killed", "stopped", "ended", "edited")}
        tors |= {name: self.followed_tor(name, prefix=CONTAINER) for name in ("first-stopped", "first-ended")}
        tors["container killed"] = self.followed_tor("shell", prefix=[*CONTAINER, "sh", "-c", '"$@"; true', "-"])
        side_by_side(lambda name: tors[name][0].reach("127.0.0.1", self.port, ""), tors)

        edited = tors["edited"][0]
        for command in ("SIGNAL RELOAD", f"SETCONF ExitNodes={'A' * 40}", *["SIGNAL HALT"] * 4):
            listed = self.await_list(edited)
            edited.ask(command)
            if command == "SIGNAL HALT":
                edited.process.wait(60)
                edited.start()
            need(lambda listed=listed: self.await_list(edited) >= listed, "the list again")
            need(lambda: "info=1" in edited.ask("GETINFO status/enough-dir-info"), "paths, with no new consensus", 5)
        run("sed", "-i", "1d", self.folder / "edited.conf")

        def befall(name):
            tor, follower = tors[name]
            pid = innermost(follower.pid)
            if name.endswith("ended"):
                first = int(Path(f"/proc/{pid}/stat").read_text().split()[3])
                os.kill(pid if name == "ended" else first, signal.SIGTERM)
                self.assertEqual((follower.wait(60), CLOSED in tor.option("ExitNodes")), (0, True), name)
                self.assertTrue(excludes_every_exit(tor), name)
            elif name != "edited":
                os.kill(pid, signal.SIGKILL if name.endswith("killed") else signal.SIGSTOP)
                self.assertEqual(tor.process.wait(60), 0, name)
                tor.start()

        side_by_side(befall, tors)
        tors["printed"] = self.network.client("printed", self.fetch("--format", "torrc")), None
        self.set_clock(DAY_S)
        for name, (tor, _) in tors.items():
            need(lambda tor=tor: CLOSED in tor.option("ExitNodes"), f"{name} to close")
        self.assertFalse(any(side_by_side(lambda name: tors[name][0].reaches("127.0.0.1", self.port, "", 5), tors)))

    def exits_of_streams(self, tor):
        """Of the streams that are open."""
        used = re.findall(r"\d+ SUCCEEDED (\d+) ", tor.ask("GETINFO stream-status"))
        built = re.findall(r"(\d+) BUILT \S*\$(\w{40})[^,\s]* (?!\S*ONEHOP)", tor.ask("GETINFO circuit-status"))
        return {router for circuit, router in built if circuit in used}

    def test_no_stream_and_no_controller_takes_tor_to_an_unlisted_exit(self):
        self.start_network(3)
        listed = self.routers_of("--country", LISTED)
        stranger = min(set(self.network.address_of) - listed)
        own_address = self.network.address_of[stranger]
        port = self.enterContext(socket.create_server(("", 0))).getsockname()[1]
        pinned = f"MapAddress pinned.example 127.0.0.1.{stranger}.exit\n"
        settings = f"UseMicrodescriptors 0\nVirtualAddrNetworkIPv4 10.192.0.0/10\n{pinned}"  # Its own has the routers.
        tor, follower = self.followed_tor("exits", "--country", LISTED, settings=settings)
        tor.reach("127.0.0.1", port, "")

        def try_to_stray(user):
            self.assertFalse(tor.reaches("pinned.example", port, user))
            for host in (own_address, "127.0.0.1"):
                self.enterContext(need(lambda host=host: tor.stream(host, port, user), "a stream"))
            self.assertTrue(exits := self.exits_of_streams(tor))
            self.assertLessEqual(exits, listed)

        try_to_stray("first")
        circuit = re.findall(r"EXTENDED (\d+)", tor.ask(f"EXTENDCIRCUIT 0 {','.join([*sorted(listed)[:2], stranger])}"))
        self.await_words("exits", f"around the list, over ${stranger}")
        self.assertNotRegex(tor.ask("GETINFO circuit-status"), rf"\b{circuit[0]} BUILT")

        follower.send_signal(signal.SIGSTOP)  # So Tor stands as if the other routers were new in its consensus.
        unnamed = re.sub(r"\$\w{40},?", "", tor.option("ExcludeExitNodes"))
        self.assertIn("250 OK\n250 OK", tor.ask(f'SETCONF ExcludeExitNodes="{unnamed}"'))
        try_to_stray("second")

    def test_a_closed_exit_hop_leaves_onion_services_and_the_users_exclusions_alone(self):
        # With no list, Tor cannot be started afresh.
        self.start_network(3, dict.fromkeys(range(AUTHORITIES), f"V3BandwidthsFile {self.folder / EVEN_BANDWIDTHS}\n"))
        barred = min(self.network.address_of)
        settings = f"{self.service('exits')}ExcludeExitNodes {barred}\nMapAddress pinned.example 127.0.0.1.r1.exit\n"
        tor, follower = self.followed_tor("exits", settings=settings)
        self.assertEqual(self.await_list(tor), set(self.network.address_of) - {barred})
        self.set_clock(DAY_S)
        need(lambda: excludes_every_exit(tor), "the hop to close")
        need(lambda: tor.try_to_reach(self.onion_of("exits"), self.port, ""), "its own onion", 240)
        self.assertFalse(any(tor.reaches(host, self.port, "", 3) for host in ("127.0.0.1", "pinned.example")))
        follower.terminate()
        follower.wait()
        self.assertTrue(tor.option("ExcludeExitNodes").startswith(barred))
        self.network.client("visitor", "").reach(self.onion_of("exits"), self.port, "")
        self.assertFalse(any(tor.reaches(host, self.port, "", 3) for host in ("127.0.0.1", "pinned.example")))

    def test_exits_stay_closed_after_a_stop_though_a_controller_sets_its_own_exclusion(self):
        self.start_network(3)
        port = self.enterContext(socket.create_server(("", 0), backlog=100)).getsockname()[1]
        users = f"ExcludeNodes {'B' * 40}\nVirtualAddrNetworkIPv4 10.192.0.0/10\n"
        pinned = "MapAddress pinned.example 127.0.0.1.r5.exit\n"
        behind = ["--proxy", f"localhost:{self.network.next_port}"]
        tors = {
            name: self.followed_tor(name, *options, settings=users + settings)
            for name, options, settings in (
                ("behind", behind, self.service("behind")),
                ("pinned", [], pinned),
                ("full", [], "UseMicrodescriptors 0\n"),
            )
        }

        def stop_and_try(name):
            tor, follower = tors[name]
            tor.reach("127.0.0.1", port, "")
            follower.terminate()
            follower.wait()
            self.assertTrue(excludes_every_exit(tor))
            self.assertIn("250 OK\n250 OK", tor.ask(f"SETCONF ExcludeExitNodes={'A' * 40}"))
            hosts = itertools.cycle(enumerate(("127.0.0.1", "pinned.example", self.addresses[1])))

            def leaks():
                user, host = next(hosts)
                return tor.reaches(host, port, str(user)) and host

            self.assertFalse(until(leaks, 300), f"{name} reached this with no list")

        side_by_side(stop_and_try, tors)
        tor, _ = tors["pinned"]
        tor.ask("RESETCONF ExcludeExitNodes")
        self.assertFalse(tor.reaches("127.0.0.1", port, "", 3))
        self.assertEqual(
            tors["behind"][0].option("__LeaveStreamsUnattached"), "1", "the next follower opens every exit"
        )
        self.follow("pinned", f"127.0.0.1:{tor.socks_port + 1}")
        self.assertEqual(self.await_list(tor), set(self.network.address_of))
        self.assertEqual(tor.option("ExcludeNodes"), "B" * 40)
        tor.reach("pinned.example", port, "")

    def test_exits_without_a_list_stay_closed_under_a_hung_follower_and_through_a_reload(self):
        self.start_network(1)
        tors = {name: self.followed_tor(name) for name in ("hung", "reloaded")}
        side_by_side(lambda name: tors[name][0].reach("127.0.0.1", self.port, ""), tors)
        self.set_clock(DAY_S)

        def leaks(name):
            tor, follower = tors[name]
            need(lambda: excludes_every_exit(tor), "the hop to close")
            if name == "hung":
                follower.send_signal(signal.SIGSTOP)
            else:
                follower.terminate()
                follower.wait()
            with ThreadPoolExecutor(STREAMS) as pool:
                waiting = [pool.submit(tor.reaches, "127.0.0.1", self.port, str(user), 20) for user in range(STREAMS)]
                need(lambda: tor.ask("GETINFO stream-status").count("127.0.0.1:") >= STREAMS, "the streams to wait")
                torrc = tor.folder.with_suffix(".torrc")
                torrc.write_text(f"ExcludeExitNodes accept 127.0.0.0/8\n{torrc.read_text()}")
                tor.ask(f"SETCONF ExcludeExitNodes={'A' * 40}" if name == "hung" else "SIGNAL RELOAD")
                return any(each.result() for each in waiting)

        self.assertEqual(side_by_side(leaks, tors), [False, False])

    def leaks_at_a_reload_with_an_accept(self, follower_gets):
        """The streams wait under a list whose exits do not allow their port."""
        self.start_network(2, dict.fromkeys(range(3), "ExitPolicy accept *:80,accept *:443,reject *:*\n"))
        tor, follower = self.followed_tor("exits", settings="ExcludeExitNodes r3,r4,r5\n")
        self.await_list(tor)
        need(lambda: "PROGRESS=100" in tor.ask("GETINFO status/bootstrap-phase"), "the end of its start")
        with ThreadPoolExecutor(STREAMS) as pool:
            waiting = [pool.submit(tor.reaches, "127.0.0.1", self.port, str(user), 110) for user in range(STREAMS)]
            need(lambda: tor.ask("GETINFO stream-status").count(f":{self.port}") >= STREAMS, "the streams to wait")
            follower.send_signal(follower_gets)
            torrc = tor.folder.with_suffix(".torrc")
            torrc.write_text(torrc.read_text().replace("r3,r4,r5", "accept 127.0.0.0/8"))
            tor.ask("SIGNAL RELOAD")
            return any(each.result() for each in waiting)

    def test_a_reload_lets_out_no_stream_that_waited_under_a_list(self):
        self.assertFalse(self.leaks_at_a_reload_with_an_accept(signal.SIGCONT))

    @known_bug("a-reload-under-a-hung-follower-lets-waiting-streams-out")
    def test_a_reload_lets_out_no_stream_that_waited_though_the_follower_hangs(self):
        promise(not self.leaks_at_a_reload_with_an_accept(signal.SIGSTOP), "a stream left by an unlisted exit")

    def test_a_stream_that_comes_as_the_follower_sets_options_connects_once(self):
        self.start_network(1)
        site = self.enterContext(socket.create_server(("", 0), backlog=1000))
        tor, follower = self.followed_tor("behind", "--proxy", f"localhost:{self.network.next_port}")
        tor.reach("127.0.0.1", self.port, "")
        follower.send_signal(signal.SIGSTOP)
        tor.ask("SETCONF SocksTimeout=121")
        with ThreadPoolExecutor(STREAMS) as pool:
            port = site.getsockname()[1]
            waiting = [pool.submit(tor.reaches, "127.0.0.1", port, "", 60) for _ in range(STREAMS)]
            need(lambda: tor.ask("GETINFO stream-status").count(f":{port}") >= STREAMS, "the streams to wait")
            follower.send_signal(signal.SIGCONT)
            self.assertTrue(all(each.result() for each in waiting))
        site.setblocking(False)
        for _ in range(STREAMS):
            site.accept()[0].close()
        self.assertRaises(BlockingIOError, site.accept)

    def test_a_follower_for_middles_takes_no_tor_that_has_kept_full_descriptors(self):
        self.start_network(1)
        tor = self.network.client("middle", line := "FetchUselessDescriptors 1\n")
        need(lambda: "\nrouter " in tor.ask("GETINFO desc/all-recent"), "a descriptor")
        self.follow("middle", f"127.0.0.1:{tor.socks_port + 1}", "--hop", "middle")
        self.await_words("middle", "valid until")
        torrc = tor.folder.with_suffix(".torrc")
        torrc.write_text(f"{torrc.read_text().replace(line, '')}%include {self.folder}/middle.conf\n")
        tor.ask("SIGNAL RELOAD")
        self.await_words("middle", "it has full descriptors")
        self.assertIn(CLOSED, tor.option("MiddleNodes"))

    @known_bug("a-controller-can-undo-both-closings")
    def test_exits_stay_closed_after_a_stop_though_a_controller_replaces_two_options(self):
        self.start_network(1)
        tor, follower = self.followed_tor("exits")
        tor.reach("127.0.0.1", self.port, "")
        follower.terminate()
        follower.wait()
        self.assertIn("250 OK\n250 OK", tor.ask(f"SETCONF ExcludeExitNodes={'A' * 40} __LeaveStreamsUnattached=0"))
        promise(not until(lambda: tor.try_to_reach("127.0.0.1", self.port, ""), 300), "a stream left with no list")

    @known_bug("a-broken-tunnel-keeps-tors-list")
    def test_no_list_outlives_its_verdict_behind_a_tunnel_that_breaks(self):
        self.start_network(1)
        tunnel = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        follower = self.follow("exits", f"127.0.0.1:{tunnel.getsockname()[1]}")
        need((self.folder / "exits.conf").exists, "the fragment")
        tor = self.network.client("exits", f"%include {self.folder}/exits.conf\n")
        need(lambda: tor.ask("GETINFO version"), "Tor")

        def pass_on(source, sink):
            """Like a line that has broken, it tells neither end that the other has gone."""
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    sink.sendall(data)

        def serve():
            while True:
                near = self.enterContext(tunnel.accept()[0])
                far = self.enterContext(socket.create_connection(("127.0.0.1", tor.socks_port + 1)))
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=pass_on, args=ends, daemon=True).start()

        threading.Thread(target=serve, daemon=True).start()
        self.await_list(tor)
        follower.kill()
        self.set_clock(DAY_S)
        is_closed = until(lambda: tor.process.poll() is not None or CLOSED in tor.option("ExitNodes"), 10)
        promise(is_closed, "Tor keeps the list")

    def test_an_accept_that_comes_with_a_reload_closes_the_hop(self):
        self.start_network(1)
        tor, _ = self.followed_tor("exits")
        self.await_list(tor)
        torrc = tor.folder.with_suffix(".torrc")
        torrc.write_text(f"ExcludeExitNodes accept 127.0.0.0/8\n{torrc.read_text()}")
        tor.ask("SIGNAL RELOAD")
        self.await_words("exits", "an `accept` in its ExcludeExitNodes")
        self.assertEqual(tor.option("__LeaveStreamsUnattached"), "1")

    def test_a_fragment_closes_exits_whatever_becomes_of_its_exclusion_and_an_onion_service_starts(self):
        self.start_network(3)
        self.fetch("--format", "torrc", "--out", self.folder / "exits.conf")
        settings = f"{self.service('middle')}%include {self.folder}/exits.conf\n"
        tor, _ = self.followed_tor("middle", "--hop", "middle", settings=settings)
        need(lambda: "PROGRESS=100" in tor.ask("GETINFO status/bootstrap-phase"), "the end of its start")
        need(lambda: "HS_SERVICE_INTRO" in {purpose for purpose, _ in tor.circuits()}, "its onion service")
        tor.ask("SETCONF ExcludeExitNodes=r1")
        self.assertFalse(tor.reaches("127.0.0.1", self.port, "", 3))
        self.follow("exits", f"127.0.0.1:{tor.socks_port + 1}")
        tor.reach("127.0.0.1", self.port, "")

    def test_a_follower_counts_and_draws_only_what_its_tor_would_use(self):
        self.start_network(3)
        routers = list(self.network.address_of)
        at_first = {each for each in routers if self.network.address_of[each] == self.addresses[0]}
        number = int.from_bytes(socket.inet_aton(self.addresses[0]))
        (self.folder / "geoip").write_text(f"{number},{number},IS\n0,0,DE\n")
        countries = f"GeoIPFile {self.folder}/geoip\nGeoIPExcludeUnknown 0\n"
        cases = (
            ("exit", f"ExcludeExitNodes R1\nExcludeNodes {self.addresses[0]}/32\n", at_first | {routers[1]}),
            ("middle", f"{countries}ExcludeNodes {{is}},${routers[2]}~r2\n", at_first | {routers[2]}),
            (
                "entry",
                f"ReachableAddresses *:{OR_PORT}\nReachableAddresses *:{OR_PORT + 1}-{OR_PORT + 2}\n",
                routers[3:],
            ),
        )
        tors = {hop: self.followed_tor(hop, "--hop", hop, settings=settings)[0] for hop, settings, _ in cases}
        for hop, _, unused in cases:
            self.assertEqual(self.await_list(tors[hop], f"{hop.title()}Nodes"), set(routers) - set(unused), hop)
        drawn = self.await_list(tors["middle"], "HSLayer2Nodes")
        tors["middle"].ask(f"SETCONF ExcludeNodes={','.join(drawn)}")
        need(lambda: not self.await_list(tors["middle"], "HSLayer2Nodes") & drawn, "other vanguards")

        few, _ = self.followed_tor("few", "--least-count", "2", settings=f"ExcludeExitNodes {','.join(routers[1:])}\n")
        self.await_words("few", "by --hop as Tor's ExcludeExitNodes leaves them out")
        self.assertIn(CLOSED, few.option("ExitNodes"))
        self.assertTrue(excludes_every_exit(few))

    def test_a_follower_takes_no_tor_whose_settings_lead_around_the_list(self):
        for place, (hop, line, words) in enumerate(
            (
                ("exit", "ExcludeExitNodes accept 127.0.0.0/8,*4", "an `accept` in its ExcludeExitNodes"),
                ("middle", "MapAddress a.test a.test.r1.EXIT\nMapAddress b.test c.test", "`MapAddress"),
                ("middle", "TrackHostExits .", "`TrackHostExits"),
                ("middle", "UseMicrodescriptors 0", "`UseMicrodescriptors 0"),
                ("middle", "FetchUselessDescriptors 1", "`FetchUselessDescriptors 1"),
            )
        ):
            name, port = f"tor{place}", 9050 + 2 * place
            self.follow(name, f"127.0.0.1:{port + 1}", "--hop", hop)
            self.await_words(name, "valid until")
            tor = TorClient(self.folder / name, f"DisableNetwork 1\n{line}\n%include {self.folder / name}.conf\n", port)
            self.addCleanup(tor.stop)
            self.await_words(name, words)
            self.assertIn(CLOSED, tor.option(f"{hop.title()}Nodes"))

    def test_a_stream_that_waits_for_tors_start_outlasts_its_first_circuit(self):
        self.start_network(2)
        tor, _ = self.followed_tor("middle", "--hop", "middle")
        tor.reach("127.0.0.1", self.port, "")
        slow = int(self.serve(lambda asked: (time.sleep(2), asked.reply(b"hello"))).rpartition(":")[2])
        for _ in range(3):
            tor.process.terminate()
            tor.process.wait()
            tor.start()
            with need(lambda: tor.stream("127.0.0.1", slow, seconds=30), "a stream") as stream:
                stream.sendall(b"GET / HTTP/1.0\r\n\r\n")
                self.assertIn(b"hello", stream.makefile("rb").read())

    def test_a_follower_gets_through_its_tor_whatever_the_socks_port_demands(self):
        self.start_network(2)
        tors = {}
        for place, flag in enumerate(("NoIsolateSOCKSAuth", "PreferSOCKSNoAuth")):
            proxy = ["--proxy", f"socks5h://127.0.0.1:{9000 + place}"]
            tors[flag], _ = self.followed_tor(flag, *proxy, settings=f"SocksPort {9000 + place} {flag}\nSafeSocks 1\n")
        for tor in tors.values():
            tor.reach("127.0.0.1", self.port, "")
        through_tor = ["--proxy", f"socks5h://127.0.0.1:{tor.socks_port}"]
        need(lambda: self.audit(*self.command("--from", self.honest, *through_tor)).returncode == 0, "a single run")

    def safesocks_tor(self):
        self.start_network(1)
        tor = self.network.client("safe", "SafeSocks 1\n__LeaveStreamsUnattached 1\n")  # So it needs no exit.
        need(lambda: tor.ask("GETINFO version"), "Tor")
        return tor

    def takes(self, tor, scheme, address):
        def holds():
            return address.strip("[]") in tor.ask("GETINFO stream-status")

        words = self.command("--from", f"{scheme}://{address}", "--proxy", f"socks5h://127.0.0.1:{tor.socks_port}")
        with subprocess.Popen([PROGRAM, *words], env=self.environment) as fetch:
            until(lambda: fetch.poll() is not None or holds(), 60)
            was_held = holds()
            fetch.kill()
            return was_held

    def test_a_tor_with_safesocks_takes_a_stream_to_either_kind_of_address(self):
        tor = self.safesocks_tor()
        self.assertTrue(self.takes(tor, "http", "192.0.2.9"))
        promise(self.takes(tor, "http", "[2001:db8::9]"), "Tor refused the mirror's IPv6 address")

    @known_bug("safesocks-refuses-https-at-an-ipv6-address")
    def test_a_tor_with_safesocks_takes_https_to_either_kind_of_address(self):
        tor = self.safesocks_tor()
        self.assertTrue(self.takes(tor, "https", "192.0.2.9"))
        promise(self.takes(tor, "https", "[2001:db8::9]"), "Tor refused the mirror's IPv6 address")

    def test_two_followers_share_a_tor_through_its_reloads(self):
        self.start_network()
        control = f"127.0.0.1:{self.network.next_port + 1}"
        entries = self.follow("entries", control, "--hop", "entry", "--country", LISTED)
        self.await_words("entries", "valid until")
        tor, _ = self.followed_tor("exits", "--country", OTHERS, settings=f"%include {self.folder}/entries.conf\n")
        for user in range(3):
            tor.reach("127.0.0.1", self.port, str(user))
            for purpose, path in tor.circuits():
                self.assertLessEqual(set(restricted("entry", purpose, path)), self.routers_of("--country", LISTED))
                self.assertLessEqual(set(restricted("exit", purpose, path)), self.routers_of("--country", OTHERS))
            tor.ask("SIGNAL RELOAD")
        entries.terminate()
        entries.wait()
        self.await_list(tor)
        self.assertFalse(tor.reaches("127.0.0.1", self.port, "", 3))
        need(lambda: tor.option("__ReloadTorrcOnSIGHUP") == "1", "Tor to read its files at a reload")

    def test_a_follower_gives_way_once_tor_reads_anothers_fragment_for_its_hop(self):
        self.start_network(1)
        tor, first = self.followed_tor("first", "--country", LISTED)
        self.await_list(tor)
        self.follow("second", f"127.0.0.1:{tor.socks_port + 1}", "--country", OTHERS)
        self.await_words("second", "valid until")
        with tor.folder.with_suffix(".torrc").open("a") as torrc:
            torrc.write(f"%include {self.folder}/second.conf\n")
        tor.ask("SIGNAL RELOAD")
        self.assertTrue(until(lambda: "another fragment" in (self.folder / "first.said").read_text(), 30))
        self.assertEqual(self.await_list(tor), self.routers_of("--country", OTHERS))
        first.kill()
        tor.reach("127.0.0.1", self.port, "")

    def test_a_circuit_ends_when_its_third_hop_of_four_leaves_the_middle_list(self):
        self.start_network()
        groups, kept = self.folder / "groups.csv", f"{LISTED},{OTHERS}"
        everywhere = {row["claimed_country"] for row in csv.DictReader(self.fetch().splitlines())}
        groups.write_text(f"group,countries\nmine,{' '.join(everywhere)}\n")
        choice = ["--hop", "middle", "--groups", groups, "--country", "@mine"]
        tor, _ = self.followed_tor("middle", *choice, settings=self.service("middle"))
        listed, users = self.routers_of("--country", kept), iter(range(200))

        def open_a_stream():
            """Returns whether some circuit would lose its third hop alone."""
            tor.reach(self.onion_of("middle"), self.port, user := str(next(users)))
            self.enterContext(tor.stream(self.onion_of("middle"), self.port, user) or contextlib.nullcontext())
            paths = [path for purpose, path in tor.circuits() if purpose == "HS_SERVICE_REND"]
            return any(path[1] in listed and path[2] not in listed for path in paths)

        need(open_a_stream, "such a circuit", 240)
        groups.write_text(f"group,countries\nmine,{kept.replace(',', ' ')}\n")
        need(lambda: self.await_list(tor, "MiddleNodes") == listed, "the shorter list")
        self.assertTrue(until(lambda: all(set(path[1:-1]) <= listed for _, path in tor.circuits()), 5), tor.circuits())

    def test_a_follower_logs_in_as_tor_asks_and_takes_only_the_tor_that_reads_its_file(self):
        hashed = run("tor", "--quiet", "--hash-password", 'a "b"').split()[-1]
        socket_path, cookie = self.folder / "private/control", self.folder / "other cookie"
        socket_path.parent.mkdir(0o700)
        cookie.write_bytes(bytes(32))
        for place, (settings, environment, words) in enumerate(
            (
                ("CookieAuthentication 1", {}, "now gets the list"),
                (f"CookieAuthentication 1\nCookieAuthFile {self.folder}/josé1's\t\\n", {}, "now gets the list"),
                ("CookieAuthentication 1", {"TOR_CONTROL_COOKIE_AUTH_FILE": str(cookie)}, "cookie is not the one"),
                (f"HashedControlPassword {hashed}", {"TOR_CONTROL_PASSWD": 'a "b"'}, "now gets the list"),
                (f"HashedControlPassword {hashed}", {"TOR_CONTROL_PASSWD": "a"}, "refuses AUTHENTICATE"),
                (f"HashedControlPassword {hashed}", {}, "set TOR_CONTROL_PASSWD"),
                (f"%include {self.folder}/tor0.conf", {}, "it has not read"),
            )
        ):
            name = f"tor{place}"
            follower = self.follow(name, socket_path, **environment)
            self.await_words(name, "valid until")
            lines = f"DisableNetwork 1\nControlSocket {socket_path}\n%include {self.folder / name}.conf\n{settings}\n"
            tor = TorClient(self.folder / name, lines, 9050)
            self.await_words(name, words)
            follower.kill()
            self.assertEqual(bool(until(lambda tor=tor: tor.process.poll() is not None, 2)), "now gets" in words)
            tor.stop()

    def test_saving_tors_settings_keeps_no_list(self):
        self.start_network(1)
        header = "# This file was generated by Tor; if you edit it, comments will not be preserved\n"
        for name, hop, first_line, how in (
            ("plain", "exit", "", "SAVECONF"),
            ("silent", "exit", header, "SAVECONF"),
            ("entry", "entry", header, "SAVECONF FORCE"),
            ("middle", "middle", header, "SAVECONF"),
        ):
            tor, follower = self.followed_tor(name, "--hop", hop)
            torrc, option = tor.folder.with_suffix(".torrc"), f"{hop.title()}Nodes"
            original = first_line + torrc.read_text()
            torrc.write_text(original)
            listed = self.await_list(tor, option)
            self.assertIn("250 OK\n250 OK", tor.ask(how))
            if name == "plain":
                self.await_words(name, "Put the old torrc back")
            follower.terminate()
            follower.wait()
            saved = torrc.read_text()
            self.assertTrue(all(relay in saved for relay in listed))
            tor.process.send_signal(signal.SIGHUP)
            promise(until(lambda tor=tor: tor.process.poll() is not None, 5), f"{name} runs on the saved list")
            promise(attempt("tor", "-f", torrc, timeout=5).returncode != 0, f"{name} starts with the saved list")

        torrc.write_text(re.sub("BridgePassword.*", "", saved))
        tor.start()
        self.follow(name, f"127.0.0.1:{tor.socks_port + 1}", "--hop", hop)
        need(lambda: CLOSED in torrc.read_text(), "the next follower to close the hop of a torrc that was half mended")
        torrc.write_text(original)
        tor.ask("SIGNAL RELOAD")
        self.await_list(tor, option)

    def test_tor_enters_only_at_addresses_that_were_timed(self):
        with_ipv6 = range(len(self.addresses))
        self.start_network(2, {place: f"ORPort [fd00::1]:{OR_PORT + place}\n" for place in with_ipv6})
        need(lambda: self.network.consensus.read_text().count("\na [") == len(with_ipv6), "the IPv6 addresses")
        untimed, prefers = set(list(self.network.address_of)[: len(with_ipv6)]), "ClientPreferIPv6ORPort 1\n"
        usual, _ = self.followed_tor("usual", "--hop", "entry")
        preferring, _ = self.followed_tor("preferring", "--hop", "entry", settings=prefers)
        self.assertTrue(self.await_list(usual, "EntryNodes") & untimed)
        self.assertEqual(usual.option("ClientUseIPv6"), "0")
        self.assertFalse(self.await_list(preferring, "EntryNodes") & untimed)
        for user in range(STREAMS):
            for tor in (usual, preferring):
                tor.reach("127.0.0.1", self.port, str(user))
            # Its links would not show that, since it also fetches its first directory over IPv6.
            self.assertFalse({path[0] for _, path in preferring.circuits() if len(path) > 1} & untimed)
        links = [line for line in run("ss", "-Htnp").splitlines() if f"pid={usual.process.pid}," in line]
        self.assertTrue(links)
        self.assertNotIn("fd00::1", "".join(links))

    def test_a_relay_whose_tor_has_the_list_keeps_conflux_for_others(self):
        self.start_network(2)
        port = OR_PORT + 99
        settings = f"""Nickname own\nAddress 127.0.0.1\nORPort 127.0.0.1:{port}\nAssumeReachable 1\nExitRelay 1
            ExitPolicy accept *:*\nServerDNSDetectHijacking 0\nServerDNSResolvConfFile {self.folder}/resolv.conf\n"""
        relay, _ = self.followed_tor("relay", settings=settings)
        need(lambda: "PROGRESS=100" in relay.ask("GETINFO status/bootstrap-phase"), "the end of its start")
        need(lambda: "\nr own " in self.network.consensus.read_text(), "the relay in the consensus")
        fingerprint = (relay.folder / "fingerprint").read_text().split()[1]
        stranger = self.network.client("stranger", f"ExitNodes {fingerprint}\n")
        stranger.reach("127.0.0.1", self.port, "")
        need(lambda: "CONFLUX_LINKED" in stranger.ask("GETINFO circuit-status"), "a stranger's conflux")
        relay.reach("127.0.0.1", self.port, "")
        self.assertNotIn("CONFLUX", relay.ask("GETINFO circuit-status"))
        self.assertNotIn("BadExit", relay.folder.with_suffix(".log").read_text())

    def test_a_follower_behind_the_tor_that_it_restricts_recovers_and_lets_nobody_else_out(self):
        self.start_network()
        unix_port, latest, out = self.folder / "socks", [self.last - 1], self.folder / "own.conf"
        mirror = self.serve(lambda asked: asked.reply(self.file(asked.path.replace("latest", str(latest[0])))))
        ports = f"SocksPort unix:{unix_port} WorldWritable\nSocksPort [::1]:9000\n"
        proxy = ["--proxy", f"localhost:{self.network.next_port}"]
        tor, _ = self.followed_tor("own", *proxy, "--country", LISTED, settings=ports, source=mirror)
        need(lambda: "Epoch" in out.read_text(), "the first list", 240)
        self.await_list(tor)
        tor.reach("127.0.0.1", self.port, "")

        site = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        site.setblocking(False)

        def leave_streams_waiting():
            for family, port in (
                (socket.AF_INET, ("127.0.0.1", tor.socks_port)),
                (socket.AF_INET6, ("::1", 9000)),
                (socket.AF_UNIX, str(unix_port)),
            ):
                stream = waiting.enter_context(socket.socket(family))
                stream.connect(port)
                stream.sendall(b"\4\1" + struct.pack(">H", site.getsockname()[1]) + b"\x7f\0\0\1\0")

        with contextlib.ExitStack() as waiting:
            tor.ask(f"SETCONF MiddleNodes={CLOSED}")  # So that these still wait for a circuit.
            leave_streams_waiting()
            need(lambda: tor.ask("GETINFO stream-status").count(f":{site.getsockname()[1]}") == 3, "them to wait")
            self.set_clock(5.5 * self.epoch_s)  # Only the last verdict is still valid.
            need(lambda: "0.0.0.0/0" in tor.option("ExitNodes"), "Tor's exits to return")
            self.assertNotIn(f":{site.getsockname()[1]}", tor.ask("GETINFO stream-status"))
            tor.ask("RESETCONF MiddleNodes")
            leave_streams_waiting()
            time.sleep(3)
            tor.ask("SIGNAL RELOAD")
            leave_streams_waiting()
            time.sleep(3)
            self.assertEqual(tor.option("ConfluxEnabled"), "0")
            self.assertRaises(BlockingIOError, site.accept)

        latest[0] = self.last
        need(lambda: f"Epoch {self.last}," in out.read_text(), "the next list", 240)
        for user in range(STREAMS):
            self.assertTrue(until(lambda user=user: tor.reaches("127.0.0.1", self.port, str(user)), 60))
        status = tor.ask("GETINFO circuit-status")
        # Until a circuit is built, the last hop that Tor names is not its exit.
        exits = re.findall(r'(?m)^\d+ BUILT \S*\$(\w{40})[^,\s]* .*SOCKS_USERNAME="\d"', status)
        self.assertGreaterEqual(len(exits), STREAMS)
        self.assertLessEqual(set(exits), self.routers_of("--country", LISTED), status)

    def test_no_third_hop_of_an_onion_circuit_leaves_the_middle_list(self):
        self.start_network()
        service = self.network.client("service", self.service("service"))
        tor, _ = self.followed_tor("middle", "--hop", "middle", "--country", LISTED)
        listed = self.routers_of("--country", LISTED)
        need(lambda: "PROGRESS=100" in tor.ask("GETINFO status/bootstrap-phase"), "its start to end with no stream")
        service.reach(self.onion_of("service"), self.port, "itself")
        for user in range(100):
            tor.reach(self.onion_of("service"), self.port, str(user))
            for purpose, path in tor.circuits():
                self.assertLessEqual(set(path[1:-1]), listed, f"{purpose} went over {path}, after {user} streams")
                self.assertFalse(purpose in ("INTERNAL", "HS_VANGUARDS") and len(path) > 1, "a spare circuit")
            time.sleep(2)  # For Tor to build spare circuits.


if __name__ == "__main__":
    unittest.main()
