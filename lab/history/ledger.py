"""The log as the record proves it from genesis. Building it checks No fork and Identical."""

import contextlib
import json
import re
from collections import Counter, defaultdict
from typing import Any, NamedTuple

import verify
from history import Exchange, History, relay_of
from results import Results
from verify import Reader, decode, digest, require

REPORT_PURPOSE, LIST_PURPOSE = 2, 5
SIGNATURE_BYTES = 64
TIGHT_LIST = b"\x82\0"
WIDEST_SHOWN_KM = 3000
# For each section after the reports: its pieces, and the slots in each.
PIECES = ((512, 2), (512, 2), (288, 1024), (256, 1024))


def read_parts(r: Reader) -> dict[int, bytes]:
    return dict(r.many(lambda r: (r.unsigned(), r.counted())))


def prints_sealed(printed: dict[str, Any], sealed: dict[str, Any], is_released: bool = False) -> bool:
    """A row comes from the clients' table, which may say less than the verdict but never more."""
    exact = ["id", "address", "status", "reason", "since", "within_km", "basis"]
    exact += ["claimed_country", "claimed_lat", "claimed_lon"]
    if printed["score"] is not None:
        exact += ["lat", "lon", "radius_km"]
    shows_any_circle = is_released and printed.get("radius_km") is not None  # As release 0.4.0 does.
    if (sealed["radius_km"] or 0) > WIDEST_SHOWN_KM and not shows_any_circle:
        sealed = sealed | dict.fromkeys(["lat", "lon", "radius_km"])
    sealed = sealed | {"basis": sealed["basis"] or None}
    possible = set(sealed["countries"].split())
    covers = not printed["countries"] or (bool(possible) and possible <= set(printed["countries"]))
    return covers and printed["margin"] <= sealed["margin"] and all(printed[field] == sealed[field] for field in exact)


def fetched_epoch(exchange: Exchange) -> int:
    return int(re.findall(r"epoch (\d+), closed", exchange.errors)[-1])


def root_of(level: list[bytes]) -> bytes:
    while len(level) > 1:
        level += [bytes(32)] * (len(level) % 2)
        level = [digest("tree", level[left] + level[left + 1]) for left in range(0, len(level), 2)]
    return level[0]


def read_tight(r: Reader) -> list[int]:
    runs = r.count()
    if not runs:
        return []
    widths = r.unsigned(1), r.unsigned(1)
    bits = "".join(f"{byte:08b}"[::-1] for byte in r.counted())
    numbers: list[int] = []
    at, edge = 0, -1
    for place, width in enumerate(widths * runs):
        one = bits.index("1", at)
        step = 1 + ((one - at) << width) + int("0" + bits[one + width : one : -1], 2)
        numbers += range(edge, edge + step) if place % 2 else []
        at, edge = one + 1 + width, edge + step
    return numbers


def reports_named_by(signed_list: bytes, is_new_form: bool) -> list[int]:
    r = Reader(signed_list[10 if is_new_form else 8 :])
    if is_new_form and signed_list[8:10] == TIGHT_LIST:
        read_tight(r)
        return read_tight(r)
    if not is_new_form or r.unsigned(1) == 0:
        return list(r.runs())
    return [8 * at + bit for at, byte in enumerate(r.counted()) for bit in range(8) if byte >> bit & 1]


