// What has happened to a run since its newest fault, in the order in which an operator asks. The service words the answers.

import { h } from "./dom.js";

const TONES = { good: ["good", "✔"], busy: ["link", "◐"], warn: ["warn", "⚠"], bad: ["bad", "✖"] };

/** One answer of the API, under its question. */
export function answer(question, { tone, headline, text, done, total }) {
  const [colour, sign] = TONES[tone], bar = total > 0 && Object.assign(h("progress"), { max: total, value: done });
  return h("div", h("dt", question), h("dd", h(`b.${colour}`, `${sign} ${headline}`), bar, text));
}

/** Nothing, for a run that has had no fault. */
export function recovery({ incident }) {
  return incident && [
    answer("What happened", incident.happened),
    answer("Was the bad step applied?", incident.applied),
    answer("What is going on now", incident.now),
    answer("How long it will take", incident.how_long),
  ];
}
