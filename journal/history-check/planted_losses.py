"""How often the comparisons with controls and with twins catch losses that are planted in a campaign's real records.

Argument: the campaign's folder. Runs that fail as they are get no planted loss. A run's controls are
twins of the other runs of its cluster, which have other beacons and real noise.
"""

import random
import sys
from multiprocessing import Pool
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "lab/history"))
from accuracy import MOST_TWINS, accuracy_of, compare, compare_with_twin, unsteady_in  # noqa: E402
from faults import Conditions, read_faults  # noqa: E402
from history import History  # noqa: E402
from ledger import Ledger  # noqa: E402
from results import Accuracies, Results  # noqa: E402
from twin import Twin  # noqa: E402

Run = tuple[Accuracies, Accuracies, list[Accuracies]]  # Calm epochs, later ones, and twins.
PLANTED = [(2, 0), (3, 0), (5, 0), (7, 0), (10, 0), (0, 1), (0, 2), (0, 3), (0, 4)]
dice = random.Random(0)


def read(folder: Path) -> Run:
    ledger = Ledger(History([folder]), Results())
    run = Conditions(ledger, read_faults(folder / "records/faults.jsonl"), 0.25)
    first = min(epoch for epoch in ledger.statements if run.close(epoch) >= run.first_fault)
    whole = {epoch: accuracy_of(run, epoch) for epoch in sorted(ledger.verdicts) if epoch and run.is_whole(epoch)}
    twins = []
    for draw in range(MOST_TWINS):
        verified = Twin(folder.parent / "programs", folder / "node-0").judge(ledger, first, draw)
        twins.append(
            {
                epoch: each._replace(verified=verified[epoch] & each.honest, accepted=verified[epoch] & each.liars)
                for epoch, each in whole.items()
            }
        )
    calm = {epoch: each for epoch, each in whole.items() if epoch < first}
    return calm, {epoch: each for epoch, each in whole.items() if epoch >= first}, twins


def fails(run: Run, runs: list[Run], promised: bool, loss: tuple[int, int], lasting: bool) -> tuple[bool, bool]:
    calm, later, twins = run
    unsteady = unsteady_in({epoch: each.verified | each.accepted for epoch, each in twin.items()} for twin in twins)
    controls = [each[2][0] for each in dice.sample([each for each in runs if each is not run], 7 if promised else 3)]
    struck = list(later) if lasting else [dice.choice(list(later))]
    gone = set(dice.sample(sorted(later[struck[0]].verified), loss[0]))
    come = set(dice.sample(sorted(later[struck[0]].liars - later[struck[0]].accepted), loss[1]))
    later = later | {
        epoch: was._replace(verified=was.verified - gone, contested=was.contested | gone, accepted=was.accepted | come)
        for epoch, was in later.items()
        if epoch in struck
    }
    return (
        not all(each.holds for each in compare(calm, later, controls, promised)),
        not any(all(each.holds for each in compare_with_twin(calm, later, twin, promised, unsteady)) for twin in twins),
    )


for cluster in ("liars", "third"):
    folders = sorted(Path(sys.argv[1]).glob(f"{cluster}-*"))
    with Pool(4) as pool:
        runs = pool.map(read, folders)
    promised, sound = cluster == "liars", []
    for folder, run in zip(folders, runs, strict=True):
        trials = (fails(run, runs, promised, (0, 0), False) for _ in range(100))
        by_controls, by_twins = map(sum, zip(*trials, strict=True))
        print(f"{folder.name} as it is: {by_controls}% by controls, {by_twins}% by twins")
        sound += [] if by_twins or by_controls > 50 else [run]
    for lasting in (False, True):
        for loss in PLANTED:
            trials = (fails(dice.choice(sound), runs, promised, loss, lasting) for _ in range(1000))
            by_controls, by_twins = (sum(each) / 10 for each in zip(*trials, strict=True))
            print(f"{cluster}, {loss} {'for good' if lasting else 'once'}: {by_controls:.0f}%, {by_twins:.0f}%")
