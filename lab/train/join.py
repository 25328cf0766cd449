"""Makes the rule's file of weights from two fits, and names it by its hash."""

import argparse
from pathlib import Path

from .network import Network, name_of


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.train.join", description=__doc__)
    parser.add_argument("fits", type=Path, nargs=2, metavar="FIT", help="a fit.pt, or FILE.bin:1 or :2")
    parser.add_argument("--out", type=Path, required=True, help="a folder for HASH.bin")
    options = parser.parse_args()
    file = b"".join(Network.read(fit).file() for fit in options.fits)
    options.out.mkdir(parents=True, exist_ok=True)
    path = options.out / f"{name_of(file)}.bin"
    path.write_bytes(file)
    print(path)


main()
