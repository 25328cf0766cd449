"""restart_plants.py FOLDER: plants forks and losses across a restart, and fails unless the checker notices each.

The forks are signed with the relays' real keys, so no signature gives them away.
"""

import struct
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import nacl.signing
import plants
import verify
from plants import answers, edited
from record import Record
from results import Results
from sealed import Sealed, parsed

EPOCH_AT, BLOCK_AT = 32, 36  # In a statement.

LOG = Sealed(Record.load(Path(sys.argv[1])), Results())
SAVED = next(each for each in answers(LOG.record, "", b'"saved"') if parsed(each.body)["epoch"] in LOG.orphans)
ORPHAN = parsed(SAVED.body)["epoch"]
FIRST = min(first for first in LOG.restarts if first > ORPHAN)


def seal_as(epoch: int) -> Callable[[Record], None]:
    """A node serves a seal of a new block, by that epoch's committee."""

    def plant(record: Record) -> None:
        real, term = answers(record, f"/{ORPHAN}/seal")[0], LOG.checkpoint(epoch)
        statement = bytearray(verify.Reader(real.body).bytes_of(verify.Statement))
        struct.pack_into("<I", statement, EPOCH_AT, epoch)
        statement[BLOCK_AT] ^= 1
        statement_hash = verify.digest("statement", bytes(statement))
        message = verify.signed_message(term.network, verify.STATEMENT_PURPOSE, epoch, statement_hash)
        keys = term.committee[: verify.quorum(len(term.committee))]
        signatures = [nacl.signing.SigningKey(record.secrets[key]).sign(message).signature for key in keys]
        body = bytes(statement) + b"\1\0" + verify.encode_count(len(keys)) + verify.encode_list(signatures)
        record.exchanges.append(replace(real, path=f"/v1/epochs/{epoch}/seal", body=body))

    return plant


def go_on_past_the_orphan(record: Record) -> None:
    """The old side shows the new committee's epochs while it is still cut off."""
    for exchange in answers(record, "/status"):
        if parsed(exchange.body)["epoch"] == ORPHAN + 1:
            exchange.body = edited(exchange.body, epoch=FIRST + 2)


def drop_an_endorsement(record: Record) -> None:
    exchange = answers(record, f"/restarts/{FIRST}")[0]
    signature = verify.decode(verify.RestartProof, exchange.body).endorsements.commitments[0]
    record.exchanges.append(replace(exchange, body=exchange.body.replace(signature, b"\1" + bytes(31))))


def call_saved_skipped(record: Record) -> None:
    for exchange in [each for each in answers(record, "", SAVED.body) if not each.request]:
        body = edited(exchange.body, state="skipped", receipt=None)
        record.exchanges.append(replace(exchange, sent=exchange.got + 1, got=exchange.got + 2, body=body))


def never_fetch_the_orphan(record: Record) -> None:
    for exchange in answers(record, parsed(SAVED.body)["hash"]):
        if exchange.node != SAVED.node:
            exchange.body = edited(exchange.body, state="skipped", receipt=None)


def lose_the_orphan(record: Record) -> None:
    record.exchanges = [each for each in record.exchanges if not each.path.endswith(f"/{ORPHAN}/block")]


def skip_a_report_of_the_line(record: Record) -> None:
    exchange = next(each for each in answers(record, "", b'"saved"') if parsed(each.body)["epoch"] in LOG.line)
    exchange.body = edited(exchange.body, state="skipped", receipt=None)


def keep_the_orphan_as_latest(record: Record) -> None:
    orphans = next(each.body for each in answers(record, f"/epochs/{ORPHAN}") if parsed(each.body)["final"])
    for exchange in answers(record, "/latest"):
        if parsed(exchange.body)["epoch"] == FIRST + 1:
            exchange.body = orphans


def hold_nothing_after_the_orphan(record: Record) -> None:
    """At a store that has served the epochs before it."""
    emptied = {note.details["store"] for note in record.noted("empty store")}
    shown = answers(record, "/latest") + answers(record, "/held")
    last = [each for each in shown if parsed(each.body)["epoch"] == ORPHAN and each.store not in emptied][-1]
    error = b'{"error":{"field":"epoch","cause":""}}'
    record.exchanges.append(replace(last, path="/v1/epochs/held", status=404, body=error, got=last.got + 1e-6))


def forget_a_floor(record: Record) -> None:
    exchange = next(
        each for each in reversed(answers(record, "/status")) if parsed(each.body)["restart"]["pledges_from"]
    )
    exchange.body = edited(exchange.body, restart=parsed(exchange.body)["restart"] | {"pledges_from": 0})


def endorse_unasked(record: Record) -> None:
    record.notes = [note for note in record.notes if note.kind != "restart" or note.nodes != ["second"]]


PLANTS: plants.Plants = {
    "No fork: one sealed statement an epoch": seal_as(FIRST),
    "No fork: a replaced committee seals at most one more epoch": seal_as(ORPHAN + 1),
    "No fork: a side with under 60% seals at most one epoch": go_on_past_the_orphan,
    "No fork: a restart has 60% and a fair draw": drop_an_endorsement,
    "Saved: no store forgets a seal or a fate": call_saved_skipped,
    "Saved: in the end each keeper proves an orphan's fates": never_fetch_the_orphan,
    "Saved: every epoch's block survives": lose_the_orphan,
    "Refused: only a restart's gap is called skipped": skip_a_report_of_the_line,
    "Restart: an orphan is not the latest": keep_the_orphan_as_latest,
    "Latest: a store that had a verdict still serves one": hold_nothing_after_the_orphan,
    "Restart: no store forgets its floor": forget_a_floor,
    "Restart: only its operator or most maintainers make a node endorse": endorse_unasked,
}

if __name__ == "__main__":
    plants.main(PLANTS)
