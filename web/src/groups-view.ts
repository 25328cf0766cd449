// Which relays the rule took as one group, and who disputes them.
import { card, type Child, html } from "./dom";
import { counted, countryName, whole } from "./format";
import { getSheet, type GroupRow, type Request, type Sheet } from "./history-api";
import { claimText, folded, lagNotice, markCell, withFiles } from "./history-parts";
import { later } from "./later";
import { relayLink } from "./links";
import { Table } from "./table";

type Groups = Sheet<GroupRow> & { epoch: number; complete: boolean; pages: number };

const OUTCOMES = { refused: "Refused", stands: "It stands", anchor: "Too large to be colluders" };
const CHARGES = new Map([
  ["record", "Some of it has moved, or was not verified last time."],
  ["too-fast", "Some of it answers faster than its claims allow."],
  ["odd", "Some of it is new, and slow or in a crowd."],
]);

function groupCard(rows: GroupRow[], sheet: Groups, isOpen: boolean): HTMLElement {
  const [{ group, size, outcome, charges }] = rows;
  const members = rows.filter(({ role }) => role === "member");
  const countries = new Set(members.map((row) => countryName(row.claimed_country!)));
  const where = countries.size > 2 ? `${countries.size} countries` : [...countries].join(" and ");
  const against = new Set(rows.filter(({ role }) => role !== "member").map(({ id }) => id)).size;
  return folded(
    members.map(({ id }) => id), // Its number holds only within the epoch.
    [
      `Group ${group}: ${counted(members.length, "relay")} in ${where}${members.length < size ? `, of ${whole(size)}` : ""}`,
    ],
    [
      `${OUTCOMES[outcome]}.`,
      ...(charges?.split(" ") ?? []).flatMap((charge) => CHARGES.get(charge) ?? []),
      against === 0 ? "No neighbour disputes it." : `Disputed by ${counted(against, "relay")}.`,
    ].join(" "),
    isOpen,
    () => {
      const table = new Table<GroupRow>(
        [
          { title: "Relay", key: ({ id }) => id, cell: (row) => relayLink(row, sheet) },
          { title: "Role", key: ({ role }) => Number(role === "member"), cell: ({ role }) => role },
          { title: "Claim", style: "wide", key: claimText },
          { title: "Finding", key: (row) => `${row.status} ${row.reason} ${row.basis}`, cell: markCell },
        ],
        1,
        "members-by",
      );
      table.show(rows);
      return [table.element];
    },
  );
}

async function allPages([path, query]: Request): Promise<Groups> {
  const sheet = await getSheet<Groups>([path, { ...query, page: "1" }]);
  for (let page = 2; page <= sheet.pages; page++) {
    const { rows } = await getSheet<Groups>([`epochs/${sheet.epoch}/groups`, { ...query, page: String(page) }]);
    sheet.rows = sheet.rows.concat(rows);
  }
  return sheet;
}

function groupsOf(request: Request, sheet: Groups): Child[] {
  if (!sheet.complete) {
    return [
      card(`Epoch ${sheet.epoch} has no verdict`, html("p", {}, "It had too few measurements to judge any relay.")),
    ];
  }
  const byNumber = new Map<number, GroupRow[]>(sheet.rows.map(({ group }) => [group, []]));
  for (const row of sheet.rows) byNumber.get(row.group)!.push(row);
  const trouble = (rows: GroupRow[]): number =>
    rows[0].outcome === "refused" ? 2 : Number(rows.some(({ role }) => role !== "member"));
  const groups = [...byNumber.values()].sort((a, b) => trouble(b) - trouble(a));
  return [
    card(
      groups.length === 0 ? "No group" : counted(groups.length, "group"),
      withFiles(
        request,
        `In epoch ${sheet.epoch}, with the refused and disputed first. A relay that is in no group is judged alone.`,
      ),
    ),
    ...groups.map((rows, place) => groupCard(rows, sheet, place === 0)),
  ];
}

export function groupsView({ epoch, ...query }: Record<string, string>): HTMLElement {
  const request: Request = [`epochs/${encodeURIComponent(epoch || "held")}/groups`, query];
  return later(
    () => allPages(request),
    (sheet) => [...lagNotice(sheet), ...groupsOf(request, sheet)],
    { isFinal: /^\d+$/.test(epoch) },
  );
}
