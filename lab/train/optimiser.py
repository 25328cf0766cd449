"""Muon for the rounds' matrices, Adam for the rest, and a running mean of the weights, which is what ships."""

import copy
import multiprocessing

import torch
from torch import Tensor

from .network import Network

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

    def __init__(self, network: Network, gradients_a_step: int) -> None:
        self.network, self.mean, self.gradients_a_step = (
            copy.deepcopy(network),
            copy.deepcopy(network),
            gradients_a_step,
        )
        self.weights, self.means = [each.data for each in self.network.parameters()], list(self.mean.parameters())
        self.sums, self.momenta = ([torch.zeros_like(each) for each in self.weights] for _ in range(2))
        self.squares = [torch.full_like(each, 1e-4) for each in self.weights]
        self.usual_norm, self.gradients = self.weights[0].new_full((), 10), torch.zeros((), dtype=torch.int64)
        self.lock = multiprocessing.Lock()
        for each in (*self.weights, *self.means, *self.sums, *self.momenta, *self.squares, self.usual_norm):
            each.share_memory_()
        self.gradients.share_memory_()

    def steps(self) -> int:
        return int(self.gradients) // self.gradients_a_step

    @torch.no_grad()
    def exchange(self, network: Network, rate: float) -> None:
        """Takes a worker's gradient, and gives it the newest weights."""
        own = list(network.parameters())
        with self.lock:
            torch._foreach_add_(self.sums, [each.grad for each in own if each.grad is not None])
            self.gradients += 1
            if self.gradients % self.gradients_a_step == 0:
                self.step(rate * min(1, self.steps() / 50))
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
