// The claims on a map that zooms. Everything that it shows is also in the tables.
import { geoNaturalEarth1, geoPath } from "d3-geo";
import { pointer, select } from "d3-selection";
import { zoom, zoomIdentity, zoomTransform } from "d3-zoom";
import type { Place, Relay } from "./api";
import { GRADE_NAMES, GRADES } from "./basis";
import { type Cluster, clustersOf, gradesOf, grouped, type Site } from "./clusters";
import { button, html, svg, whenSized } from "./dom";
import { borders, type Detail, pointOf } from "./earth";
import { coordinates, whole } from "./format";
import { amendAddress, currentQuery } from "./links";
import { badge, mark } from "./marks";

const MOST_ZOOM = 60;
const MOST_FITTED_ZOOM = 12;
const DETAILED_FROM_ZOOM = 2.5;
const DOUBLE_CLICK_MS = 300;
const PAN_PX = 80;
const PANS: Partial<Record<string, [number, number]>> = {
  ArrowLeft: [1, 0],
  ArrowRight: [-1, 0],
  ArrowUp: [0, 1],
  ArrowDown: [0, -1],
};
const ZOOMS: Partial<Record<string, number>> = { "+": 2, "=": 2, "-": 0.5 };
/** Where a cluster's marks go, the commonest first. */
// prettier-ignore
const RIM_PLACES = [[0, 0], [1, 0.7], [-1, 0.7], [0, -1.2]];
const INHABITED = {
  type: "MultiPoint" as const,
  coordinates: [
    [-155, 15],
    [180, -5],
    [20, 78],
    [0, -56],
  ],
};

export class WorldMap {
  readonly element: HTMLElement;
  private readonly land = svg("path", { class: "land" });
  private readonly marks = svg("g");
  /** Above every cluster, so that a neighbour's mark cannot hide a crowded place's rejected relays. */
  private readonly rims = svg("g");
  private readonly pinned = svg("g", { class: "prospect" });
  private readonly canvas = svg(
    "svg",
    { tabindex: 0, role: "img", "aria-label": "Map of claims. Arrow keys move it, and plus and minus zoom." },
    this.land,
    this.marks,
    this.rims,
    this.pinned,
  );
  private readonly selection = select(this.canvas);
  private readonly projection = geoNaturalEarth1();
  private readonly zoomer = zoom<SVGSVGElement, unknown>().scaleExtent([1, MOST_ZOOM]);
  private relays: Relay[] = [];
  private sites: Site[] = [];
  private pinnedAt?: Place;
  private detail?: Detail;
  private width = 0;
  private height = 0;
  private view?: string; // The address's `map`, as it was last read or written: zoom, latitude and longitude.
  private isFollowing = false;
  private clickTimer = 0;

  constructor(
    private readonly choose: (cluster: Cluster) => void,
    private readonly point: (place: Place) => void,
  ) {
    this.element = html(
      "figure",
      { class: "map" },
      this.canvas,
      html(
        "div",
        { class: "zoom" },
        button({ class: "button", "aria-label": "Zoom in" }, () => this.zoomer.scaleBy(this.selection, 2), "+"),
        button({ class: "button", "aria-label": "Zoom out" }, () => this.zoomer.scaleBy(this.selection, 0.5), "−"),
      ),
      html(
        "figcaption",
        {},
        ...GRADES.map((grade) => badge(grade, GRADE_NAMES[grade])),
        "Marks are at the claimed places, and grow with the number of relays. Choose one to list them, or any other spot to preview a new relay there.",
      ),
    );
    this.zoomer
      .filter((event: Event) => this.isForMap(event))
      .on("zoom", () => this.draw())
      .on("end", () => this.noteView());
    this.selection.call(this.zoomer);
    this.canvas.addEventListener("keydown", (event) => this.press(event));
    this.canvas.addEventListener("click", (event) => this.click(event));
    whenSized(this.canvas, (width, height) => this.resize(width, height));
  }

  show(relays: Relay[]): void {
    this.relays = relays;
    this.sites = grouped(relays, ({ lat, lon }) => `${lat},${lon}`)
      .sort((a, b) => b.length - a.length)
      .map((group) => {
        const [x, y] = this.projection(pointOf(group[0])) ?? [0, 0];
        return { x, y, relays: group };
      });
    this.followAddress();
    this.draw();
  }

  /** Marks the place of a preview, or none. */
  pin(place?: Place): void {
    this.pinnedAt = place;
    this.draw();
  }

  /** Zooms out if none of the relays is in sight. */
  reveal(): void {
    if (this.marks.childElementCount === 0) this.frame([]);
  }

  /** Zooms to these relays, or to the world if there are none. */
  frame(relays: Relay[]): void {
    if (relays.length === 0) return this.zoomer.transform(this.selection, zoomIdentity);
    const [[left, top], [right, bottom]] = geoPath(this.projection).bounds({
      type: "MultiPoint",
      coordinates: relays.map(pointOf),
    });
    this.zoomer.scaleTo(
      this.selection,
      Math.min(0.7 * Math.min(this.width / (right - left), this.height / (bottom - top)), MOST_FITTED_ZOOM),
    );
    this.zoomer.translateTo(this.selection, (left + right) / 2, (top + bottom) / 2);
  }

  private noteView(): void {
    if (this.isFollowing) return;
    const view = zoomTransform(this.canvas);
    const [lon, lat] = this.projection.invert?.(view.invert([this.width / 2, this.height / 2])) ?? [0, 0];
    this.view = view.k === 1 ? "" : [view.k, lat, lon].map((value) => Number(value.toFixed(3))).join("_");
    amendAddress({ map: this.view });
  }

