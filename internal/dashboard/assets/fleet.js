// The pages that span all runs: every named or suspect machine, one machine, and one verdict.

import { at, command, count, date, h, hostLink, link, number, quote, runLink, serviceFlag, verdictLink } from "./dom.js";
import { doubtful, evidence } from "./sections.js";

const STATES = { named: ["✖ Named", "bad"], suspect: ["⚠ Suspect", "warn"], repaired: ["✔ Repaired", "good"] };
const EVENTS_IN_LIST = 3;

const state = (machine) => h(`b.${STATES[machine.state][1]}`, machine.lone_suspect && machine.state === "suspect" ? "⚠ Lone suspect" : STATES[machine.state][0]);

/** A machine's verdicts, repairs and suspicions, newest first. */
function history(machine) {
  return [
    ...machine.verdicts.map((v) => [v.time, h("span.bad", "Named: "), `${v.chip} in `, runLink(v.run_full_name), ` at ${at(v)}; verdict `, verdictLink(v.id)]),
    ...machine.repairs.map((r) => [r.time, h("span.good", "Repaired"), r.operator && ` by ${r.operator}`, `: ${r.note}`]),
    ...machine.suspicions.map((s) => [s.time, h("span.warn", s.lone ? "Lone suspect" : s.hosts === 1 ? "Suspect" : `One of ${number(s.hosts)} suspects`), " in ", runLink(s.run_full_name), ` at ${at(s.work)}: ${s.reason}`]),
  ].sort(([a], [b]) => new Date(b) - new Date(a)).map(([time, ...what]) => h("div.event", h("span.quiet", date(time)), h("span", what)));
}

export function fleet({ machines, matched }) {
  if (!matched) return [h("h2", "Machines"), h("p.headline.good", "✔ No machine is named or suspect in any run")];
  const tally = Object.keys(STATES).map((name) => `${number(machines.filter((m) => m.state === name).length)} ${name}`);
  const row = (machine) => {
    const events = history(machine), more = events.length - EVENTS_IN_LIST;
    return h("tr", h("td", hostLink(machine.host)), h("td", state(machine)),
      h("td", events.slice(0, EVENTS_IN_LIST), more > 0 && link(count(more, "earlier event"), { host: machine.host })));
  };
  return [
    h("h2", "Machines"), h("p.headline", tally.join(", ")),
    h("p.quiet", "Over all runs. A suspect is in an unresolved case, or differs from a verifier: there is no verdict against it, and it may well be healthy. Leave a lone suspect out until it is tested."),
    h("table", h("thead", h("tr", ["Host", "State", "History"].map((name) => h("th", name)))), h("tbody", machines.map(row))),
    matched > machines.length && h("p.quiet", `${number(machines.length)} of ${count(matched, "machine")} are shown.`),
  ];
}

/** A host's history. `record` is what `check` goes by, for a name that may be a chip's or spelt otherwise. */
export function machine(name, { machines: [found] }, record) {
  if (!found) {
    const hosts = [...new Set(record.verdicts.map((v) => v.host))];
    return [h("h2", "Machine"), h("p.headline", name),
      record.named ? h("p.bad", "✖ It is named.") : record.lone_suspect ? h("p.warn", "⚠ It is a lone suspect.")
        : record.undecided ? h("p.warn", `⚠ Cannot tell: ${record.reason}.`)
          : h("p", hosts.length ? "It was named, and has since been repaired." : "It has never been named or suspect."),
      hosts.map((host) => h("p", "See its host, ", hostLink(host), "."))];
  }
  return [
    h("h2", "Machine"), h("p.headline", `${found.host} `, state(found)), h("p.quiet", `Since ${date(found.since)}.`), history(found),
    (found.state === "named" || found.lone_suspect) && command(`replayaudit repair ${quote(found.host)} --note 'what was done'${serviceFlag()}`),
  ];
}

export function oneVerdict({ verdict: v, doubtful: checkpoints }) {
  return [
    h("h2", "Verdict"), h(`p.headline.${v.repaired ? "quiet" : "bad"}`, "✖ Host ", hostLink(v.host), " computed wrong numbers"),
    h("p", `${date(v.time)}, in `, runLink(v.run_full_name), "."), evidence(v), doubtful(checkpoints),
    h("p", "To send the evidence to the chip's vendor:"), command(`replayaudit export ${quote(v.id)}${serviceFlag()}`),
  ];
}
