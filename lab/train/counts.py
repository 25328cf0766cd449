"""Each relay's sums over its pairs, which are most of the work, by counts.cc.

The gradient of `nudges`, which are zero, says what each pair's delay would gain by being two steps longer.
"""

import ctypes
from typing import Any

import torch
from torch import Tensor

from .batch import Batch


def pointers(*tensors: Tensor, first: tuple[int, ...] = ()) -> ctypes.Array[ctypes.c_int64]:
    assert all(each.is_contiguous() for each in tensors)
    return (ctypes.c_int64 * (len(first) + len(tensors)))(*first, *(each.data_ptr() for each in tensors))


class Counts(torch.autograd.Function):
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
