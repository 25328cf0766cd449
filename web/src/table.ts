// A table that sorts by any column, and makes elements only for the rows that it shows. Its order is kept in the page's
// address, as a column's title with a minus before it if the largest come first.
import { button, type Child, html, noteFocus } from "./dom";
import { whole } from "./format";
import { amendAddress, currentQuery } from "./links";
import { outlastRedraws } from "./redraw";

export interface Column<Row> {
  title: string;
  /** "number" aligns right, and sorts from the largest. "wide" is left out on a phone. */
  style?: string;
  key: (row: Row) => string | number;
  cell?: (row: Row) => Child;
}

const FIRST_ROWS = 12;
const MORE_ROWS = 100;

export class Table<Row> {
  readonly element: HTMLElement;
  private readonly body = html("tbody");
  private readonly headings: HTMLElement[];
  private readonly more = button({ class: "button more" }, () => this.showMore());
  private rows: Row[] = [];
  private limit = FIRST_ROWS;

  constructor(
    private readonly columns: Column<Row>[],
    private readonly firstSortedBy: number,
    private readonly field: string,
  ) {
    this.headings = columns.map(({ title, style = "" }, index) =>
      html(
        "th",
        { scope: "col", class: style },
        button({}, () => this.sortBy(index), title),
      ),
    );
    const table = html("table", {}, html("thead", {}, html("tr", {}, ...this.headings)), this.body);
    const frame = html("div", { class: "scroll" }, table);
    this.element = html("div", { tabindex: -1 }, frame, this.more);
    outlastRedraws(this.element, { names: [field], get: () => this.limit, set: (limit) => this.showRows(limit) });
    outlastRedraws(frame, { names: [field], get: () => frame.scrollLeft, set: (left) => (frame.scrollLeft = left) });
  }

  show(rows: Row[]): void {
    this.rows = [...rows];
    this.draw();
  }

  private isNumeric(column: number): boolean {
    return this.columns[column].style?.includes("number") ?? false;
  }

  private order(): { sortedBy: number; descending: boolean } {
    const asked = currentQuery().get(this.field) ?? "";
    const sortedBy = this.columns.findIndex(({ title }) => title === asked.replace(/^-/, ""));
    if (sortedBy >= 0) return { sortedBy, descending: asked.startsWith("-") };
    return { sortedBy: this.firstSortedBy, descending: this.isNumeric(this.firstSortedBy) };
  }

  private sortBy(column: number): void {
    const before = this.order();
    const descending = column === before.sortedBy ? !before.descending : this.isNumeric(column);
    amendAddress({ [this.field]: (descending ? "-" : "") + this.columns[column].title });
    this.draw();
  }

  private showRows(limit: number): void {
    this.limit = limit;
    this.draw();
  }

  private showMore(): void {
    const firstNew = this.limit;
    this.showRows(firstNew + MORE_ROWS);
    this.body.rows[firstNew].querySelector<HTMLElement>("a, button")?.focus();
  }

  private draw(): void {
    const { sortedBy, descending } = this.order();
    const { key } = this.columns[sortedBy];
    const sign = descending ? -1 : 1;
    this.rows.sort((a, b) => sign * (Number(key(a) > key(b)) - Number(key(a) < key(b))));
    for (const heading of this.headings) heading.removeAttribute("aria-sort");
    this.headings[sortedBy].setAttribute("aria-sort", descending ? "descending" : "ascending");

    const cells = (row: Row): Child[] =>
      this.columns.map((column) =>
        html("td", { class: column.style ?? "" }, column.cell?.(row) ?? String(column.key(row))),
      );
    const refocus = noteFocus(this.element);
    this.body.replaceChildren(...this.rows.slice(0, this.limit).map((row) => html("tr", {}, ...cells(row))));
    refocus();
    this.more.hidden = this.rows.length <= this.limit;
    this.more.textContent = `Show more (${whole(this.rows.length - this.limit)} left)`;
  }
}
