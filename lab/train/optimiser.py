"""Muon for the rounds' matrices, Adam for the rest, and a running mean of the weights, which is what ships."""

import argparse
import copy
import multiprocessing

import torch
from torch import Tensor

from .network import Network

FULL_STEP = 0.8  # Of --rows, since whole frames seldom fill it.
LARGEST = 3.9  # The file's numbers end at 4.


def orthogonalised(matrices: Tensor) -> Tensor:
    """By Keller Jordan's iteration."""
    is_tall = matrices.shape[1] > matrices.shape[2]
    x = matrices.mT if is_tall else matrices
    x = x / (x.norm(dim=(1, 2), keepdim=True) + 1e-12)
    for _ in range(5):
        gram = x @ x.mT
        x = torch.baddbmm(x, torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315), x, beta=3.4445)
    return x.mT if is_tall else x


class Optimiser:
    """Processes that are forked from it share all of its tensors."""

    def __init__(self, network: Network, options: argparse.Namespace) -> None:
        self.network, self.mean, self.options = copy.deepcopy(network), copy.deepcopy(network), options
        self.earlier = copy.deepcopy(network)  # As it was at the start.
        self.weights, self.means = [each.data for each in self.network.parameters()], list(self.mean.parameters())
        self.sums, self.momenta = ([torch.zeros_like(each) for each in self.weights] for _ in range(2))
        self.squares = [torch.full_like(each, 1e-4) for each in self.weights]
        self.usual_norm = self.weights[0].new_full((), 10)
        self.counts = torch.zeros(2, dtype=torch.int64)  # Of the steps, and of the rows that no step has used.
        self.lock = multiprocessing.Lock()
        for each in (*self.weights, *self.means, *self.sums, *self.momenta, *self.squares, self.usual_norm):
            each.share_memory_()
        self.counts.share_memory_()

    def steps(self) -> int:
        return int(self.counts[0])

    @torch.no_grad()
    def exchange(self, network: Network, rows: int) -> None:
        """Takes a worker's gradient of so many rows, and gives it the newest weights."""
        own = list(network.parameters())
        with self.lock:
            torch._foreach_add_(self.sums, [each.grad for each in own if each.grad is not None])
            self.counts[1] += rows
            if self.counts[1] >= FULL_STEP * self.options.rows and self.steps() < self.options.steps:
                self.counts.copy_(torch.tensor([self.steps() + 1, 0]))
                first, last = self.options.rates
                self.step((first + (last - first) * self.steps() / self.options.steps) * min(1, self.steps() / 50))
            torch._foreach_copy_(own, self.weights)
        network.zero_grad()

    def step(self, rate: float) -> None:
        norm = torch.nn.utils.get_total_norm(self.sums)
        clip = (2.5 * self.usual_norm / (norm + 1e-9)).clamp(max=1)
        self.usual_norm.lerp_(norm * clip, 0.01)
        torch._foreach_mul_(self.sums, clip)
        torch._foreach_lerp_(self.momenta, self.sums, 0.05)
        for weight, slope, momentum, square in zip(self.weights, self.sums, self.momenta, self.squares, strict=True):
            if weight.dim() == 3 and len(weight) > 1:
                direction = orthogonalised(slope.lerp(momentum, 0.95))
                weight.mul_(1 - 0.05 * rate).sub_(direction, alpha=rate * 0.2 * max(weight.shape[1:]) ** 0.5)
            else:
                weight.addcdiv_(momentum, square.lerp_(slope * slope, 0.005).sqrt().add_(1e-8), value=-rate)
        torch._foreach_clamp_min_(self.weights, -LARGEST)
        torch._foreach_clamp_max_(self.weights, LARGEST)
        torch._foreach_lerp_(self.means, self.weights, max(0.004, 8 / (self.steps() + 8)))
        torch._foreach_zero_(self.sums)
