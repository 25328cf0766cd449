"""Several frames as one graph."""

from itertools import accumulate
from typing import NamedTuple

import torch
from torch import Tensor

from . import frames as f


class Batch(NamedTuple):
    frames: int
    known: Tensor  # By relay: the facts and the memory.
    present: Tensor  # 0 if it is a phantom, as in src/rule/inputs.h.
    groups: Tensor  # Its town, its country and its frame, each as a number less than that of the relays.
    truth: Tensor  # Its label, whether it colludes, its lie in km and its line in ms.
    owners: Tensor  # By chunk.
    codes: Tensor  # By chunk and pair, as are the rest.
    partners: Tensor
    mirrors: Tensor  # The same pair at its other end, among all pairs.
    real: Tensor  # False for padding.
    floors: Tensor


def batch_of(frames: list[f.Frame]) -> Batch:
    def starts(parts: list[Tensor]) -> list[int]:
        return [0, *accumulate(map(len, parts))][:-1]

    def spread(values: list[int], parts: list[Tensor]) -> Tensor:
        sizes = [len(each) for each in parts]
        each, times = torch.tensor([values, sizes], dtype=torch.int32, device=parts[0].device)
        return each.repeat_interleave(times, output_size=sum(sizes))

    rows, chunks = [each.relays for each in frames], [each.owners for each in frames]
    relays, pairs = torch.cat(rows), torch.cat([each.pairs for each in frames])
    small, rest = relays[:, : f.TOWN].contiguous().view(torch.int8), pairs[..., 1]
    first_row, first_row_of_chunk = spread(starts(rows), rows), spread(starts(rows), chunks)
    real = rest & 0xFFFF != 0xFFFF
    partners = ((rest & 0xFFFF) + first_row_of_chunk[:, None]) * real
    first_pair = (relays[:, f.FIRST_CHUNK] + spread(starts(chunks), rows)) * f.CHUNK
    groups = [relays[:, f.TOWN] + first_row, relays[:, f.COUNTRY] + first_row, spread([*range(len(rows))], rows)]
    offline = small[:, f.OFFLINE]
    return Batch(
        frames=len(frames),
        known=torch.cat([small[:, : f.FACTS], torch.cat([each.memory for each in frames])], 1) / 64,
        present=((offline <= small[:, f.WITNESS]) & (small[:, f.BARRED] <= offline + small[:, f.REJECTED])).float()[
            :, None
        ],
        groups=torch.stack(groups).long(),
        truth=torch.stack([small[:, f.FACTS], small[:, f.FACTS + 1], relays[:, f.LIE_KM], relays[:, f.LINE_US] / 1000]),
        owners=(torch.cat(chunks) + first_row_of_chunk).long(),
        codes=pairs[..., 0].contiguous(),
        partners=partners,
        mirrors=first_pair[partners] + (rest >> 16 & 0xFF),
        real=real,
        floors=rest >> 24 & 0xFF,
    )
