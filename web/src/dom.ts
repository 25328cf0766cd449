// The only way that this page makes elements. A string becomes a text node, and is never parsed.

export type Child = Node | string;
type Attributes = Record<string, string | number | boolean>;

function filled<Made extends Element>(element: Made, attributes: Attributes, children: Child[]): Made {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

export function html<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  attributes: Attributes = {},
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  return filled(document.createElement(tag), attributes, children);
}

export function svg<Tag extends keyof SVGElementTagNameMap>(
  tag: Tag,
  attributes: Attributes = {},
  ...children: Child[]
): SVGElementTagNameMap[Tag] {
  return filled(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function button(attributes: Attributes, press: () => void, ...children: Child[]): HTMLButtonElement {
  const made = html("button", { type: "button", ...attributes }, ...children);
  made.addEventListener("click", press);
  return made;
}

export function card(title: string, ...children: Child[]): HTMLElement {
  return html("section", { class: "card", "aria-label": title }, html("h2", {}, title), ...children);
}

/** Leaves the same text alone, which a screen reader would otherwise announce again. */
export function setText(element: Element, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}

/** Where a link leads, in whichever epoch. */
const subjectOf = (link: Element): string => (link.getAttribute("href") ?? "").replace(/[?&](epoch|network)=\w+/g, "");

/** Rows share words such as "Changes", so a link goes by where it leads. */
function successorOfLink(link: Element, links: HTMLElement[]): HTMLElement | undefined {
  const hasSameText = (each: Element): boolean => each.textContent === link.textContent;
  const toSamePlace = links.filter((each) => each.getAttribute("href") === link.getAttribute("href"));
  return (
    toSamePlace.find(hasSameText) ??
    toSamePlace.at(0) ??
    links.find((each) => hasSameText(each) && subjectOf(each) === subjectOf(link)) ??
    (links.length === 1 && !link.closest("tr") ? links[0] : undefined)
  );
}

function successorOfControl(control: Element, alike: HTMLElement[]): HTMLElement | undefined {
  const wording = (element: Element): string => (element.textContent ?? "").replace(/[\d,]+|s\b/g, ""); // Less its counts.
  return (
    alike.find((each) => each.textContent === control.textContent) ??
    alike.find((each) => alike.length === 1 || wording(each) === wording(control))
  );
}

/** Notes which link or button has the focus. The result gives it back, to its namesake if it was made anew. */
export function noteFocus(within: HTMLElement): (successor?: HTMLElement) => void {
  const focused = document.activeElement;
  if (!(focused instanceof HTMLElement) || !within.contains(focused)) return () => undefined;
  return (successor = within) => {
    const alike = [...successor.querySelectorAll<HTMLElement>(focused.tagName)];
    const namesake = (focused.tagName === "A" ? successorOfLink : successorOfControl)(focused, alike);
    (focused.isConnected ? focused : (namesake ?? successor)).focus({ preventScroll: true });
  };
}

/** Drawings are made in pixels, so that their text and marks keep their size on a phone. */
export function whenSized(element: Element, draw: (width: number, height: number) => void): void {
  new ResizeObserver(() => {
    if (element.clientWidth > 0) draw(element.clientWidth, element.clientHeight);
  }).observe(element);
}
