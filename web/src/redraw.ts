// Puts a newer answer in the place of an older one, and leaves the reader where they were: what they had opened,
// lengthened, scrolled and focused stays so.
import { type Child, noteFocus } from "./dom";

/** Something that the reader can change. Its successor is the first that shares one of its names. */
interface Setting {
  names: string[];
  get: () => number;
  set: (value: number) => void;
}

interface Noted {
  values: Map<string, { value: number; inside: Noted }>;
  refocus: (within: HTMLElement) => void;
}

const settings = new WeakMap<Element, Setting>();

export function outlastRedraws(element: HTMLElement, setting: Setting): void {
  element.dataset.setting = "";
  settings.set(element, setting);
}

/** Not those inside another, whose names hold only there. */
function settingsIn(parent: Element): [HTMLElement, Setting][] {
  return [...parent.querySelectorAll<HTMLElement>("[data-setting]")]
    .filter((each) => each.parentElement!.closest("[data-setting]") === parent.closest("[data-setting]"))
    .map((each) => [each, settings.get(each)!]);
}

function note(parent: HTMLElement): Noted {
  const values: Noted["values"] = new Map();
  for (const [element, { names, get }] of settingsIn(parent)) {
    const noted = { value: get(), inside: note(element) };
    for (const name of names) values.set(name, noted);
  }
  return { values, refocus: noteFocus(parent) };
}

function restore(parent: HTMLElement, { values, refocus }: Noted): void {
  refocus(parent); // A part that had the focus knows better, and comes after.
  for (const [element, { names, set }] of settingsIn(parent)) {
    const noted = values.get(names.find((name) => values.has(name)) ?? "");
    if (!noted) continue;
    set(noted.value);
    restore(element, noted.inside);
  }
}

export function redraw(parent: HTMLElement, parts: Child[]): void {
  const noted = note(parent);
  const top = scrollY;
  parent.replaceChildren(...parts);
  restore(parent, noted);
  if (scrollY !== top) scrollTo(scrollX, top);
}
