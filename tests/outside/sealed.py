"""The log as the record proves it from the first committee. Building it checks that there is only one.

Its *line* is the epochs that the last one builds on. A sealed epoch that a restart has left out of it is an *orphan*.
"""

import json
import math
import re
import struct
from collections import Counter, defaultdict
from functools import cache
from typing import Any, NamedTuple

import verify
from ledger import Block, reports_named_by
from record import Exchange, Record
from results import Results
from verify import decode, digest, require

LIST_PURPOSE, VOTE_PURPOSE = 5, 7
FINALIZE = b"\2"
RULES_AT, RULES_MASK = 76, (1 << 14) - 1  # In a state.

Rows = dict[str, dict[str, Any]]  # Of a verdict, by id.


@cache
def parsed(body: bytes) -> Any:
    return json.loads(body)


def state_hashes(state: bytes) -> set[bytes]:
    """In the form of version 3, and the older one."""
    return {digest("state-index", verify.encode_list(verify.state_leaves(state))), digest("state", state)}


class Restart(NamedTuple):
    """One attempt of a valid record."""

    base: int
    stalled: int  # The epoch whose committee it replaces.
    hash: bytes  # Of the record that ends with it.


class Sealed:
    def __init__(self, record: Record, results: Results) -> None:
        self.record, self.results = record, results
        self.answers: dict[str, list[Exchange]] = defaultdict(list)  # Those with status 200, by path.
        for exchange in sorted(record.exchanges, key=lambda each: each.got):
            if exchange.status == 200:
                self.answers[re.sub(r"^/v1/(epochs/)?|\?from.*", "", exchange.path)].append(exchange)
        self.terms = {0: decode(verify.Checkpoint.read, record.checkpoint)}  # By their first epochs, as is the next.
        self.restarts: dict[int, Restart] = {}
        self.rules: dict[int, int] = {}
        self.statements: dict[int, verify.Statement] = {}
        self.blocks: dict[int, Block] = {}
        self.verdicts: dict[int, Rows] = {}  # Of the complete epochs.
        self.sizes: dict[int, int] = {}  # Their `directory_size`.
        self.tables: dict[bytes | None, bytes] = {}  # By their hashes.
        self.follow_committees()
        for epoch in sorted(int(path.split("/")[0]) for path in self.answers if re.fullmatch(r"\d+/seal", path)):
            self.take(epoch)
        self.unsealed: dict[int, Block] = {}  # Orphans that are final, but whose seal no node has shown.
        for epoch in {epoch for first, restart in self.restarts.items() for epoch in range(restart.base + 1, first)}:
            if epoch not in self.statements:
                self.take_unsealed(epoch)
        self.line = self.line_to(max([*self.statements, *self.restarts]))
        self.orphans = self.statements.keys() - self.line
        self.first_seen: dict[int, float] = defaultdict(lambda: math.inf)  # When any node had left the epoch.
        for exchange in self.answers["status"]:
            for epoch in range(len(self.first_seen), parsed(exchange.body)["epoch"]):
                self.first_seen[epoch] = exchange.got

    def distinct(self, path: str) -> list[Exchange]:
        return list({each.body: each for each in self.answers[path]}.values())

    def checkpoint(self, epoch: int) -> verify.Checkpoint:
        start = epoch - epoch % self.terms[0].term_epochs
        require(start in self.terms, "no valid handover or restart leads to its committee")
        return self.terms[start]

    def before(self, epoch: int) -> int:
        return self.restarts[epoch].base if epoch in self.restarts else epoch - 1

    def line_to(self, epoch: int) -> set[int]:
        line = {epoch}
        while epoch:
            line.add(epoch := self.before(epoch))
        return line

    def is_skipped(self, epoch: int) -> bool:
        return any(restart.base < epoch < first for first, restart in self.restarts.items())

    def is_orphan(self, epoch: int) -> bool:
        """Only if the record proves that a quorum decided it."""
        return epoch in self.orphans or (epoch in self.unsealed and epoch not in self.line)

    def may_follow(self, earlier: int, later: int) -> bool:
        """As a node's newest verdict, which goes back only from an orphan's, and by that one alone."""
        if self.is_orphan(earlier):
            earlier = max(self.verdicts.keys() & self.line_to(self.before(earlier)), default=0)
        return later >= earlier

    def close(self, epoch: int) -> float:
        return self.statements[epoch].closed_at / 1000

    def newest(self, at: float) -> int:
        """The last complete epoch of the line that some node had shown to be sealed."""
        return max((epoch for epoch in self.verdicts.keys() & self.line if self.first_seen[epoch] < at), default=0)

    def is_calm(self, epoch: int, epochs_before: int) -> bool:
        start = self.close(epoch) - (epochs_before + 1) * self.record.epoch_s
        return self.record.is_calm(start, self.close(epoch) + self.record.deadline_s)

    def follow_committees(self) -> None:
        pages = [decode(verify.read_handovers, each.body) for each in self.distinct("handovers")]
        steps = [(each.seal.statement, each) for page in pages for each in page]
        for path in [path for path in self.answers if re.fullmatch(r"restarts/\d+", path)]:
            proofs = (decode(verify.RestartProof, each.body) for each in self.distinct(path))
            steps += [(proof.base.statement, proof) for proof in proofs]
        for statement, step in sorted(steps, key=lambda each: each[0].epoch):
            epoch, is_handover = statement.epoch, isinstance(step, verify.Handover)
            promise = "committees descend from the first" if is_handover else "a restart has 60% and a fair draw"
            with self.results.proving(f"No fork: {promise}", f"epoch {epoch}"):
                term = self.checkpoint(epoch)
                successors = [term.moved_to(epoch + 1, lambda _, h=step: [h])] if is_handover else term.restarted(step)
                self.agree(statement)
                for successor in successors:
                    known = self.terms.setdefault(successor.term_start, successor)
                    require(known.committee == successor.committee, "its term has another committee too")
                if not is_handover:
                    self.take_record(step.record)

    def take_record(self, record: verify.RestartRecord) -> None:
        stalled, front = record.base + 1, struct.pack("<I", record.base) + record.base_hash
        for count, attempt in enumerate(record.attempts, 1):
            so_far = verify.encode_list([each.encoded for each in record.attempts[:count]])
            restart = Restart(record.base, stalled, digest("restart-record", front + so_far))
            require(self.restarts.setdefault(attempt.first_epoch, restart) == restart, "another record begins there")
            stalled = attempt.first_epoch

    def agree(self, statement: verify.Statement) -> None:
        first = self.statements.setdefault(statement.epoch, statement)
        require(first.hash == statement.hash, "a quorum also sealed another statement")

    def take(self, epoch: int) -> None:
        steps = {
            "seal": ("No fork: one sealed statement an epoch", self.take_seal),
            "decision": ("No fork: a quorum finalized the sealed block", self.check_decision),
            "block": ("No fork: blocks are sealed, valid and chained", self.take_block),
            "state": ("Identical: states are the sealed ones", self.check_state),
            "verdict": ("Identical: verdicts are the sealed ones", self.take_verdict),
            "bundle": ("Identical: clients' files are the sealed ones", self.check_bundle),
            "update": ("Identical: clients' files are the sealed ones", self.check_bundle),
        }
        for route, (promise, step) in steps.items():
            for exchange in self.distinct(f"{epoch}/{route}"):
                with self.results.proving(promise, exchange):
                    require(route == "seal" or epoch in self.statements, "the epoch has no valid seal")
                    step(epoch, exchange.body)

    def take_seal(self, epoch: int, body: bytes) -> None:
        seal = decode(verify.Seal, body)
        self.checkpoint(epoch).check_seal(seal)
        require(seal.statement.epoch == epoch, "it is of another epoch")
        self.agree(seal.statement)

    def check_quorum(self, epoch: int, purpose: int, signed: dict[int, bytes]) -> None:
        term = self.checkpoint(epoch)
        require(len(signed) == verify.quorum(len(term.committee)), "not a quorum")
        for seat, part in signed.items():
            verify.check_signature(term.committee[seat], term.network, purpose, epoch, part[:-64], part[-64:])

    def decided(self, epoch: int, decision: bytes) -> bytes:
        """The block's hash."""
        r = verify.Reader(decision)
        header, view, seats = verify.Header(r), r.raw(4), r.runs()
        require(r.count() == len(seats), "a seat has no signature")
        self.check_quorum(epoch, VOTE_PURPOSE, {seat: FINALIZE + view + header.hash + r.raw(64) for seat in seats})
        return header.hash

    def check_decision(self, epoch: int, body: bytes) -> None:
        require(self.decided(epoch, body) == self.statements[epoch].block, "it is of another block")

    def take_unsealed(self, epoch: int) -> None:
        for exchange in self.distinct(f"{epoch}/block"):
            with self.results.proving("No fork: an orphan without a seal has one final block", exchange):
                block = decode(Block, exchange.body)
                finals = {self.decided(epoch, each.body) for each in self.distinct(f"{epoch}/decision")}
                require(finals == {block.header.hash}, "it is not the one that was decided")
                require(block.header.report_root == block.report_root(), "other parts")
                self.unsealed[epoch] = block

    def take_block(self, epoch: int, body: bytes) -> None:
        block = decode(Block, body)
        header = block.header
        require(header.hash == self.statements[epoch].block, "its header is not the sealed one")
        require((header.report_root, header.other_parts) == (block.report_root(), block.other_parts), "other parts")
        if epoch in self.restarts:
            require(header.previous_block == self.restarts[epoch].hash, "it does not follow its record")
        elif epoch:
            before = self.statements.get(epoch - 1)
            require(before and header.previous_block == before.block, "the chain breaks")
        self.check_quorum(epoch, LIST_PURPOSE, block.lists)
        faulty = (len(self.checkpoint(epoch).committee) - 1) // 3
        names = Counter(each for part in block.lists.values() for each in reports_named_by(part, header.has_parts_tree))
        require(set(block.reports) == {place for place in names if names[place] > faulty}, "not what f+1 lists name")
        require(all(each[:4] == struct.pack("<I", epoch) for each in block.reports.values()), "another epoch's report")
        self.blocks[epoch] = block

    def check_state(self, epoch: int, body: bytes) -> None:
        hashes = state_hashes(body)
        require(epoch not in self.blocks or self.blocks[epoch].header.state in hashes, "its block names another")
        if epoch in self.restarts:
            restart = self.restarts[epoch]
            front = struct.pack("<I", epoch) + restart.hash + self.statements[restart.base].beacon
            require(body.startswith(front), "it does not follow its record")
        elif epoch:
            before = self.statements.get(epoch - 1)
            require(before and before.next_state in hashes, "its hash is another")
        self.rules[epoch] = struct.unpack_from("<H", body, RULES_AT)[0] & RULES_MASK

    def take_verdict(self, epoch: int, body: bytes) -> None:
        require(digest("verdict", body) == self.statements[epoch].verdict, "its hash is another")
        if self.statements[epoch].complete:
            verdict = decode(verify.Verdict, body)
            self.verdicts[epoch], self.sizes[epoch] = {row["id"]: row for row in verdict.rows}, verdict.directory_size

    def check_bundle(self, epoch: int, body: bytes) -> None:
        bundle, statement = decode(verify.Bundle, body), self.statements[epoch]
        require(bundle.seal.statement.hash == statement.hash, "its statement is another")
        if statement.complete:
            base = self.tables.get(bundle.base, b"")
            self.tables[statement.table] = verify.check_bundle(
                self.checkpoint(epoch), bundle, statement.closed_at, base
            )
