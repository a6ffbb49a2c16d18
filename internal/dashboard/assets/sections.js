// The sections of a run's page. Each function turns answers of the API into one section. A colour always
// comes with a sign and a word, so that the page can be read without colour.

import { age, at, command, count, h, hostLink, link, number, runWord, some, verdictLink } from "./dom.js";
import { answer } from "./recovery.js";

const CASES_SHOWN = 50;

const WORK = {
  micro_batch: "micro-batch",
  gradient: "gradient",
  message: "message in the exchange",
  hop: "sum in the exchange",
  copy: "copy of the exchanged sum",
  update: "update",
  exchange: "exchange",
  shard: "shard of a checkpoint",
};

const COVERAGE = {
  clean: ["Every step, exactly", "verified bit for bit"],
  screened: ["Every step, screened", "errors within tolerance go unseen"],
  sampled: ["A sample", "errors outside it go unseen"],
  tainted: ["Tainted", "a bad step was applied"],
  pending: ["Pending", "evidence is still due"],
};

const ACTIVITY = { silent: "; nothing heard since", ended: "; the job has ended" };

const silent = (run) => run.activity?.state === "silent";

const doubtAhead = (run) => (run.doubtful?.left_behind ? null : run.doubtful);
const unanswered = (run) => run.unresolved.filter((c) => !c.repaired);

const warnings = (run) => [
  silent(run) && `Silent for ${age(run.activity.since)}: too few hosts are heard from to certify anything. Check the job and its agents.`,
  run.disputes > 0 && `${count(run.disputes, "certificate")} disputed, and no longer offered.`,
  run.training_on_named.length > 0 && `Training on named chips: attempt ${run.attempt} has trained on ${some(run.training_on_named.map((chip) => chip.name), 6)}.`,
  run.recoverable?.tone === "bad" && `Not recoverable: ${run.recoverable.text}.`,
  doubtAhead(run)?.newest.withdrawn && `${count(run.doubtful.withdrawn, "checkpoint")} withdrawn: ${run.doubtful.newest.doubt}.`,
  run.rival && `Two jobs may be training in this folder: ${at(run.rival)} is further on than the resume point, and was certified after it.`,
  run.lacks && `Nothing is offered: ${run.lacks}`,
  run.halted && `Certified no more: ${run.halted}`,
  run.not_deterministic && "The job is not deterministic: replays disagree with each other, so nobody can be named.",
  run.first_bad && `Training is tainted from ${at(run.first_bad)}. Stop it, and resume.`,
  unanswered(run).length > 0 && `${count(unanswered(run).length, "case")} unresolved; the newest: ${unanswered(run)[0].reason}`,
  run.dropped + run.set_aside > 0 && `${count(run.dropped + run.set_aside, "record")} of evidence did not fit in a spool, or had to be set aside.`,
].filter(Boolean);

export const troubled = (run) => run.unrepaired > 0 || run.lost.length > 0 || warnings(run).length > 0;

/** The headline: who is named, or what else is wrong with the run. */
export function verdict(run, verdicts) {
  const standing = verdicts.filter((v) => !v.repaired), first = standing[0], problems = warnings(run);
  const names = [...new Set(standing.map((v) => v.host))];
  let body;
  if (first) {
    body = [
      h("p.headline.bad", standing.length === 1 ? ["✖ Host ", hostLink(first.host), " computed wrong numbers"] : `✖ ${count(standing.length, "chip")} on ${count(names.length, "host")} are named`),
      standing.length > 1 && h("p", "Take out ", h("b", some(names, 6)), "."),
      h("p", standing.length > 1 ? "First, chip " : "Chip ", h("b", first.chip), ` got a wrong ${WORK[first.work?.kind] ?? "result"} at ${at(first)}. `,
        `Replays on ${some(first.witnesses.map((w) => w.host), 3)} agree with each other, against it.`,
        first.replay && " It was checking another chip, so this did not harm training."),
      command(`replayaudit verdicts ${runWord(run)}`),
    ];
  } else if (silent(run)) {
    body = [h("p.headline.bad", `✖ Silent since ${at(run.activity)}`), h("p", "If the job was killed on purpose, say so:"), command(`replayaudit end ${runWord(run)}`)];
  } else if (problems.length) {
    body = h("p.headline.warn", verdicts.length + run.training_on_named.length ? "⚠ This run needs attention" : "⚠ Nobody is named, but there is trouble");
  } else if (run.open.length) {
    body = [h("p.headline.warn", "○ An alarm is being looked into"), h("p", `Evidence is due in ${count(run.open.length, "case")}.`)];
  } else {
    body = [h("p.headline.good", verdicts.length ? "✔ Every named chip was repaired" : "✔ Nobody is named"), h("p", `No case is open or unresolved as of ${at(run)}.`)];
  }
  return [h("h2", "Verdict"), body, problems.map((text) => h("p.warn", `⚠ ${text}`))];
}

/** One of the ways on, as the service words them for `status` too. It may end in a command. */
function wayOn(line) {
  const [, text, words] = line.trim().match(/^(.*?)(?:(?<=:) (replayaudit .*))?$/s);
  return [h("p", text), words && command(words)];
}

