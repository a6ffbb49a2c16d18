// DOM helpers. Everything is built from nodes and text and never from markup, because hosts choose their own
// names and could inject HTML.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children.flat(Infinity).filter(Boolean));
  return node;
}

/** Makes an element, as in h("p.bad", "text", child, [more]). Children that are false or empty are left out. */
export function h(tag, ...children) {
  const [name, ...classes] = tag.split(".");
  return fill(document.createElement(name), classes.length ? { class: classes.join(" ") } : {}, children);
}

export function svg(name, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", name), attributes, children);
}

export const byId = (id) => document.getElementById(id);

const drawn = new Map();

/** Replaces the contents of the element `id`, keeping its scroll position and focus. Does nothing if they are unchanged. */
export function show(id, ...children) {
  const fresh = h("div", children), section = byId(id);
  if (drawn.get(id) === fresh.innerHTML) return;
  drawn.set(id, fresh.innerHTML);
  const scroller = () => section.querySelector(".scroll") ?? section;
  const top = scroller().scrollTop;
  const stops = () => [...section.querySelectorAll("a, button, .scroll")], nameOf = (stop) => stop.getAttribute("href") ?? stop.tagName;
  const focused = document.activeElement, place = stops().indexOf(focused);
  const alike = () => stops().filter((stop) => nameOf(stop) === nameOf(focused)), among = place >= 0 && alike().indexOf(focused);
  section.replaceChildren(...fresh.childNodes);
  if (place >= 0) (alike()[among] ?? stops()[place] ?? stops().at(-1))?.focus({ preventScroll: true });
  scroller().scrollTop = top;
}

/** What the last answers said: the folder whose own service this is, if any, and each run's shortest name by its full one. */
export const service = { folder: "", labels: new Map() };

/** What a command must call a run. */
export const runWord = (run) => quote(service.folder || run.run);
/** The end of a command that takes no run. */
export const serviceFlag = () => service.folder && ` --service ${quote(service.folder)}`;

/** A shell command with a button that copies it. */
export function command(text) {
  const code = h("code", text), button = h("button", "Copy");
  button.onclick = async () => {
    getSelection().selectAllChildren(code);
    // A page without TLS has no navigator.clipboard.
    const copied = await navigator.clipboard?.writeText(text).then(() => true, () => false) || document.execCommand("copy");
    button.textContent = copied ? "Copied" : "Selected";
    setTimeout(() => (button.textContent = "Copy"), 2000);
  };
  return h("div.command.spread", code, button);
}

/** Quotes a word for the shell, if it needs that. */
export const quote = (word) => (/^[\w.:/][\w.:/-]*$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);
export const number = (n) => n.toLocaleString("en-US");
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
export const at = (point) => `step ${number(point.step)} of attempt ${point.attempt}`;
/** Lists the first `most` names, and says how many more there are. */
export const some = (names, most) => names.slice(0, most).join(", ") + (names.length > most ? ` and ${number(names.length - most)} more` : "");

/** How long ago `time` was, as "90 s", "5 min" or "3 h". */
export function age(time) {
  const seconds = Math.max(0, Math.round((Date.now() - new Date(time)) / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** The browser's local time, as 2027-01-04 21:05:33. */
export const date = (time) => new Date(time).toLocaleString("sv-SE");

/** A link to another view of this page, such as { host: "h2" }. */
export const link = (text, view) => Object.assign(h("a", text), { href: `#${new URLSearchParams(view)}` });
export function runLink(fullName) {
  const run = service.labels.get(fullName) ?? fullName;
  return link(run, { run });
}
export const hostLink = (host) => link(host, { host });
export const verdictLink = (id) => link(id, { verdict: id });
