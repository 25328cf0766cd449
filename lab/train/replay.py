"""Plays lessons, and keeps their frames so that the hard ones are met again."""

import itertools
import random
from collections import deque

import torch
from torch import Tensor

from .frames import EARLIER_ROW, MEMORY, Frame, Source

LESSONS_AT_ONCE = 4
FRESH = 0.4  # Of the rows that are drawn.


class Replay:
    def __init__(self, source: Source, first_seed: int, most_bytes: float) -> None:
        self.source, self.seeds, self.most_bytes = source, itertools.count(first_seed), most_bytes
        self.unmet: deque[Frame] = deque()  # Each has its memory, since the frame before it has been played.
        self.appeal: dict[Frame, float] = {}  # Of those that have been met, the oldest first.
        self.bytes, self.fresh_due = 0, 0.0

    def draw(self) -> list[Frame]:
        """Up to the largest lesson's size: new frames if they are due, then old ones, the harder the likelier."""
        while len(self.unmet) < LESSONS_AT_ONCE:
            lesson = list(self.source.frames(next(self.seeds)))
            for frame, following in itertools.pairwise(lesson):
                frame.following = following
            self.unmet.extend(lesson[:1])
        frames: list[Frame] = []
        rows = room = self.source.most_relays
        self.fresh_due = min(self.fresh_due + FRESH * rows, rows)
        while self.unmet and self.fresh_due > 0 and (not frames or len(self.unmet[0].relays) <= room):
            frames.append(self.unmet.popleft())
            room, self.fresh_due = room - len(frames[-1].relays), self.fresh_due - len(frames[-1].relays)
        for frame in random.choices([*self.appeal], [*self.appeal.values()], k=2 + rows // 3000) if self.appeal else ():
            if frame not in frames and (not frames or len(frame.relays) <= room):
                frames.append(frame)
                room -= len(frame.relays)
        return frames

    def played(self, frames: list[Frame], memory: Tensor, losses: list[float]) -> None:
        """Hands each frame's memory to the next."""
        for frame, own, loss in zip(frames, memory.split([len(each.relays) for each in frames]), losses, strict=True):
            if frame.following:
                earlier = frame.following.relays[:, EARLIER_ROW]
                frame.following.memory = torch.cat([own, torch.zeros(1, MEMORY)])[earlier]
            if frame not in self.appeal:
                self.unmet.extend([frame.following] if frame.following else [])
                self.bytes += frame.pairs.nbytes
            self.appeal[frame] = min(0.003 + loss, 0.4) ** 0.5
        while self.bytes > self.most_bytes:
            oldest = next(iter(self.appeal))
            del self.appeal[oldest]
            self.bytes -= oldest.pairs.nbytes
