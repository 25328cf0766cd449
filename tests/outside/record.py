"""What the clients sent and got back, and what was done to the nodes. Times are Unix seconds."""

import math
import pickle
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

MAINTAINERS = ("directory", "second", "hostile")
NETWORK_SIZE = 9000  # What every directory states, though it lists few of them.


@dataclass
class Exchange:
    node: str
    store: int  # A node gets a new number with each lost, restored or copied data folder.
    is_released: bool
    path: str
    sent: float
    request: bytes | None = None
    got: float = 0
    status: int = 0
    body: bytes = b""

    def __str__(self) -> str:
        return f"{self.node} at {self.sent:.2f}: {self.path} gave {self.status}"


@dataclass
class Command:
    client: str
    words: list[str]
    sent: float
    got: float
    status: int | None  # None if it had to be killed.
    output: bytes
    errors: str

    def option(self, name: str) -> str | None:
        return self.words[self.words.index(name) + 1] if name in self.words else None

    def __str__(self) -> str:
        return f"{self.client} at {self.sent:.2f}: {' '.join(self.words)} gave {self.status}, {self.errors[-300:]!r}"


@dataclass
class Event:
    kind: str
    nodes: list[str]
    details: dict[str, Any]
    start: float = field(default_factory=time.time)
    end: float = math.inf

    def __str__(self) -> str:
        return f"{self.start:.2f} {self.kind} {' '.join(self.nodes)} {str(self.details or '')[:600]}"


@dataclass
class Record:
    epoch_s: int
    deadline_s: int
    checkpoint: bytes = b""  # Of the first committee. The checker trusts nothing else that a node said.
    keys: dict[str, str] = field(default_factory=dict)  # The id of every public key.
    secrets: dict[bytes, bytes] = field(default_factory=dict)  # By public key. Only the plants sign with them.
    liars: set[str] = field(default_factory=set)
    unhosted: set[str] = field(default_factory=set)  # The clients hold these relays' keys.
    exchanges: list[Exchange] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    faults: list[Event] = field(default_factory=list)
    notes: list[Event] = field(default_factory=list)

    def note(self, kind: str, *nodes: str, **details: Any) -> None:
        self.notes.append(Event(kind, list(nodes), details))

    def noted(self, kind: str) -> list[Event]:
        return [note for note in self.notes if note.kind == kind]

    def is_calm(self, start: float, end: float) -> bool:
        return not any(fault.start < end and fault.end > start for fault in self.faults)

    def save(self, folder: Path) -> None:
        (folder / "record.pickle").write_bytes(pickle.dumps(self))

    @staticmethod
    def load(folder: Path) -> "Record":
        return pickle.loads((folder / "record.pickle").read_bytes())
