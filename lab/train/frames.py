"""Epochs as the rule's own C++ sees them, from the library that frames.cc makes."""

import ctypes
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from torch import Tensor

FACTS, MEMORY, CHUNK, MOST_RELAYS = 34, 10, 16, 9216
MOST_CHUNKS = 6 * MOST_RELAYS
WITNESS, AGE, OFFLINE, REJECTED, PROVED, BARRED = 5, 3, 7, 8, 13, 22  # Among the facts.
HONEST, FALSE = 1, 2
# The 32-bit words of a FrameRelay. The first nine are its facts, its label and whether it colludes, a byte each.
TOWN, COUNTRY, FIRST_CHUNK, EARLIER_ROW, LIE_KM, LINE_US, OPINION, WORDS = range(9, 17)
LAYOUT = np.dtype(
    [
        ("counts", "i4", 2),
        ("relays", "i4", (MOST_RELAYS, WORDS)),
        ("owners", "i4", MOST_CHUNKS),
        ("pairs", "i4", (MOST_CHUNKS, CHUNK, 2)),
    ]
)


@dataclass(eq=False)
class Frame:
    lesson: str
    relays: Tensor
    owners: Tensor  # By chunk of pairs.
    pairs: Tensor
    memory: Tensor  # By relay: what the network remembered when it last played the frame before.
    following: "Frame | None" = None


class Source:
    def __init__(
        self, library: Path, hosts: str = "", rtts: str = "", most_relays: int = 9000, device: str = "cpu"
    ) -> None:
        self.most_relays, self.device = most_relays, device
        self.calls = calls = ctypes.CDLL(str(library.resolve()))
        calls.read_syllabus.restype = calls.begin_course.restype = ctypes.c_void_p
        calls.course_name.restype, calls.next_frame.restype = ctypes.c_char_p, ctypes.c_bool
        if calls.frame_size() != LAYOUT.itemsize:
            raise SystemExit(f"{library} was built from other sources than this trainer")
        self.syllabus = ctypes.c_void_p(calls.read_syllabus(hosts.encode(), rtts.encode(), most_relays))
        if not self.syllabus:
            raise SystemExit(1)

    def frames(self, seed: int, weights: bytes = b"") -> Iterator[Frame]:
        """The epochs of one lesson. With a file of weights, each relay also has its OPINION by the C++."""
        size = ctypes.c_size_t(len(weights))
        course = ctypes.c_void_p(self.calls.begin_course(ctypes.c_uint64(seed), self.syllabus, weights, size))
        if not course:
            return
        buffer = np.empty(1, LAYOUT)
        try:
            while self.calls.next_frame(course, ctypes.c_void_p(buffer.ctypes.data)):
                written, name = buffer[0], self.calls.course_name(course).decode()
                relays, chunks = written["counts"]
                parts = written["relays"][:relays], written["owners"][:chunks], written["pairs"][:chunks]
                rows, owners, pairs = (torch.from_numpy(each).to(self.device, copy=True) for each in parts)
                yield Frame(name, rows, owners, pairs, torch.zeros(relays, MEMORY, device=self.device))
        finally:
            self.calls.end_course(course)