  private followAddress(): void {
    const view = currentQuery().get("map") ?? "";
    if (this.width === 0 || view === this.view) return;
    const [k, lat, lon] = (this.view = view).split("_").map(Number);
    this.isFollowing = true;
    this.zoomer.transform(this.selection, zoomIdentity);
    if (Number.isFinite(k + lat + lon)) {
      this.zoomer.scaleTo(this.selection, k);
      this.zoomer.translateTo(this.selection, ...(this.projection([lon, lat]) ?? [0, 0]));
    }
    this.isFollowing = false;
  }

  /** A plain wheel, and one finger on the whole world, scroll the page. */
  private isForMap(event: Event): boolean {
    if (event instanceof WheelEvent) return event.ctrlKey;
    if (event instanceof MouseEvent) return event.button === 0;
    return (event as TouchEvent).touches.length > 1 || zoomTransform(this.canvas).k > 1;
  }

  /** It waits for a second click, which zooms instead. */
  private click(event: MouseEvent): void {
    clearTimeout(this.clickTimer);
    if (event.detail > 1 || (event.target !== this.canvas && event.target !== this.land)) return;
    const spot = zoomTransform(this.canvas).invert(pointer(event, this.canvas));
    const [lon, lat] = this.projection.invert?.(spot) ?? [NaN, NaN];
    const [x, y] = this.projection([lon, lat]) ?? [NaN, NaN]; // Off the globe, `invert` wraps around to another spot.
    if (Math.abs(lat) <= 90 && Math.hypot(x - spot[0], y - spot[1]) < 1) {
      this.clickTimer = window.setTimeout(() => this.point({ lat, lon }), DOUBLE_CLICK_MS);
    }
  }

  private press(event: KeyboardEvent): void {
    const [pan, factor] = [PANS[event.key], ZOOMS[event.key]];
    if (event.ctrlKey || event.metaKey || event.altKey) return;
    const step = PAN_PX / zoomTransform(this.canvas).k;
    if (pan) this.zoomer.translateBy(this.selection, pan[0] * step, pan[1] * step);
    if (factor) this.zoomer.scaleBy(this.selection, factor);
    if (pan ?? factor) event.preventDefault();
  }

  private resize(width: number, height: number): void {
    if (width === this.width && height === this.height) return;
    [this.width, this.height, this.detail, this.view] = [width, height, undefined, undefined];
    this.projection.fitSize([width, height], INHABITED);
    const [west, east] = [-180, 180].map((lon) => this.projection([lon, 0])?.[0] ?? 0);
    const spare = Math.max(-west, east - width, 0);
    this.zoomer
      .extent([
        [0, 0],
        [width, height],
      ])
      .translateExtent([
        [-spare, -height / 8],
        [width + spare, height * 1.125],
      ]);
    this.show(this.relays);
  }

  private async drawLand(detail: Detail): Promise<void> {
    if (detail === this.detail) return;
    this.detail = detail;
    const countries = await borders(detail);
    if (detail !== this.detail) return;
    if (countries) this.land.setAttribute("d", geoPath(this.projection)(countries) ?? "");
    else this.detail = undefined;
  }

  private draw(): void {
    if (this.width === 0) return;
    const view = zoomTransform(this.canvas);
    void this.drawLand(view.k < DETAILED_FROM_ZOOM ? "110m" : "50m");
    this.land.setAttribute("transform", view.toString());
    this.canvas.classList.toggle("zoomed", view.k > 1);

    const size = Math.min(Math.max((this.width * view.k) / 1100, 0.6), 1.1);
    const visible = this.sites
      .map(({ x, y, relays }) => ({ x: view.applyX(x), y: view.applyY(y), relays }))
      .filter(({ x, y }) => x >= 0 && x <= this.width && y >= 0 && y <= this.height);
    const pin = this.pinnedAt && this.projection(pointOf(this.pinnedAt));
    this.pinned.replaceChildren(...(pin ? [mark("claim", ...view.apply(pin), 8)] : []));
    this.rims.replaceChildren();
    this.marks.replaceChildren(...clustersOf(visible, 25 * size).map((cluster) => this.drawCluster(cluster, size)));
  }

  /** The commonest grade is at the place itself, and the others are on its rim. */
  private drawCluster(cluster: Cluster, size: number): SVGElement {
    const counts = gradesOf(cluster.relays);
    const present = GRADES.filter((grade) => counts[grade] > 0).sort((a, b) => counts[b] - counts[a]);
    const radii = present.map((grade) => size * (1.2 + 1.7 * counts[grade] ** 0.28));
    const tip = present.map((grade) => `${whole(counts[grade])} ${GRADE_NAMES[grade]}`).join("; ");
    const target = (name: string): SVGElement => {
      const made = svg("g", { class: name }, svg("title", {}, `Near ${coordinates(cluster.centre)}: ${tip}`));
      made.addEventListener("click", () => this.choose(cluster));
      return made;
    };
    const group = target("cluster");
    group.append(svg("circle", { cx: cluster.x, cy: cluster.y, r: 12.5 * size, fill: "transparent" }));
    present.forEach((grade, index) => {
      const away = 0.75 * radii[0] + 0.45 * radii[index];
      const layer = index === 0 ? group : this.rims.appendChild(target("rim"));
      const [right, down] = RIM_PLACES[index];
      layer.append(mark(grade, cluster.x + right * away, cluster.y + down * away, radii[index]));
    });
    return group;
  }
}
