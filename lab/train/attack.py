"""Colluders who know the weights, and move every time that they have a say in along the gradient.

They change each pair's delay alone. The proof's facts and the pair's past stay, as if they had rehearsed it.
"""

import ctypes

import torch
from torch import Tensor

from .batch import Batch
from .frames import FALSE, HONEST, PROVED
from .network import DELAYS, Network


def attacked(network: Network, library: ctypes.CDLL, batch: Batch, slanders: bool, share: float) -> Batch:
    """One step, in which this share of their pairs may each become a step slower or quicker."""
    nudges = torch.zeros_like(batch.codes, dtype=torch.float32, requires_grad=True)
    softened = network(batch, library, nudges)[:, 0] / 3  # The loss has no gradient at a liar who is firmly refused.
    gain = torch.sigmoid(-softened if slanders else softened) * (batch.truth[0] == (HONEST if slanders else FALSE))
    (pulls,) = torch.autograd.grad((gain * batch.known[:, PROVED]).sum(), nudges)

    def of_both_ends(values: Tensor) -> Tensor:
        return values + values.flatten()[batch.mirrors]

    pulls, delay = of_both_ends(pulls), batch.codes % DELAYS
    moves = (batch.floors != 0xFF) & (delay < DELAYS - 1) & (of_both_ends(torch.rand_like(pulls)) % 1 < share)
    step = ((pulls > 0) & (delay < DELAYS - 2)).int() - ((pulls < 0) & (delay > batch.floors.clamp(min=1))).int()
    return batch._replace(codes=batch.codes + step * moves)
