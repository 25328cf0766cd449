"""What the fit asks of the network."""

import torch
from torch import Tensor
from torch.nn.functional import smooth_l1_loss, softplus

from .batch import Batch
from .frames import FALSE, HONEST, PROVED

FEWEST_FALSE = 40  # Fewer false claims count as so many.
SIDE = 0.1
HOLD, SURE = (
    3,
    4,
)  # The price, among the side losses, of exceeding an earlier fit's log odds where those are under SURE.
# A false claim costs 1 + BREACH times its frame's accepted share, so one case of 30% outweighs thirty of 1%.
BREACH, WHOLE_BREACH = 5, 0.3
SMALL_TOWNS = 3  # A relay of a town of m counts 1 + this / √m times, since it may be all that its country has.


def by_frame(batch: Batch, columns: list[Tensor]) -> Tensor:
    members = batch.groups[2] == torch.arange(batch.frames, device=batch.groups.device)[:, None]
    return torch.stack(columns) @ members.float().T


def loss_of(batch: Batch, opinions: Tensor, price: float, earlier: Tensor | None) -> tuple[Tensor, Tensor]:
    """The loss, and by frame: its main part, and the shares of the honest proved and verified and of the false.

    The proof refuses the unproved anyway, so they matter only a little, as witnesses. An honest one matters least,
    since a liar can look just like it.

    With an `earlier` fit's log odds, it is asked to believe the honest only as far as that did, and nobody further.
    """
    label, colludes, lie_km, line_ms = batch.truth
    honest, false, proved = (label == HONEST).float(), (label == FALSE).float(), batch.known[:, PROVED]
    verdict, far, colluding, distance, line = opinions.unbind(1)
    side = softplus(far) - far * (lie_km > 1000) + 0.3 * (softplus(colluding) - colluding * colludes)
    side = side + 0.2 * smooth_l1_loss(distance, torch.log1p(lie_km / 300), reduction="none", beta=0.5)
    side = side + 0.3 * smooth_l1_loss(line, torch.log1p(line_ms / 3), reduction="none", beta=0.3) * (lie_km < 1000)
    in_town = torch.zeros_like(honest).index_add_(0, batch.groups[0], honest)[batch.groups[0]]
    worth = honest * (1 + SMALL_TOWNS * in_town.clamp(min=4).rsqrt())
    missed = softplus(-verdict)
    if earlier is not None:
        doubt = torch.sigmoid(-earlier)
        missed = missed + doubt * verdict - softplus(-earlier) - doubt * earlier  # 0 where the two agree.
        side = side + HOLD * smooth_l1_loss(verdict.clamp(min=earlier), earlier, reduction="none") * (earlier < SURE)
    passes = proved * (verdict > 0)
    missed, worths, accepted, side, relays, honests, falses, *counts = by_frame(
        batch,
        [
            missed * worth * (0.03 + 0.97 * proved),
            worth,
            softplus(verdict) * false * (0.15 + 0.85 * proved),
            side,
            torch.ones_like(honest),
            honest,
            false,
            *(honest * proved, honest * passes, false * proved, false * passes),
        ],
    )
    honests = honests.clamp(min=1)
    falses = falses.clamp(min=FEWEST_FALSE)
    breach = 1 + BREACH * (counts[-1].detach() / falses).clamp(max=WHOLE_BREACH)
    main = missed / worths.clamp(min=1) + price * breach * accepted / falses
    weight = (relays / 9000).sqrt()
    loss = ((main / (1 + main.detach() / 8) + SIDE * side / relays.clamp(min=1)) * weight).sum()
    shares = [count / of for count, of in zip(counts, 2 * [honests] + 2 * [falses.clamp(min=200)], strict=True)]
    return loss, torch.stack([main, *shares], 1).detach()