/** The checkpoints in doubt, and what to do about them. */
export const doubtful = (d) => d && !d.left_behind && [
  h("p.warn", `⚠ ${count(d.checkpoints, d.newest.grade === "clean" ? "checkpoint" : "unproved checkpoint")} doubtful, `,
    `from ${at(d.oldest)} to ${at(d.newest)}, and not recommended. `,
    d.withdrawn > 0 && `${number(d.withdrawn)} withdrawn. `, `Of the newest: ${d.newest.doubt}.`),
  d.ways_on.split("\n    ").map(wayOn),
];

const unseen = (c) => c.unseen && h("p.warn", "⚠ The run's folder is missing on the service's node, or it cannot see it, so the files were not checked here.");

/** How much of its checks a job kept in its weakest steps, and what they cost. */
function budget({ share = 0, odds = 0, cannot_name: cannotName, cost }) {
  return `At its weakest it had checksums in ${Math.round(100 * share)}% of the steps. A chip that errs in a product once in 5,000 steps is `
    + `${cannotName ? "made a suspect" : "named"} within 20,000, with odds of ${Math.min(Math.floor(1000 * odds + 1e-9) / 10, 99.9).toFixed(1)}%.`
    + (cost ? ` The audit's measured cost is ${(100 * cost).toFixed(1)}%.` : "");
}

/** The newest checkpoint of a lesser grade than clean, and the commands that prove it or take it as it is. */
function unproved(run) {
  if (!run.unproved) return null;
  const { checkpoint: c, verify_command: verify } = run.unproved;
  return [
    h("p.warn", `⚠ Step ${number(c.step)} is only ${c.grade}: unproved, so not recommended.`),
    h("p", `Attempt ${c.attempt}. `, c.grade === "sampled" && `A corrupted micro-batch had a ${(100 * c.miss_chance).toPrecision(3)}% chance of going unseen. `,
      c.screening && `${(100 * c.screening.coverage * (c.screening.arithmetic ?? 0)).toFixed(1)}% of the matrix products were checked, to a relative error of ${+c.screening.tolerance.toPrecision(2)}. `,
      h("code", c.path)),
    unseen(c),
    c.screening?.budget && h("p", budget(c.screening.budget)),
    c.screening?.unseen.length > 0 && h("p", `Its checks do not see: ${c.screening.unseen.join("; ")}.`),
    verify ? [h("p", "A PyTorch job can prove it on other machines:"), command(verify)] : null,
    h("p", "To go on from it unproved:"),
    command(`replayaudit resume ${runWord(run)} --accept ${c.grade}`),
  ];
}

/** The recommended checkpoint, and newer ones that are unproved or cannot be used. */
export function resume(run) {
  const c = run.resume;
  const lost = run.lost.slice(0, 2).map((l) => h("p.warn", `⚠ The ${l.grade} checkpoint at ${at(l)} cannot be used: ${l.problem}`))
    .concat(run.disputed.slice(0, 1).map((d) => h("p.bad", `✖ The ${d.grade} checkpoint at ${at(d)} is disputed: ${d.problem}`)))
    .concat(run.stale ? [h("p.warn", "⚠ Stale: the node has no recent look at this run's storage, so do not rely on this.")] : []);
  if (!c) {
    return [h("h2", "Resume point"), run.doubtful || run.unproved || run.lacks ? h("p.headline.warn", "⚠ No checkpoint is recommended")
      : lost.length ? h("p.headline.bad", "✖ No checkpoint is usable") : h("p.headline.warn", "○ No checkpoint is certified"),
      run.lacks ? h("p.warn", `⚠ Nothing is offered: ${run.lacks}`) : null,
      lost, unproved(run) ?? command(`replayaudit checkpoints ${runWord(run)}`), doubtful(run.doubtful)];
  }
  return [
    h("h2", "Resume point"),
    c.unseen ? h("p.headline.warn", `⚠ Step ${number(c.step)} is ${c.grade}, if its files are still there`)
      : h("p.headline.good", `✔ Step ${number(c.step)} is ${c.grade}`),
    h("p", `Attempt ${c.attempt}. `, h("code", c.path)),
    unseen(c),
    command(`replayaudit resume ${runWord(run)}`),
    lost,
    unproved(run),
    doubtful(run.doubtful),
  ];
}

export function figures(run) {
  const figure = (name, value, note) => h("div", h("dt", name), h("dd", h("b", value), note));
  const c = run.resume;
  return [
    figure("Progress", `Step ${number(run.step)}`, `${count(run.chips, "chip")} on ${count(run.hosts, "host")}${ACTIVITY[run.activity?.state] ?? ""}`),
    c ? figure(`Newest ${c.grade} checkpoint`, `${age(c.time)} old`, `${count(Math.max(0, run.step - c.step), "step")} reported since`)
      : figure("Newest clean checkpoint", "None", run.unproved ? `step ${number(run.unproved.checkpoint.step)} is unproved` : "nothing to resume from"),
    figure("Coverage", ...COVERAGE[run.grade]),
    run.recoverable && answer("After a naming", run.recoverable),
  ];
}

