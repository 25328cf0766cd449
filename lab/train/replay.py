"""Plays lessons, and keeps their frames so that the hard ones are met again."""

import itertools
import queue
import random
import threading
from collections import deque
from collections.abc import Callable, Iterator

import torch
from torch import Tensor

from .frames import EARLIER_ROW, MEMORY, Frame, Source

FRESH = 0.4  # Of the rows that are drawn, unless new lessons come too slowly.
Lessons = Callable[[], list[Frame] | None]  # Gives the next lesson's frames, if it is ready.


def lessons_of(source: Source, seeds: Iterator[int]) -> Lessons:
    return lambda: list(source.frames(next(seeds)))


def lessons_from_threads(plays: list[Lessons]) -> Lessons:
    """For a graphics card, which learns faster than a core plays."""
    ready: queue.Queue[list[Frame] | None] = queue.Queue(2 * len(plays))

    def supply(play: Lessons) -> None:
        while True:
            ready.put(play())

    for play in plays:
        threading.Thread(target=supply, args=(play,), daemon=True).start()
    return lambda: None if ready.empty() else ready.get()


class Replay:
    def __init__(self, lessons: Lessons, rows: int, most_bytes: float) -> None:
        self.lessons, self.rows, self.most_bytes = lessons, rows, most_bytes
        self.unmet: deque[Frame] = deque()  # Each has its memory, since the frame before it has been played.
        self.appeal: dict[Frame, float] = {}  # Of those that have been met, the oldest first.
        self.picks: list[Frame] = []
        self.bytes, self.fresh_due = 0, 0.0

    def draw(self) -> list[Frame]:
        """Up to so many rows: new frames if they are due, then old ones, the harder the likelier."""
        while len(self.unmet) < 4 + self.rows // 2000 and (lesson := self.lessons()) is not None:
            for frame, following in itertools.pairwise(lesson):
                frame.following = following
            self.unmet.extend(lesson[:1])
        frames: list[Frame] = []
        room = self.rows
        self.fresh_due = min(self.fresh_due + FRESH * self.rows, self.rows)
        while self.unmet and self.fresh_due > 0 and (not frames or len(self.unmet[0].relays) <= room):
            frames.append(self.unmet.popleft())
            room, self.fresh_due = room - len(frames[-1].relays), self.fresh_due - len(frames[-1].relays)
        for _ in range(2 + self.rows // 3000 if self.appeal else 0):
            if not self.picks:
                self.picks = random.choices([*self.appeal], [*self.appeal.values()], k=1 + len(self.appeal) // 20)
            frame = self.picks.pop()
            if frame in self.appeal and frame not in frames and (not frames or len(frame.relays) <= room):
                frames.append(frame)
                room -= len(frame.relays)
        return frames

    def played(self, frames: list[Frame], memory: Tensor, losses: list[float]) -> None:
        """Hands each frame's memory to the next."""
        for frame, own, loss in zip(frames, memory.split([len(each.relays) for each in frames]), losses, strict=True):
            if frame.following:
                earlier = frame.following.relays[:, EARLIER_ROW]
                frame.following.memory = torch.cat([own, own.new_zeros(1, MEMORY)])[earlier]
            if frame not in self.appeal:
                self.unmet.extend([frame.following] if frame.following else [])
                self.bytes += frame.pairs.nbytes
            self.appeal[frame] = min(0.003 + loss, 1.0) ** 0.5
        while self.bytes > self.most_bytes:
            oldest = next(iter(self.appeal))
            del self.appeal[oldest]
            self.bytes -= oldest.pairs.nbytes
