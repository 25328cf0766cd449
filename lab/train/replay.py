"""Plays lessons on many threads, and keeps their frames so that the hard ones are met again."""

import itertools
import queue
import threading
from collections import deque

import numpy as np
import torch
from torch import Tensor

from .batch import MEMORY, fits
from .frames import EARLIER_ROW, Frame, Source

BACKLOG = 64  # Lessons that may wait for their first visit.
FRESH = 0.4  # Of the rows of a step, if lessons come so fast.


class Replay:
    """With no threads, it plays lessons itself as it needs them."""

    def __init__(self, source: Source, device: torch.device, first_seed: int, threads: int, most_bytes: float) -> None:
        self.source, self.device, self.threads, self.most_bytes = source, device, threads, most_bytes
        self.rng, self.seeds = np.random.default_rng(first_seed), itertools.count(first_seed)
        self.lessons: queue.Queue[Frame] = queue.Queue(BACKLOG)  # The first frame of each.
        self.unmet: deque[Frame] = deque()  # Each has its memory, since the frame before it has been played.
        self.met: dict[int, Frame] = {}  # By number, the oldest first.
        self.numbers: dict[Frame, int] = {}
        self.appeal = np.zeros(1 << 22)
        self.oldest = self.count = self.bytes = 0
        self.fresh_due = 0.0
        for _ in range(threads):
            threading.Thread(target=self.keep_playing, daemon=True).start()

    def play(self) -> None:
        frames = list(self.source.frames(next(self.seeds), self.device))
        for frame, following in itertools.pairwise(frames):
            frame.following = following
        if frames:
            self.lessons.put(frames[0])

    def keep_playing(self) -> None:
        with torch.cuda.stream(torch.cuda.Stream() if self.device.type == "cuda" else None):
            while True:
                self.play()

    def draw(self, rows: int) -> list[Frame]:
        """Frames that have not been met, as far as they are due, and then old ones, the harder the likelier."""
        while self.threads == 0 and len(self.unmet) + self.lessons.qsize() < 4:
            self.play()
        while len(self.unmet) < BACKLOG and (not self.lessons.empty() or not (self.unmet or self.met)):
            first = self.lessons.get()
            first.memory = first.relays.new_zeros(len(first.relays), MEMORY, dtype=torch.float32)
            self.unmet.append(first)
        frames: list[Frame] = []
        self.fresh_due = min(self.fresh_due + FRESH * rows, rows)
        while self.unmet and (self.fresh_due > 0 or not self.met) and fits([*frames, self.unmet[0]], rows):
            frames.append(self.unmet.popleft())
            self.fresh_due -= len(frames[-1].relays)
        if self.met:
            sums = self.appeal[self.oldest : self.count].cumsum()
            for number in self.oldest + sums.searchsorted(self.rng.random(1 + rows // 3000) * sums[-1]):
                if self.met[number] not in frames and fits([*frames, self.met[number]], rows):
                    frames.append(self.met[number])
        return frames

    def played(self, frames: list[Frame], memory: Tensor) -> list[bool]:
        """Hands each frame's memory to the next. Returns which were met for the first time."""
        firsts = [frame not in self.numbers for frame in frames]
        padded, start = torch.cat([memory.new_zeros(1, MEMORY), memory]), 0
        for frame, is_first in zip(frames, firsts, strict=True):
            if frame.following:
                earlier = frame.following.relays[:, EARLIER_ROW]
                frame.following.memory = padded[torch.where(earlier < 0, 0, earlier + (start + 1))]
                self.unmet.extend([frame.following] * is_first)
            start += len(frame.relays)
            if is_first:
                self.met[self.count], self.numbers[frame], self.appeal[self.count] = frame, self.count, 0.1
                self.count, self.bytes = self.count + 1, self.bytes + frame.pairs.nbytes
        while self.bytes > self.most_bytes:
            frame = self.met.pop(self.oldest)
            del self.numbers[frame]
            self.oldest, self.bytes = self.oldest + 1, self.bytes - frame.pairs.nbytes
        return firsts

    def rate(self, frame: Frame, loss: float) -> None:
        if frame in self.numbers:
            self.appeal[self.numbers[frame]] = min(0.003 + loss, 0.4) ** 0.5
