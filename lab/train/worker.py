"""One process of the fit: it draws frames, attacks some, and hands their gradients to the optimiser."""

import argparse
import copy
import ctypes
import multiprocessing
import random
import time

import torch
from torch import Tensor

from .attack import attacked
from .batch import Batch, batch_of
from .loss import loss_of
from .network import next_memory
from .optimiser import Optimiser
from .replay import Replay

ATTACK_STEPS = 16  # On one batch.
LESSON_EVERY = 4  # Of those steps. The network is fitted on the batch as it then is.
SLANDERED = 0.15  # Of those batches. The colluders then want the honest refused, and not their own accepted.

News = list[tuple[str, list[float]]]  # Each frame's kind, and what loss_of() says of it.


class Worker:
    def __init__(
        self,
        options: argparse.Namespace,
        seed: int,
        library: ctypes.CDLL,
        replay: Replay,
        optimiser: Optimiser,
        news: "multiprocessing.Queue[News]",
    ) -> None:
        self.options, self.optimiser, self.news = options, optimiser, news
        self.network, self.library = copy.deepcopy(optimiser.network), library
        random.seed(seed)
        torch.manual_seed(seed)
        self.replay = replay
        self.attack_steps, self.attacks_due = 0, 0.0
        self.target: tuple[Batch, bool] | None = None

    def learn(self, batch: Batch, kinds: list[str]) -> tuple[Tensor, list[float]]:
        """Returns the opinions, and each frame's loss."""
        opinions = self.network(batch, self.library)
        with torch.no_grad():
            earlier = self.optimiser.earlier(batch, self.library)[:, 0] if self.options.tighten else None
        loss, figures = loss_of(batch, opinions, self.options.price, earlier)
        loss.backward()
        self.news.put(list(zip(kinds, figures.tolist(), strict=True)))
        return opinions.detach(), figures[:, 0].tolist()

    def step(self) -> None:
        frames = self.replay.draw()
        if not frames:
            time.sleep(0.1)
            return
        batch = batch_of(frames)
        kinds = ["again" if frame in self.replay.appeal else frame.lesson.split()[0] for frame in frames]
        opinions, losses = self.learn(batch, kinds)
        self.replay.played(frames, next_memory(batch, opinions), losses)
        self.attacks_due += self.options.attacks
        while self.attacks_due >= 1:
            self.attack(batch)
        self.optimiser.exchange(self.network, len(opinions))

    def attack(self, newest: Batch) -> None:
        done = self.attack_steps % ATTACK_STEPS
        batch, slanders = self.target if self.target and done > 0 else (newest, random.random() < SLANDERED)
        batch = attacked(self.network, self.library, batch, slanders, 0.8 - 0.5 * done / ATTACK_STEPS)
        self.target, self.attack_steps, self.attacks_due = (
            (batch, slanders),
            self.attack_steps + 1,
            self.attacks_due - 1,
        )
        if (done + 1) % LESSON_EVERY == 0:
            self.learn(batch, ["attacked"] * batch.frames)
