// A run's timeline. Steps run left to right, with one row for each attempt, because a restart uses the same
// step numbers again.

import { at, date, h, number, svg } from "./dom.js";

const WIDTH = 1200, LEFT = 96, RIGHT = 40, TOP = 34, ROW_HEIGHT = 72, MAX_ROWS = 6, MAX_FLAGS = 200;
const LABEL_WIDTH = 130, DAY_MS = 86_400_000;

const MARKS = { clean: ["●", "good"], screened: ["◆", "link"], sampled: ["▲", "link"], pending: ["○", "quiet"], tainted: ["✖", "bad"], disputed: ["⊘", "bad"], doubtful: ["◇", "warn"], withdrawn: ["⊖", "bad"] };

/** About ten round step numbers between `from` and `to`, for the axis. */
function ticks(from, to) {
  const rough = Math.max(1, (to - from) / 10), power = 10 ** Math.floor(Math.log10(rough));
  const gap = power * [1, 2, 5, 10].find((factor) => factor * power >= rough), first = Math.ceil(from / gap);
  return Array.from({ length: Math.floor(to / gap) - first + 1 }, (_, i) => (first + i) * gap);
}

export function timeline(run, checkpoints, verdicts) {
  const errors = run.look_backs.flatMap((l) => l.differed ?? []).slice(0, MAX_FLAGS);
  const all = [run, ...errors, ...checkpoints, ...verdicts.slice(0, MAX_FLAGS), run.resume, run.first_bad].filter(Boolean);
  const attempts = [...new Set(all.map((p) => p.attempt))].sort((a, b) => a - b).slice(-MAX_ROWS);
  const shown = (point) => point && attempts.includes(point.attempt);
  const steps = all.filter(shown).map((p) => p.step), last = Math.max(...steps, 1);
  const first = Math.min(...steps) <= last / 2 ? 0 : Math.min(...steps) - 1;
  const x = (step) => LEFT + ((WIDTH - LEFT - RIGHT) * (Math.max(step, first) - first)) / (last - first);
  const y = (attempt) => TOP + ROW_HEIGHT * attempts.indexOf(attempt);
  const bottom = y(attempts.at(-1)) + 46;
  const text = (left, top, kind, content, title) => svg("text", { x: left, y: top, class: kind, "text-anchor": "middle" }, content, title && svg("title", {}, title));

  const rows = attempts.map((attempt) => {
    const from = checkpoints.find((c) => c.attempt === attempt)?.resumed_from;
    const own = all.filter((p) => p.attempt === attempt).map((p) => p.step);
    const start = x(from?.step ?? (attempt === 1 ? 0 : Math.min(...own)));
    return [
      svg("text", { x: 0, y: y(attempt) + 4, class: "quiet" }, `Attempt ${attempt}`),
      svg("path", { class: "lane", d: `M${start} ${y(attempt)}H${x(Math.max(...own))}` }),
      shown(from) && svg("path", { class: "restart", d: `M${start} ${y(from.attempt)}V${y(attempt)}` }, svg("title", {}, `Restarted from ${at(from)}`)),
    ];
  });
  const gone = (c) => (!c.available && !c.disputed && !c.withdrawn && !["pending", "tainted"].includes(c.grade) ? " gone" : "");
  const mark = (c) => MARKS[c.disputed ? "disputed" : c.withdrawn ? "withdrawn" : c.doubt ? "doubtful" : c.grade];
  // A proof has its original's place, and is drawn over it while it can be used.
  const isProof = (c) => c.grade === "clean" && c.available;
  const marks = checkpoints.filter(shown).sort((a, b) => isProof(a) - isProof(b)).map((c) => text(x(c.step), y(c.attempt) + 5.5, `mark ${mark(c)[1]}${gone(c)}`, mark(c)[0],
    `${c.grade}${c.rescue ? " rescue" : ""} checkpoint at ${at(c)}, ${date(c.time)}${(c.problem || c.doubt) && `: ${c.problem || c.doubt}`}`));
  // Checkpoints come newest first. Each shows when it was graded, as far as there is room.
  const timed = [], today = checkpoints.every((c) => Date.now() - new Date(c.time) < DAY_MS / 2);
  for (const c of checkpoints.filter(shown)) {
    if (!timed.some((other) => other.attempt === c.attempt && Math.abs(x(other.step) - x(c.step)) < LABEL_WIDTH)) timed.push(c);
  }
  const times = timed.map((c) => text(x(c.step), y(c.attempt) + 24, "quiet", today ? date(c.time).slice(11) : date(c.time).slice(5, 16)));
  const label = (point, below, kind, content) => text(Math.min(x(point.step), WIDTH - 60), y(point.attempt) + below, kind, content);
  const labelled = [];
  const flags = verdicts.slice(0, MAX_FLAGS).filter(shown).map((v) => {
    const free = !labelled.some((other) => other.attempt === v.attempt && Math.abs(x(other.step) - x(v.step)) < LABEL_WIDTH);
    if (free) labelled.push(v);
    return svg("a", { href: `#verdict=${v.id}` },
      text(x(v.step), y(v.attempt) - 9, "bad", "▼", `${v.chip} was wrong at ${at(v)}, ${date(v.time)}`), free && label(v, -22, "bad", v.chip));
  });
  const bad = run.first_bad, resume = run.resume;

  return [
    svg("svg", { viewBox: `0 0 ${WIDTH} ${bottom + 18}`, role: "img", "aria-label": `Checkpoints and restarts up to ${at(run)}` },
      ticks(first, last).map((step) => [svg("path", { class: "grid", d: `M${x(step)} 4V${bottom}` }), text(x(step), bottom + 14, "quiet", number(step))]),
      rows, marks, times, flags,
      errors.filter(shown).map((p) => text(x(p.step), y(p.attempt) - 9, "bad", "▽", `Replays found an error at ${at(p)}`)),
      shown(bad) && svg("text", { x: x(bad.step) - 1, y: y(bad.attempt) + 39, class: "bad" }, "▏first bad step"),
      shown(resume) && [
        svg("circle", { class: "ring", cx: x(resume.step), cy: y(resume.attempt), r: 10 }),
        svg("text", { x: x(resume.step) - 6, y: y(resume.attempt) + 39, class: "link", "text-anchor": "end" }, "resume here"),
      ]),
    h("p.legend", Object.entries(MARKS).map(([grade, [sign, tone]]) => h(`span.${tone}`, `${sign} ${grade}`)), h("span.bad", "▼ chip named"), h("span.bad", "▽ error found by replays"), h("span.quiet", "┆ restart"),
      h("span.quiet", "small: deleted or not usable")),
  ];
}
