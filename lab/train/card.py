"""counts.cc for a graphics card, in Triton. A gradient is gathered from each pair's other end, to spare atomics."""

# Triton takes an annotation for a type of its own, so its kernels have none.
# ruff: noqa: ANN001, ANN201
# mypy: allow-untyped-defs, allow-incomplete-defs, allow-untyped-calls, allow-untyped-decorators

import torch
import triton
import triton.language as tl
from torch import Tensor

from .batch import Batch

SHAPES = 128  # At least as many as the basis has.
PAIRS_A_MIX = 4096


@triton.jit
def rows_added(table, codes, width: tl.constexpr):
    """The four rows that each PairCode names."""
    row = table + tl.arange(0, width)[None, :]
    code = codes[:, None]
    some = tl.load(row + (code & 0x1FF) * width) + tl.load(row + (512 + (code >> 9 & 0x7F)) * width)
    return some + tl.load(row + (552 + (code >> 16 & 0xFF)) * width) + tl.load(row + (625 + (code >> 24)) * width)


@triton.jit
def chunk_of(owners, codes, partners, real, tables, own, said, credit):
    pairs, lanes = tl.program_id(0) * 16 + tl.arange(0, 16), tl.arange(0, 64)
    relay = tl.load(owners + tl.program_id(0)) * 64 + lanes
    partner = tl.load(partners + pairs)[:, None] * 64 + lanes[None, :]
    sums = rows_added(tables, tl.load(codes + pairs), 64) + tl.load(own + relay)[None, :] + tl.load(said + partner)
    met = tl.minimum(tl.maximum(sums, 0.0), 255 / 256)
    return pairs, relay, sums, met, tl.load(credit + partner) * tl.load(real + pairs)[:, None]


@triton.jit
def count(owners, codes, partners, real, tables, own, said, credit, counts):
    _, relay, _, met, heard = chunk_of(owners, codes, partners, real, tables, own, said, credit)
    tl.atomic_add(counts + relay, tl.sum(met * heard, 0), sem="relaxed")


@triton.jit
def trace(owners, codes, partners, real, tables, own, said, credit, of_counts, of_own, notes, pulls):
    pairs, relay, sums, met, heard = chunk_of(owners, codes, partners, real, tables, own, said, credit)
    wanted, lanes = tl.load(of_counts + relay)[None, :], tl.arange(0, 64)[None, :]
    slope = tl.where(met == sums, heard * wanted, 0.0)
    tl.atomic_add(of_own + relay, tl.sum(slope, 0), sem="relaxed")
    note = notes + pairs.to(tl.int64)[:, None] * 128 + lanes
    tl.store(note, slope.to(notes.dtype.element_ty))
    tl.store(note + 64, (met * wanted).to(notes.dtype.element_ty))
    if pulls is not None:
        row = tl.maximum(tl.load(codes + pairs) & 0x1FF, 1)[:, None] * 64 + lanes
        tl.store(pulls + pairs, tl.sum(slope * (tl.load(tables + row + 64) - tl.load(tables + row - 64)), 1))


@triton.jit
def gather(owners, mirrors, real, notes, of_speech):
    pairs, lanes = tl.program_id(0) * 16 + tl.arange(0, 16), tl.arange(0, 128)
    note = notes + tl.load(mirrors + pairs).to(tl.int64)[:, None] * 128 + lanes[None, :]
    slopes = tl.load(note, tl.load(real + pairs)[:, None] != 0, 0.0).to(tl.float32)
    tl.atomic_add(of_speech + tl.load(owners + tl.program_id(0)) * 128 + lanes, tl.sum(slopes, 0), sem="relaxed")


@triton.jit(do_not_specialize=["size"])
def mix(codes, basis, notes, size, of_mixes, share: tl.constexpr):
    sums, lanes = tl.zeros((128, 64), tl.float32), tl.arange(0, 64)
    for first in range(0, share, 64):
        pairs = tl.program_id(0) * share + first + lanes
        shapes = rows_added(basis, tl.load(codes + pairs, pairs < size, 0), 128)
        slopes = tl.load(notes + pairs.to(tl.int64)[:, None] * 128 + lanes[None, :], pairs[:, None] < size, 0.0)
        sums += tl.dot(tl.trans(shapes), slopes)
    tl.atomic_add(of_mixes + tl.arange(0, 128)[:, None] * 64 + lanes[None, :], sums, sem="relaxed")


def graph_of(batch: Batch) -> tuple[Tensor, ...]:
    return batch.owners, batch.codes, batch.partners, batch.real.view(torch.int8)


def count_pairs(batch: Batch, terms: tuple[Tensor, ...], counts: Tensor) -> None:
    count[len(batch.owners),](*graph_of(batch), *terms, counts, num_warps=2)


def trace_pairs(
    batch: Batch, basis: Tensor, terms: tuple[Tensor, ...], of_counts: Tensor, pulls: Tensor | None
) -> list[Tensor]:
    """The gradients of the mixes, and of the other three terms."""
    chunks, pairs, real = len(batch.owners), batch.codes.numel(), batch.real.view(torch.int8)
    notes = of_counts.new_empty(pairs, 128, dtype=torch.bfloat16)
    of_own, of_speech = torch.zeros_like(of_counts), of_counts.new_zeros(len(of_counts), 128)
    of_mixes = of_counts.new_zeros(SHAPES, 64)
    trace[chunks,](*graph_of(batch), *terms, of_counts, of_own, notes, pulls, num_warps=2)
    gather[chunks,](batch.owners, batch.mirrors, real, notes, of_speech, num_warps=2)
    if pulls is None:
        padded = torch.nn.functional.pad(basis, (0, SHAPES - basis.shape[1])).to(notes.dtype)
        mix[triton.cdiv(pairs, PAIRS_A_MIX),](batch.codes, padded, notes, pairs, of_mixes, PAIRS_A_MIX, num_stages=1)
    return [of_mixes[: basis.shape[1]], of_own, *of_speech.split(64, 1)]
