"""src/rule/network.cc in floats, and the file that it reads."""

import ctypes
import hashlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import torch
from torch import Tensor
from torch.nn.functional import hardtanh, linear

from .batch import Batch
from .counts import Counts
from .frames import AGE, BARRED, FACTS, MEMORY

ROUNDS, STATE, COUNTS, HIDDEN, VOTES_OF, OUTPUTS = 5, 64, 64, 96, (16, 8, 8), MEMORY // 2
VOTES = sum(VOTES_OF)
DISTANCES, DELAYS = 16, 32
FULL = 255 / 256
Layers = dict[str, Tensor]


def ramps(steps: Tensor, last: int, count: int) -> Tensor:
    """Each rises from 0 to 1 over its own part of the steps."""
    return (steps[:, None] * (count / last) - torch.arange(count)).clamp(0, 1)


def tents(steps: Tensor, peaks: list[int]) -> Tensor:
    rises = torch.stack([((steps - a) / (b - a)).clamp(0, 1) for a, b in zip(peaks, peaks[1:], strict=False)], 1)
    return torch.cat([torch.ones(len(steps), 1), rises], 1) - torch.cat([rises, torch.zeros(len(steps), 1)], 1)


def bases() -> list[Tensor]:
    """Each of PairCode's tables is fitted as a sum of smooth shapes, so that a rare row follows its neighbours."""
    distance, delay = torch.arange(DISTANCES * DELAYS) // DELAYS, torch.arange(DISTANCES * DELAYS) % DELAYS
    timed = (delay < DELAYS - 1)[:, None]
    crossed = tents(distance, [0, 4, 7, 11, 15])[:, :, None] * tents(delay, [0, 6, 11, 16, 21, 30])[:, None]
    timing = [ramps(distance, 15, 15) - 0.4, (ramps(delay, 30, 20) - 0.4) * timed, crossed.flatten(1) * timed, ~timed]
    kind, too_fast = torch.arange(40) // 2, torch.arange(40) % 2
    both = (kind >= 9)[:, None]
    reports = [kind[:, None] == torch.arange(1, 9), (ramps(kind - 9, 10, 6) - 0.5) * both, too_fast[:, None]]
    past = torch.arange(73) - 1
    kept = (past >= 0)[:, None]
    change = [kept, ramps(past // 6 - 4, 7, 5) * kept, ramps(4 - past // 6, 4, 2) * kept]
    change += [ramps(past % 6 - 2, 3, 2) * kept, ramps(2 - past % 6, 2, 1) * kept]
    relation = [torch.arange(16)[:, None] >> torch.arange(4) & 1]
    return [torch.cat([part.float() for part in table], 1) for table in (timing, reports, change, relation)]


def normalised(state: Tensor) -> Tensor:
    return state * torch.rsqrt(torch.linalg.vecdot(state, state)[:, None] / STATE + 0.01)


def log_of_count(count: Tensor) -> Tensor:
    return torch.log(count + 0.25).mul(0.5).sub_(0.5)


def through(w: Layers, name: str, values: Tensor, most: float | None = None) -> Tensor:
    """From 0 to `most`, if that is given. In integers a relay's own term and its speech also end at 16 either way."""
    sums = linear(values, w[name], w[name + "_bias"])
    return sums if most is None else hardtanh(sums, 0, most)


def speak(w: Layers, state: Tensor, batch: Batch) -> tuple[Tensor, Tensor, Tensor, Tensor]:
    x = normalised(state)
    return x, through(w, "listener", x), through(w, "speaker", x), through(w, "credit", x, FULL) * batch.present


def change(w: Layers, x: Tensor, heard: Tensor, batch: Batch) -> Tensor:
    counts = [heard]
    levels = (through(w, "vote", x, FULL) * batch.present).split(VOTES_OF, 1)
    for group, votes, scale in zip(batch.groups, levels, (1, 1, 64), strict=True):
        sums = votes.new_zeros(len(votes), votes.shape[1]).index_add_(0, group, votes, alpha=1 / scale)
        counts.append(sums.index_select(0, group))
    return through(w, "down", through(w, "up", torch.cat([x, *map(log_of_count, counts)], 1), 16))


def layer(name: str, number: int) -> list[tuple[str, int, int]]:
    return [(name, number, 1024), (name + "_bias", number, 256)]


class Network(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.basis: Tensor
        self.register_buffer("basis", torch.block_diag(*bases()), persistent=False)
        self.w = torch.nn.ParameterDict()
        self.add("first", 1, FACTS + MEMORY, STATE, 1.5)
        self.add("tables", ROUNDS, self.basis.shape[1], COUNTS, 1.5, bias=None)
        self.add("listener", ROUNDS, STATE, COUNTS, 0.2, bias=0.1)
        self.add("speaker", ROUNDS, STATE, COUNTS, 0.2)
        self.add("credit", ROUNDS, STATE, COUNTS, 0.2, bias=0.6)
        self.add("vote", ROUNDS, STATE, VOTES, 0.4, bias=0.3)
        self.add("up", ROUNDS, STATE + COUNTS + VOTES, HIDDEN, 1)
        self.add("down", ROUNDS, HIDDEN, STATE, 0.6)
        self.add("last", 1, STATE, OUTPUTS, 0.5)

    def add(self, name: str, count: int, inputs: int, outputs: int, gain: float, bias: float | None = 0) -> None:
        self.w[name] = torch.nn.Parameter(torch.randn(count, outputs, inputs) * gain / inputs**0.5)
        if bias is not None:
            self.w[name + "_bias"] = torch.nn.Parameter(torch.full((count, outputs), float(bias)))

    def forward(self, batch: Batch, library: ctypes.CDLL, nudges: Tensor | None = None) -> Tensor:
        state = batch.known @ self.w["first"][0].T + self.w["first_bias"]
        rounds = {name: each.unbind() for name, each in self.w.items() if len(each) == ROUNDS}
        for w in ({name: each[number] for name, each in rounds.items()} for number in range(ROUNDS)):
            x, *speech = speak(w, state, batch)
            heard = Counts.apply(library, batch, nudges, self.basis, w["tables"].T, *speech)
            state = state + change(w, x, heard, batch)
        return (normalised(state) @ self.w["last"][0].T + self.w["last_bias"]).clamp(-16, 16)

    def layout(self) -> Iterator[tuple[str, int, int]]:
        """As in src/rule/weights.h: each part's name, its round and its scale."""
        for number in range(ROUNDS):
            names = ["first"] * (number == 0) + ["tables", "listener", "speaker", "credit", "vote", "up", "down"]
            for name in names:
                yield from [(name, number, 256)] if name == "tables" else layer(name, number)
        yield from layer("last", 0)

    def file(self) -> bytes:
        """One half of the rule's file."""
        parts = [
            scale * (self.basis @ self.w[name][number].T if name == "tables" else self.w[name][number]).flatten()
            for name, number, scale in self.layout()
        ]
        return bytes(torch.cat(parts).detach().cpu().round().clamp(-4096, 4096).numpy().astype("<i2").tobytes())

    @staticmethod
    @torch.no_grad()
    def read(path: Path) -> "Network":
        """From a fit.pt, or from a half of the rule's file, as FILE.bin:1 or FILE.bin:2."""
        network, (file, _, half) = Network(), str(path).rpartition(":")
        if half not in ("1", "2"):
            network.load_state_dict(torch.load(path, "cpu"))
            return network
        numbers = torch.from_numpy(np.fromfile(file, "<i2")).float()
        if len(numbers) != len(network.file()):
            raise SystemExit(f"{file} is not a file of two networks of this shape")
        numbers = numbers.chunk(2)[int(half) - 1]
        unmix = torch.linalg.pinv(network.basis.double(), rtol=1e-6).float()
        for name, number, scale in network.layout():
            shape = torch.Size([len(network.basis), COUNTS]) if name == "tables" else network.w[name].shape[1:]
            part, numbers = numbers[: shape.numel()].view(shape) / scale, numbers[shape.numel() :]
            network.w[name][number] = (unmix @ part).T if name == "tables" else part
        return network


def next_memory(batch: Batch, opinions: Tensor) -> Tensor:
    now = (opinions * 16).round().clamp(-127, 127)
    mean = ((3 * 64 * batch.known[:, FACTS + OUTPUTS :] + now + 2) / 4).floor()
    is_new = batch.known[:, AGE, None] == 0
    memory = torch.cat([now, torch.where(is_new, now, mean)], 1)
    return torch.where(batch.known[:, BARRED, None] > 0, 64 * batch.known[:, FACTS:], memory)


def name_of(file: bytes) -> str:
    domain = b"rule 5 weights"
    return hashlib.blake2b(bytes([len(domain)]) + domain + file, digest_size=32).hexdigest()
