// What changed between two verdicts.
import { button, card, type Child, html } from "./dom";
import { whole } from "./format";
import { type Change, type Changes, getSheet, type Mark, type Request } from "./history-api";
import { claimText, closeOf, lagNotice, markCell, withFiles } from "./history-parts";
import { later } from "./later";
import { amendAddress, amended, currentQuery, relayLink } from "./links";
import { Table } from "./table";

const KINDS = new Map([
  ["lost", "No longer verified"],
  ["gained", "Newly verified"],
  ["joined", "Joined"],
  ["left", "Left"],
  ["new-claim", "New claim"],
  ["new-reason", "New reason"],
  ["new-basis", "New basis"],
]);
const ORDER = [...KINDS.keys()];

const before = (row: Change): Mark => ({
  claimed_country: row.old_country,
  claimed_lat: row.old_lat,
  claimed_lon: row.old_lon,
  status: row.old_status,
  reason: row.old_reason,
  basis: row.old_basis,
});

const claims = (row: Change): string =>
  row.change === "new-claim"
    ? `${claimText(before(row))} → ${claimText(row)}`
    : claimText(row) || claimText(before(row));

function changesOf(request: Request, sheet: Changes): Child[] {
  const { network, first_epoch, last_epoch, first_closed_at, last_closed_at, rows } = sheet;
  if (first_epoch === last_epoch) {
    const link = html("a", { href: amended({ from: "", to: String(last_epoch) }) }, "Compare it with the one before");
    return [
      card("Nothing is compared", withFiles(request, `Both ends are the verdict of epoch ${last_epoch}. `, link, ".")),
    ];
  }
  const scope = withFiles(
    request,
    `The verdict of epoch ${first_epoch} (${closeOf(first_closed_at)}) against that of epoch ${last_epoch} ` +
      `(${closeOf(last_closed_at)}). A change that was undone between them is not listed.`,
  );
  if (rows.length === 0) return [card("Nothing changed", scope)];

  const table = new Table<Change>(
    [
      {
        title: "Relay",
        key: ({ id }) => id,
        cell: (row) => relayLink(row, { network, epoch: row.change === "left" ? first_epoch : last_epoch }),
      },
      {
        title: "Change",
        style: "wide",
        key: (row) => ORDER.indexOf(row.change),
        cell: (row) => KINDS.get(row.change) ?? row.change,
      },
      { title: "Claim", style: "wide", key: claims },
      { title: "Before", key: (row) => `${row.old_status} ${row.old_reason}`, cell: (row) => markCell(before(row)) },
      { title: "After", key: (row) => `${row.status} ${row.reason}`, cell: markCell },
    ],
    1,
    "changes-by",
  );
  const chosen = (): string | undefined => ORDER.find((kind) => kind === currentQuery().get("change"));
  const tiles = [...KINDS].map(([kind, name]) => {
    const toggle = (): void => {
      amendAddress({ change: chosen() === kind ? "" : kind });
      draw();
    };
    return button(
      { class: "tile" },
      toggle,
      name,
      html("strong", {}, whole(rows.filter((row) => row.change === kind).length)),
    );
  });
  function draw(): void {
    const kind = chosen();
    tiles.forEach((tile, place) => tile.setAttribute("aria-pressed", String(ORDER[place] === kind)));
    table.show(rows.filter(({ change }) => kind === undefined || change === kind));
  }
  draw();
  return [
    html("div", { class: "tiles kinds", role: "group", "aria-label": "Filter by change" }, ...tiles),
    card("Changes", scope, table.element),
  ];
}

export function changesView(query: Record<string, string>): HTMLElement {
  const request: Request = ["history/changes", query];
  return later(
    () => getSheet<Changes>(request),
    (sheet) => [...lagNotice(sheet), ...changesOf(request, sheet)],
  );
}
