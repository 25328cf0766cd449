"""Checks a fit.pt: python3 -m lab.train.agree LIBRARY FIT. The floats and the rule's integers must give one opinion."""

import sys
from pathlib import Path

import torch

from .batch import batch_of
from .frames import EARLIER_ROW, MEMORY, OPINION, Source
from .network import Network, next_memory

MOST_DIFFERING = 0.001


@torch.no_grad()
def main(library: str, fit: str) -> None:
    network, source, gaps, differing = Network.read(Path(fit)), Source(Path(library), most_relays=2000), [], []
    for seed in range(8):
        memory = torch.zeros(0, MEMORY)
        for frame in source.frames(seed, 2 * network.file()):
            frame.memory = torch.cat([memory, torch.zeros(1, MEMORY)])[frame.relays[:, EARLIER_ROW]]
            batch = batch_of([frame])
            opinions, integers = network(batch, source.calls), frame.relays[:, OPINION] / 256
            memory = next_memory(batch, opinions)
            gaps.append((opinions[:, 0] - integers).abs())
            differing.append((opinions[:, 0] > 0) != (integers > 0))
    share = float(torch.cat(differing).float().mean())
    print(f"log odds differ by {torch.cat(gaps).mean():.3f} on average, and beliefs in {share:.3%} of the relays")
    sys.exit(share > MOST_DIFFERING)


main(*sys.argv[1:])
