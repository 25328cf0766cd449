"""Each relay's sums over its pairs, which are most of the work, by counts.cc or card.py.

The gradient of `nudges`, which are zero, says what each pair's delay would gain by being two steps longer.
"""

import ctypes
import importlib
from typing import Any

import torch
from torch import Tensor

from .batch import Batch


def pointers(*tensors: Tensor, first: tuple[int, ...] = ()) -> ctypes.Array[ctypes.c_int64]:
    assert all(each.is_contiguous() for each in tensors)
    return (ctypes.c_int64 * (len(first) + len(tensors)))(*first, *(each.data_ptr() for each in tensors))


def graph_of(batch: Batch) -> ctypes.Array[ctypes.c_int64]:
    return pointers(batch.owners, batch.codes, batch.partners, batch.real, first=(len(batch.owners),))


def on_a_card() -> Any:
    return importlib.import_module(".card", __package__)  # Only it needs Triton.


class Counts(torch.autograd.Function):
    """The tables of the pairs' codes are `basis @ mixes`."""

    @staticmethod
    def forward(
        context: Any,
        library: ctypes.CDLL,
        batch: Batch,
        nudges: Tensor | None,
        basis: Tensor,
        mixes: Tensor,
        *speech: Tensor,
    ) -> Tensor:
        terms = (basis @ mixes, *speech)
        context.library, context.batch, context.basis, context.terms = library, batch, basis, terms
        counts = torch.zeros_like(speech[0])
        if counts.is_cuda:
            on_a_card().count_pairs(batch, terms, counts)
        else:
            library.count_pairs(graph_of(batch), pointers(*terms, counts))
        return counts

    @staticmethod
    def backward(context: Any, of_counts: Tensor) -> tuple[Tensor | None, ...]:
        batch, terms, of_counts = context.batch, context.terms, of_counts.contiguous()
        pulls = of_counts.new_zeros(batch.codes.shape) if context.needs_input_grad[2] else None
        if of_counts.is_cuda:
            return None, None, pulls, None, *on_a_card().trace_pairs(batch, context.basis, terms, of_counts, pulls)
        slopes = [torch.zeros_like(each) for each in terms]
        where = ctypes.c_void_p(None if pulls is None else pulls.data_ptr())
        context.library.trace_pairs(graph_of(batch), pointers(*terms, of_counts), pointers(*slopes, of_counts), where)
        return None, None, pulls, None, context.basis.T @ slopes[0], *slopes[1:]
