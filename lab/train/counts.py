"""Each relay's sums over its pairs, which are most of the work: one way for processors, and one for graphics cards.

The gradient of `nudges`, which are zero, says what each pair's delay would gain by being two steps longer.
"""

import ctypes
from typing import Any

import torch
from torch import Tensor

from .batch import Batch

FULL = 255 / 256


def pointers(*tensors: Tensor, first: tuple[int, ...] = ()) -> ctypes.Array[ctypes.c_int64]:
    assert all(each.is_contiguous() for each in tensors)
    return (ctypes.c_int64 * (len(first) + len(tensors)))(*first, *(each.data_ptr() for each in tensors))


class ByLibrary(torch.autograd.Function):
    """Calls counts.cc."""

    @staticmethod
    def forward(context: Any, library: ctypes.CDLL, batch: Batch, nudges: Tensor | None, *terms: Tensor) -> Tensor:
        context.graph = pointers(batch.owners, batch.codes, batch.partners, batch.real, first=(len(batch.owners),))
        context.library, context.batch = library, batch
        context.save_for_backward(*terms)
        counts = torch.zeros_like(terms[1])
        library.count_pairs(context.graph, pointers(*terms, counts))
        return counts

    @staticmethod
    def backward(context: Any, of_counts: Tensor) -> tuple[Tensor | None, ...]:
        terms, of_counts = context.saved_tensors, of_counts.contiguous()
        slopes = [torch.zeros_like(each) for each in terms]
        pulls = torch.zeros(context.batch.codes.shape) if context.needs_input_grad[2] else None
        where = ctypes.c_void_p(None if pulls is None else pulls.data_ptr())
        context.library.trace_pairs(context.graph, pointers(*terms, of_counts), pointers(*slopes, of_counts), where)
        return None, None, pulls, *slopes


@torch.compile(dynamic=False)
def shapes_of(codes: Tensor, basis: Tensor, turns: Tensor, nudges: Tensor | None) -> Tensor:
    """Each pair's four rows of the basis, added up. `turns` is the next row less the one before."""
    timing = codes & 0x1FF
    shapes = basis[timing] + basis[512 + (codes >> 9 & 0x7F)] + basis[552 + (codes >> 16 & 0xFF)]
    shapes = shapes + basis[625 + (codes >> 24)]
    return shapes if nudges is None else (shapes + nudges[..., None] * turns[timing]).to(basis.dtype)


class Heard(torch.autograd.Function):
    """What each pair's partner says. Its gradient is gathered from the pair's other end, which needs few atomics."""

    @staticmethod
    def forward(context: Any, speech: Tensor, partners: Tensor, mirrors: Tensor, owners: Tensor) -> Tensor:
        context.save_for_backward(mirrors, owners)
        context.shape = speech.shape
        return speech[partners]

    @staticmethod
    def backward(context: Any, slopes: Tensor) -> tuple[Tensor, None, None, None]:
        mirrors, owners = context.saved_tensors
        sums = slopes.flatten(0, 1)[mirrors].sum(1, dtype=torch.float32)
        return sums.new_zeros(context.shape).index_add(0, owners, sums).to(slopes.dtype), None, None, None


def by_products(batch: Batch, shapes: Tensor, mixes: Tensor, own: Tensor, said: Tensor, credit: Tensor) -> Tensor:
    def heard(speech: Tensor) -> Tensor:
        return Heard.apply(speech.to(shapes.dtype), batch.partners, batch.mirrors, batch.owners).float()

    met = ((shapes @ mixes.to(shapes.dtype)).float() + own[batch.owners][:, None] + heard(said)).clamp(0, FULL)
    return torch.zeros_like(own).index_add(0, batch.owners, (met * heard(credit) * batch.real[..., None]).sum(1))