/** One verdict: the chip's claim beside two replays that contradict it. */
export function evidence(v) {
  const claim = (tone, title, who, fingerprint) => h("div", h(`b.${tone}`, title), h("div", `${who.chip} on `, hostLink(who.host)), h("code", fingerprint));
  return h("article",
    h("h3", `${v.chip}: ${WORK[v.work?.kind] ?? "work"} at ${at(v)}`, v.repaired && h("span.good", " ✔ since repaired")),
    h("div.claims", claim("bad", "≠ Claim", v, v.claimed), v.witnesses.slice(0, 2).map((w) => claim("good", "= Replay", w, w.fingerprint))),
    h("p.quiet", v.checks === "failed" && "Its own checks failed too. ", v.witnesses.length > 2 && `${number(v.witnesses.length)} hosts agree. `,
      `Serial ${v.serial}; verdict `, verdictLink(v.id), "."));
}

/** The run's verdicts, and its unresolved and open cases. */
export function cases(run, verdicts) {
  const undecided = (title) => (c) => h("article",
    h("h3.warn", `${title}: ${WORK[c.work.kind] ?? "work"} at ${at(c.work)}`), h("p", c.reason),
    c.suspects.length > 0 && h("p.quiet", `Suspects: ${some(c.suspects.map((chip) => chip.name), 16)}`,
      c.likely_host && `. The likely cause is host ${c.likely_host}, which was found faulty and has since been repaired.`, c.lone_suspect && `. Host ${c.lone_suspect} ${c.repaired ? "has since been repaired" : "is not named, but is best left out"}.`));
  const total = verdicts.length + run.unresolved.length + run.open.length;
  const articles = [...verdicts.slice(0, CASES_SHOWN).map(evidence), ...run.unresolved.map(undecided("⚠ Unresolved")), ...run.open.map(undecided("○ Open"))];
  if (!total) return h("p.quiet", "No work has been disputed. A named chip's claim appears here, beside the two replays that contradict it.");
  return [articles, total > articles.length && h("p.quiet", `${count(total - articles.length, "more verdict")}: replayaudit verdicts ${runWord(run)}`)];
}

/** The table of hosts, from an answer to Hosts for the text `search`. */
export function hosts(answer, search) {
  const state = (host) => {
    if (host.unrepaired.length) return h("b.bad", `✖ Named: ${some(host.unrepaired, 4)}`);
    if (host.lone_suspect && !host.suspected.length) return h("span.warn", "⚠ Lone suspect");
    if (host.suspected.length && !host.repaired) return h("span.warn", `⚠ Suspected: ${some(host.suspected, 4)}`);
    if (host.dropped) return h("span.warn", `⚠ Spool was full for ${count(host.dropped, "record")}`);
    if (host.repaired) return [h("span.good", "✔ Repaired"), host.silent && h("span.quiet", ", and not reporting")];
    return host.silent ? h("span.warn", "○ Silent") : h("span.good", "✔ No complaint");
  };
  return [
    h("div.scroll", h("table",
      h("thead", h("tr", ["Host", "State", "Last report"].map((name) => h("th", name)))),
      h("tbody", answer.hosts.map((host) => h("tr", h("td", hostLink(host.name)), h("td", state(host)), h("td.quiet", host.attempt ? at(host) : "none heard")))))),
    h("p.quiet", `${number(answer.hosts.length)} of ${count(answer.matched, answer.unknown ? "known host" : "host")}${search && ` matching "${search}"`}, troubled ones first.`,
      answer.unknown > 0 && ` ${count(answer.unknown, "host")} not known: only those that have reported since the judging node took over are sure to be listed.`,
      answer.stale && " The judging node did not answer, so some may be missing."),
  ];
}

/** Says so if one of the listed runs has the name of the one that is shown. */
export function namesakes(run, listed) {
  const nameOf = (each) => each.full_name.split("@")[0];
  const others = listed.filter((each) => each.full_name !== run.full_name && nameOf(each) === nameOf(run));
  return others.length > 0 && h("p.card.warn", `⚠ Another run is called ${nameOf(run)} too. This page stays with ${run.full_name}. See also: `,
    others.slice(0, 4).map((each) => [link(each.full_name, { run: each.full_name }), " "]));
}

/** The health of the service's nodes. Without `status`, this node gave no answer. */
export function ledger(status, members) {
  if (!status) return [h("h2", "Ledger"), h("b.bad", "✖ Not known: this page cannot reach its node.")];
  const unhealthy = members.filter((member) => member.problem);
  const role = ({ name }) => name + (name === status.leader ? " (leads)" : "");
  return [
    h("h2", "Ledger"),
    status.stale ? h("b.bad", `✖ Not healthy as ${status.node} sees it: ${status.problem}. `) : h("b.good", "✔ A majority answers. "),
    h("span.quiet", `${count(status.members.length, "node")}: ${status.members.map(role).join(", ")}. ${status.ledger_mib.toFixed(2)} MiB. This page is served by ${status.node}.`),
    unhealthy.map((member) => h("p.warn", `⚠ ${member.name}: ${member.problem}.`)),
  ];
}
