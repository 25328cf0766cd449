"""One process of the fit: it draws frames, attacks some, and hands their gradients to the optimiser."""

import argparse
import copy
import multiprocessing

import torch
from torch import Tensor

from .attack import attacked
from .batch import Batch, batch_of
from .frames import Frame, Source
from .loss import loss_of
from .network import next_memory
from .optimiser import Optimiser
from .replay import Replay

ATTACK_STEPS = 16  # On one batch.
LESSON_EVERY = 4  # Of those steps. The network is fitted on the batch as it then is.
SEEDS_A_WORKER = 1_000_000

News = list[tuple[str, list[float]]]  # Each frame's kind, and what loss_of() says of it.


class Worker:
    def __init__(
        self,
        options: argparse.Namespace,
        number: int,
        source: Source,
        optimiser: Optimiser,
        news: "multiprocessing.Queue[News]",
    ) -> None:
        self.options, self.optimiser, self.news = options, optimiser, news
        self.network, self.price = copy.deepcopy(optimiser.network), torch.tensor(options.price, device=options.device)
        self.library = source.calls if options.device.type == "cpu" else None
        seed, most_bytes = options.first_seed + number * SEEDS_A_WORKER, options.gigabytes * 1e9 / options.workers
        torch.manual_seed(seed)
        self.replay = Replay(source, options.device, seed, options.threads, most_bytes)
        self.attack_steps, self.attacks_due = 0, 0.0
        self.target: tuple[Batch, int] | None = None
        self.unread: list[tuple[list[Frame], list[str], Tensor]] = []

    def learn(self, batch: Batch) -> tuple[Tensor, Tensor]:
        opinions = self.network(batch, self.library)
        loss, figures = loss_of(batch, opinions, self.price)
        loss.backward()
        return opinions.detach(), figures

    def step(self, rate: float) -> None:
        frames = self.replay.draw(self.options.rows)
        batch = batch_of(frames, self.options.rows)
        opinions, figures = self.learn(batch)
        firsts = self.replay.played(frames, next_memory(batch, opinions))
        kinds = [frame.lesson.split()[0] if first else "again" for frame, first in zip(frames, firsts, strict=True)]
        self.unread.append((frames, kinds, figures))
        self.attacks_due += self.options.attacks
        while self.attacks_due >= 1:
            self.attack((batch, len(frames)))
        self.optimiser.exchange(self.network, rate)
        if self.library or len(self.unread) >= 8:  # Each reading waits for a graphics card.
            self.read_figures()

    def attack(self, newest: tuple[Batch, int]) -> None:
        done = self.attack_steps % ATTACK_STEPS
        batch, frames = self.target if self.target and done > 0 else newest
        batch = attacked(self.network, self.library, batch, 0.8 - 0.5 * done / ATTACK_STEPS)
        self.target, self.attack_steps, self.attacks_due = (batch, frames), self.attack_steps + 1, self.attacks_due - 1
        if (done + 1) % LESSON_EVERY == 0:
            self.unread.append(([], ["attacked"] * frames, self.learn(batch)[1]))

    def read_figures(self) -> None:
        for frames, kinds, figures in self.unread:
            rows = figures.tolist()
            for frame, row in zip(frames, rows, strict=False):
                self.replay.rate(frame, row[0])
            self.news.put(list(zip(kinds, rows, strict=False)))
        self.unread.clear()
