"""Several frames as one graph of a fixed size, so that one compiled program serves every step."""

from itertools import accumulate
from typing import NamedTuple

import torch
from torch import Tensor

from . import frames as f

MOST_FRAMES = 48
MEMORY = 10
CHUNKS_A_RELAY = 5.6


class Batch(NamedTuple):
    known: Tensor  # By relay: the facts and the memory.
    groups: Tensor  # Its town, its country and its frame, each named by a row. Spare rows have frame MOST_FRAMES.
    truth: Tensor  # Its label, whether it colludes, its lie in km and its line in ms.
    owners: Tensor  # By chunk.
    codes: Tensor  # By chunk and pair, as are the rest.
    partners: Tensor
    mirrors: Tensor  # The same pair at its other end, among all pairs.
    real: Tensor  # False for padding.
    floors: Tensor


def fits(frames: list[f.Frame], rows: int) -> bool:
    relays, chunks = sum(len(each.relays) for each in frames), sum(len(each.owners) for each in frames)
    return len(frames) <= MOST_FRAMES and relays <= rows and chunks <= int(rows * CHUNKS_A_RELAY)


def joined(parts: list[Tensor], length: int) -> Tensor:
    return torch.cat([*parts, parts[0].new_zeros(length - sum(map(len, parts)), *parts[0].shape[1:])])


def batch_of(frames: list[f.Frame], rows: int) -> Batch:
    chunks, device = int(rows * CHUNKS_A_RELAY), frames[0].relays.device
    if device.type == "cpu":  # Nothing is compiled there. The spare rows leave room for each frame's sums.
        rows, chunks = sum(len(each.relays) for each in frames) + MOST_FRAMES, sum(len(each.owners) for each in frames)
    sizes = [(len(each.relays), len(each.owners)) for each in frames] + [(0, 0)] * (MOST_FRAMES - len(frames))
    starts = torch.tensor([[0, *accumulate(column)] for column in zip(*sizes, strict=True)], dtype=torch.int32)
    starts = starts.to(device, non_blocking=True)
    relays = joined([each.relays for each in frames], rows)
    row_frame, chunk_frame = (
        torch.searchsorted(ends[1:].contiguous(), torch.arange(count, device=device), right=True, out_int32=True)
        for ends, count in zip(starts, (rows, chunks), strict=True)
    )
    return assemble(
        relays,
        relays[:, : f.TOWN].contiguous().view(torch.int8),
        joined([each.memory for each in frames if each.memory is not None], rows),
        joined([each.owners for each in frames], chunks),
        joined([each.pairs for each in frames], chunks),
        starts,
        row_frame,
        chunk_frame,
    )


@torch.compile(dynamic=False)
def assemble(
    relays: Tensor,
    small: Tensor,
    memory: Tensor,
    owners: Tensor,
    pairs: Tensor,
    starts: Tensor,
    row_frame: Tensor,
    chunk_frame: Tensor,
) -> Batch:
    rows, chunks = len(relays), len(owners)
    first_row, spare = starts[0][row_frame], row_frame == MOST_FRAMES
    own_row = torch.arange(rows, device=relays.device)
    town, country = (torch.where(spare, own_row, relays[:, word] + first_row) for word in (f.TOWN, f.COUNTRY))
    rest, used = pairs[..., 1], chunk_frame < MOST_FRAMES
    real = (rest & 0xFFFF != 0xFFFF) & used[:, None]
    spread = torch.arange(chunks, device=relays.device, dtype=torch.int32)
    owners = torch.where(used, owners + starts[0][chunk_frame], spread % rows)
    partners = torch.where(real, (rest & 0xFFFF) + starts[0][chunk_frame][:, None], owners[:, None])
    first_pair = (relays[:, f.FIRST_CHUNK] + starts[1][row_frame]) * f.CHUNK
    itself = spread[:, None] * f.CHUNK + torch.arange(f.CHUNK, device=relays.device, dtype=torch.int32)
    return Batch(
        known=torch.cat([small[:, : f.FACTS].float(), memory], 1) / 64,
        groups=torch.stack([town, country, row_frame.long()]),
        truth=torch.stack([small[:, f.FACTS], small[:, f.FACTS + 1], relays[:, f.LIE_KM], relays[:, f.LINE_US] / 1000]),
        owners=owners.long(),
        codes=pairs[..., 0].contiguous(),
        partners=partners,
        mirrors=torch.where(real, first_pair[partners] + (rest >> 16 & 0xFF), itself),
        real=real,
        floors=torch.where(real, rest >> 24 & 0xFF, 0xFF),
    )