class Block:
    def __init__(self, r: Reader) -> None:
        self.header, self.reports, start = verify.Header(r), read_parts(r), r.at
        self.leaves: list[bytes] = []
        self.dealings, self.lists, self.changes, self.nonces = (self.read_section(r, *cut) for cut in PIECES)
        self.other_parts = root_of(self.leaves) if self.header.has_parts_tree else digest("other-parts", r.since(start))

    def read_section(self, r: Reader, pieces: int, slots_in_a_piece: int) -> dict[int, bytes]:
        parts, encoded = {}, [b""] * pieces
        for _ in range(r.count()):
            start, slot = r.at, r.unsigned()
            parts[slot] = r.counted()
            require(slot < pieces * slots_in_a_piece, "a part is in no piece")
            encoded[slot // slots_in_a_piece] += r.since(start)
        self.leaves += [digest("piece", piece) for piece in encoded]
        return parts

    def report_root(self) -> bytes:
        reports = (self.reports.get(relay) for relay in range(self.header.relays))
        return root_of([verify.leaf(report and digest("part", report)) for report in reports])


class Signer(NamedTuple):
    place: int
    key: bytes


class Ledger:
    def __init__(self, history: History, results: Results) -> None:
        self.history, self.results = history, results
        # All that each relay ever had.
        self.keys = {relay: [bytes.fromhex(each["key"])] for relay, each in enumerate(history.cast["relays"])}
        for change in history.changes:
            self.keys.setdefault(change.relay, []).append(bytes.fromhex(change.key))
        self.signers: dict[int, dict[int, Signer]] = {}  # Of each block's reports, by relay.
        self.network = bytes.fromhex(history.cast["network"])
        committee = [bytes.fromhex(key) for key in history.cast["committee"]]
        # By their first epochs, as is the next.
        self.terms = {0: verify.Checkpoint(self.network, history.plan["term_epochs"], 0, 0, committee)}
        self.restarts: dict[int, verify.RestartRecord] = {}
        self.statements: dict[int, verify.Statement] = {}
        self.blocks: dict[int, Block] = {}
        self.verdicts: dict[int, verify.Verdict] = {}
        self.fates: dict[str, str] = {}  # By report, in hex.
        # When each node first gave any sign that an epoch is final: by epoch, then node.
        self.sightings: dict[int, dict[int, float]] = defaultdict(dict)
        for step in (self.follow_committees, self.take_seals, self.take_receipts, self.take_blocks, self.take_verdicts):
            step()
        self.compare_summaries()
        self.compare_fetches()

    def distinct(self, *kinds: str) -> list[Exchange]:
        """One exchange for each different answer whose body was kept."""
        first = {(each.epoch, each.report, each.body): each for each in reversed(self.history.answers(*kinds))}
        return [each for each in reversed(first.values()) if each.body in self.history.bodies]

    def checkpoint(self, epoch: int) -> verify.Checkpoint:
        require(self.term_start(epoch) in self.terms, "the record has no valid handover or restart to its committee")
        return self.terms[self.term_start(epoch)]

    def term_start(self, epoch: int) -> int:
        return epoch - epoch % self.terms[0].term_epochs

    def is_skipped(self, epoch: int) -> bool:
        return any(record.base < epoch < first for first, record in self.restarts.items())

    def statement(self, epoch: int) -> verify.Statement:
        require(epoch in self.statements, "the record has no valid seal of that epoch")
        return self.statements[epoch]

    def sight(self, epoch: int, exchange: Exchange) -> None:
        seen = self.sightings[epoch]
        seen[exchange.node] = min(seen.get(exchange.node, exchange.got), exchange.got)

    def follow_committees(self) -> None:
        steps: list[tuple[verify.Statement, verify.Handover | verify.RestartProof]] = []
        for exchange in self.distinct("handovers"):
            with self.results.proving("No fork: handovers are well formed", exchange):
                page = decode(verify.read_handovers, self.history.bodies[exchange.body])
                steps += [(handover.seal.statement, handover) for handover in page]
        for exchange in self.distinct("restarts"):
            with self.results.proving("No fork: restarts are well formed", exchange):
                proof = decode(verify.RestartProof, self.history.bodies[exchange.body])
                steps.append((proof.base.statement, proof))
        for statement, step in sorted(steps, key=lambda each: each[0].epoch):
            with self.results.proving("No fork: committees descend from genesis", f"epoch {statement.epoch}"):
                self.take_successor(statement.epoch, step)
                self.agree(statement)

    def take_successor(self, epoch: int, step: verify.Handover | verify.RestartProof) -> None:
        if isinstance(step, verify.Handover):
            page = [step]
            successor = self.checkpoint(epoch).moved_to(epoch + 1, lambda _: page)
        else:
            successor = self.checkpoint(epoch).restarted(step)[-1]
            known = self.restarts.setdefault(successor.term_start, step.record)
            require(known.hash == step.record.hash, "another record begins there")
        first = self.terms.setdefault(successor.term_start, successor)
        require(first.committee == successor.committee, "its term has another committee too")

    def agree(self, statement: verify.Statement) -> None:
        first = self.statements.setdefault(statement.epoch, statement)
        require(first.hash == statement.hash, "a quorum also sealed another statement")

    def take_seals(self) -> None:
        for exchange in self.distinct("seal"):
            with self.results.proving("No fork: one sealed statement an epoch", exchange):
                seal = decode(verify.Seal, self.history.bodies[exchange.body])
                self.checkpoint(exchange.epoch).check_seal(seal)
                require(seal.statement.epoch == exchange.epoch, "it is of another epoch")
                self.agree(seal.statement)

    def take_receipts(self) -> None:
        for exchange in self.history.answers("submit", "ask"):
            if not self.is_skipped(exchange.epoch):
                self.sight(exchange.epoch, exchange)
        for exchange in self.distinct("submit", "ask"):
            answer = self.history.json(exchange)
            if answer["state"] == "skipped":
                holds = (
                    self.is_skipped(exchange.epoch) and self.fates.setdefault(exchange.report, "skipped") == "skipped"
                )
                self.results.expect("Saved: only a restart's gap has skipped reports", holds, str(exchange))
                continue
            with self.results.proving("Saved, Refused: each answer's receipt proves it", exchange):
                receipt = decode(verify.Receipt, bytes.fromhex(answer["receipt"]))
                fate = verify.check_receipt(self.checkpoint(exchange.epoch), receipt, bytes.fromhex(exchange.report))
                self.agree(receipt.seal.statement)
                require(fate == answer["state"], f"it says {answer['state']}, and proves {fate}")
                require(self.fates.setdefault(exchange.report, fate) == fate, "another answer was the opposite")

    def take_blocks(self) -> None:
        self.expect_identical("block")
        for exchange in self.distinct("block"):
            with self.results.proving("No fork: blocks are the sealed ones, and valid", exchange):
                block = decode(Block, self.history.bodies[exchange.body])
                self.blocks.setdefault(exchange.epoch, block)
                self.check_block(exchange.epoch, block)
        for report, fate in self.fates.items():
            signed = bytes.fromhex(report)
            epoch, relay = Reader(signed).unsigned(), relay_of(signed)
            holders = [number for number, block in self.blocks.items() if block.reports.get(relay) == signed]
            found = f"relay {relay}'s report of epoch {epoch} is in the blocks {holders}"
            if fate == "refused":
                self.results.expect("Refused: a refused report is in no block", not holders, found)
            elif epoch in self.blocks:
                self.results.expect("Saved: a saved report is in its epoch's block alone", holders == [epoch], found)

    def check_block(self, epoch: int, block: Block) -> None:
        header, committee = block.header, self.checkpoint(epoch).committee
        require(header.hash == self.statement(epoch).block and header.epoch == epoch, "it is not the sealed header")
        if restart := self.restarts.get(epoch):
            require(header.previous_block == restart.hash, "it does not follow its restart's record")
        elif before := self.statements.get(epoch - 1):
            require((header.previous_block, header.state) == (before.block, before.next_state), "the chain is broken")
        require(block.report_root() == header.report_root, "its reports are not those that the header names")
        require(block.other_parts == header.other_parts, "its other parts are not those that the header names")
        for relay, report in block.reports.items():
            require((Reader(report).unsigned(), relay_of(report)) == (epoch, relay), "a report is out of place")
        self.signers.setdefault(epoch, self.signers_of(epoch, block))
        times = sorted(Reader(signed_list).signed() for signed_list in block.lists.values())
        require(times[len(times) // 2 :][:1] == [header.cutoff], "its cutoff is not the median of its lists' times")
        named: Counter[int] = Counter()
        for seat, signed_list in block.lists.items():
            self.check_signed(committee[seat], LIST_PURPOSE, epoch, signed_list)
            named.update(reports_named_by(signed_list, header.has_parts_tree))
        require(len(block.lists) == verify.quorum(len(committee)), "it does not have a quorum of lists")
        included = {relay for relay, lists in named.items() if lists > (len(committee) - 1) // 3}
        require(included == block.reports.keys(), "it does not hold exactly the relays that f+1 lists name")

    def signers_of(self, epoch: int, block: Block) -> dict[int, Signer]:
        """A place in the roster is the relay's number, less those before it that are not enrolled."""
        signers, skipped = {}, 0
        for place, report in block.reports.items():
            while not (key := self.key_of(place + skipped, epoch, report)):
                skipped += 1
                require(skipped <= len(self.keys) - block.header.relays, "a report is not signed by its relay")
            signers[place + skipped] = Signer(place, key)
        return signers

    def key_of(self, relay: int, epoch: int, report: bytes) -> bytes | None:
        for key in self.keys.get(relay, []):
            with contextlib.suppress(verify.Invalid):
                self.check_signed(key, REPORT_PURPOSE, epoch, report)
                return key
        return None

    def check_signed(self, key: bytes, purpose: int, epoch: int, signed: bytes) -> None:
        verify.check_signature(key, self.network, purpose, epoch, signed[:-SIGNATURE_BYTES], signed[-SIGNATURE_BYTES:])

    def expect_identical(self, what: str) -> None:
        first: dict[int, Exchange] = {}
        for exchange in self.history.answers(what):
            other = first.setdefault(exchange.epoch, exchange)
            differs = f"{exchange} differs from {other}"
            self.results.expect(f"Identical: every node serves the same {what}", exchange.body == other.body, differs)
        for exchange in first.values():
            kept = exchange.body in self.history.bodies
            self.results.expect("Record: some recorder kept each body", kept, str(exchange))

    def take_verdicts(self) -> None:
        self.expect_identical("verdict")
        for exchange in self.distinct("verdict"):
            with self.results.proving("Identical: the verdict is the sealed one", exchange):
                body = self.history.bodies[exchange.body]
                require(digest("verdict", body) == self.statement(exchange.epoch).verdict, "its hash is another")
                verdict = self.verdicts[exchange.epoch] = decode(verify.Verdict, body)
                complete = self.statement(exchange.epoch).complete
                require(verdict.complete == bool(verdict.rows) == complete, "only an incomplete one may be empty")
        for exchange in self.history.of("sign-reports"):
            if exchange.status == 200 or "sealed one" in exchange.errors:
                failure = f"{exchange}: {exchange.errors}"
                self.results.expect("Identical: a client recomputes it from each node", exchange.status, failure)

    def compare_summaries(self) -> None:
        for exchange in self.history.answers("epoch", "latest"):
            summary = self.history.json(exchange)
            with self.results.proving("No fork: each node tells the sealed hashes and beacon", exchange):
                if not summary["final"]:
                    require(exchange.what == "epoch" and summary["beacon"] is None, "it tells of an unsealed epoch")
                    require(summary["state"] != "skipped" or self.is_skipped(summary["epoch"]), "no restart skipped it")
                    sealed = self.statements.get(summary["epoch"])
                    require(not sealed or summary["block"] in (None, sealed.block.hex()), "it decided another block")
                    continue
                self.sight(summary["epoch"], exchange)
                if summary["epoch"] > max(self.statements, default=-1):
                    continue  # It was sealed as the recorders stopped.
                sealed = self.statement(summary["epoch"])
                told = [summary[field] for field in ("block", "verdict", "beacon", "closed_at_ms", "state")]
                state = "complete" if sealed.complete else "incomplete"
                truth = [sealed.block.hex(), sealed.verdict.hex(), sealed.beacon.hex(), sealed.closed_at, state]
                require(told == truth, f"it tells {told}")
                require(sealed.complete or exchange.what == "epoch", "an incomplete epoch is called latest")

    def compare_fetches(self) -> None:
        has_scores: set[bool] = set()
        for exchange in self.distinct("fetch"):
            table = json.loads(self.history.bodies[exchange.body])
            if verdict := self.verdicts.get(table["epoch"]):
                rows = table["relays"]
                agrees = len(rows) == len(verdict.rows) and all(map(prints_sealed, rows, verdict.rows))
                self.results.expect("Clients: fetch prints the sealed verdict", agrees, str(exchange))
                has_scores |= {row["score"] is not None for row in rows}
        if has_scores:
            self.results.expect(
                "Clients: fetch works with and without diagnostics", len(has_scores) == 2, "only one did"
            )
        newest: dict[int, int] = {}
        for exchange in self.history.answers("fetch"):
            epoch = fetched_epoch(exchange)
            self.results.expect("Clients: fetch never goes back", epoch >= newest.get(exchange.node, 0), str(exchange))
            newest[exchange.node] = epoch
