// What has happened to a run since its newest fault, in the order in which an operator asks.

import { at, count, duration, h, number } from "./dom.js";

// As in internal/lookback: a look back that lives makes a record every minute.
const SILENT_AFTER_MS = 180_000;

const compare = (a, b) => a.attempt - b.attempt || a.step - b.step;
const isAlive = (look) => look.running && Date.now() - new Date(look.time) < SILENT_AFTER_MS;
export const isLookingBack = (run) => (run.look_backs ?? []).some(isAlive);

/** The run's checkpoints in doubt, unless it has a newer one that is in none. */
export function doubtAhead(run) {
  const offered = run.unproved?.checkpoint ?? run.resume;
  return run.doubtful && (!offered || compare(run.doubtful.newest, offered) > 0) ? run.doubtful : null;
}

/** The newest verdict or lone suspect, as { attempt, step, text }. */
function newestFault(run, verdicts) {
  const named = verdicts.map((v) => ({ ...v, text: `Chip ${v.chip} got a wrong result at ${at(v)}, and is named.` }));
  const suspected = run.unresolved.filter((c) => c.lone_suspect)
    .map((c) => ({ ...c.work, text: `An error at ${at(c.work)} points to host ${c.lone_suspect} alone, without proof.` }));
  return [...named, ...suspected].sort(compare).at(-1);
}

function applied(run, fault, checkpoints, errors) {
  if (run.first_bad) return ["bad", "Yes", `The job trains on from ${at(run.first_bad)}, which is wrong.`];
  if (errors.length) return ["warn", "An earlier one was", `No check saw the error at ${at(errors[0])}. All that it led to is withdrawn.`];
  if (!fault) return ["warn", "None is known", "No check has failed in this run."];
  if (fault.replay) return ["good", "No", "The chip was only checking another's work."];
  const saved = checkpoints.some((c) => c.grade === "tainted" && c.attempt === fault.attempt && c.step >= fault.step);
  return saved ? ["warn", "Yes, and undone", "The job has since gone back to before it."] : ["good", "No", "The wrong result is not in the job's weights."];
}

/** What is going on now, and how long that will take. */
function present(run) {
  const doubt = doubtAhead(run), looks = run.look_backs ?? [], look = looks.findLast(isAlive) ?? looks.at(-1);
  const state = run.activity?.state, trains = state !== "ended" && state !== "silent";
  const job = trains ? `The job is training, at step ${number(run.step)}.` : state === "silent" ? "The job is silent, and may still be running." : "The job is not running.";
  const done = look && `${number(look.steps_done)} of ${count(look.steps, "step")}`;
  const waits = ["warn", "Until someone acts", "The resume point has the commands. A supervisor acts by itself."];
  if (look && isAlive(look)) {
    const bar = h("progress");
    Object.assign(bar, { max: look.steps, value: look.steps_done });
    return [["link", "Looking back", [`Other hosts replay the earlier steps of ${look.chip.name}. ${job}`]],
      ["link", look.seconds_left ? `About ${duration(look.seconds_left)}` : "Too early to say", [bar, `${done} replayed.`]]];
  }
  if (run.first_bad) return [["bad", "The job must go back", job], waits];
  if (!doubt) {
    const cleared = look?.steps_done > look?.differed.length && `The gradients of ${look.chip.name} matched on other hosts in ${count(look.steps_done - look.differed.length, "step")}. `;
    return [["good", "No doubt is left", [cleared, job]], ["good", "Done", "There is nothing to wait for."]];
  }
  if (look && look.steps_done < look.steps) {
    return [["warn", "The doubt stays", `The look back settled ${done}: ${look.problem || "it has gone silent"}. ${job}`], waits];
  }
  if (doubt.erred_at) {
    const back = trains && run.attempt > doubt.newest.attempt;
    return [["warn", back ? "Doing steps again" : "The job must go back", `It goes on from before step ${number(doubt.erred_at.step)}. ${job}`],
      back ? ["link", "Until its next checkpoint", "That will be in no doubt."] : waits];
  }
  const log = run.log && !run.log.on ? `The log is off, so nobody can look back: ${run.log.reason}. ` : "";
  return [["warn", "Earlier steps are in doubt", `The chip may have erred before, unseen. ${log}${job}`], waits];
}

/** Nothing, for a run that has had no fault. */
export function recovery(run, verdicts, checkpoints) {
  const fault = newestFault(run, verdicts), elsewhere = doubtAhead(run)?.to_replay?.[0] ?? run.look_backs?.at(-1)?.chip;
  if (!fault && !elsewhere) return null;
  const errors = (run.look_backs ?? []).flatMap((look) => look.differed).concat(run.doubtful?.erred_at ?? []).sort(compare);
  const [now, howLong] = present(run);
  const answer = (question, tone, headline, text) => h("div", h("dt", question), h("dd", h(`b.${tone}`, headline), text));
  return [
    answer("What happened", "bad", fault ? `A fault at step ${number(fault.step)}` : "A fault in another run", fault?.text ?? `${elsewhere.name} has worked on this run too.`),
    answer("Was the bad step applied?", ...applied(run, fault, checkpoints, errors)),
    answer("What is going on now", ...now),
    answer("How long it will take", ...howLong),
  ];
}
