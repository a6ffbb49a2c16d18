// The page's main loop: polls the node that served the page, and draws the view that the URL's hash asks for.

import { age, byId, count, h, runLink, service, show } from "./dom.js";
import { fleet, machine, oneVerdict } from "./fleet.js";
import { recovery } from "./recovery.js";
import { cases, figures, hosts, ledger, namesakes, resume, troubled, verdict } from "./sections.js";
import { timeline } from "./timeline.js";

const POLL_MS = 1000;
const TIMEOUT_MS = 4000;
const CHECKPOINTS_SHOWN = 60;
// Listing checkpoints makes a node look at their files, and listing 16,384 hosts takes the judging
// node tens of milliseconds. So they are fetched only this often, or when something has happened.
const DETAILS_FRESH_MS = 5000;
const MAX_VERDICT_PAGES = 20;
const UNCONFIRMED = "the node could not confirm its answers";

/** Calls a method of the API. A refusal is thrown as an Error with the API's `code`. */
async function call(method, request) {
  const token = localStorage.getItem("token");
  const response = await fetch(`replayaudit.api.Audit/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (!response.headers.get("Content-Type")?.includes("json")) throw new Error((await response.text()).trim().slice(0, 200) || response.statusText);
  service.folder = decodeURIComponent(response.headers.get("Replayaudit-Folder") ?? "");
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.message), { code: answer.code });
  return answer;
}

async function allVerdicts(run) {
  const all = { verdicts: [] };
  for (let page = 0; page < MAX_VERDICT_PAGES && all.next_page_token !== ""; page++) {
    const answer = await call("Verdicts", { run, page_token: all.next_page_token });
    Object.assign(all, answer, { verdicts: all.verdicts.concat(answer.verdicts) });
  }
  return all;
}

let details = {};

async function fetchHosts(run) {
  const search = byId("search").value.trim();
  return { search, answer: await call("Hosts", { run, search }) };
}

/** Returns a run's verdicts, checkpoints and hosts, from the last fetch if the run's status is unchanged. */
async function fetchDetails(run) {
  const key = JSON.stringify([run.full_name, run.attempt, run.named, run.unrepaired, run.resume, run.unproved, run.lost, run.first_bad, run.unresolved.length, run.disputes, run.doubtful, run.lacks, run.stale, run.activity]);
  if (key === details.key && !details.stale && Date.now() - details.time < DETAILS_FRESH_MS) return details;
  const [named, graded, table] = await Promise.all([
    allVerdicts(run.full_name), call("Checkpoints", { run: run.full_name, page_size: CHECKPOINTS_SHOWN }), fetchHosts(run.full_name),
  ]);
  const stale = named.stale || graded.stale;
  return (details = { key, time: Date.now(), run: run.full_name, verdicts: named.verdicts, checkpoints: graded.checkpoints, table, stale });
}

const hashParam = (name) => new URLSearchParams(location.hash.slice(1)).get(name);
const chosenRun = () => hashParam("run");
const spansRuns = () => ["view", "host", "verdict"].some(hashParam);

/** Shows one of the page's main parts, and hides the others. */
function reveal(part) {
  for (const id of ["sign-in", "empty", "fleet", "details"]) byId(id).hidden = id !== part;
  byId("ledger").hidden = part === "sign-in";
}

/** Draws the view of all machines, one machine or one verdict. Returns whether the answer was stale. */
async function drawFleet() {
  const [hash, host, id] = [location.hash, hashParam("host"), hashParam("verdict")];
  let answer = {}, content;
  try {
    answer = await (id ? call("Verdict", { id }) : call("Machines", { host: host ?? "" }));
    const record = !id && host && !answer.machines.length && await call("Machine", { machine: host });
    content = id ? oneVerdict(answer) : host ? machine(host, answer, record) : fleet(answer);
  } catch (error) {
    if (error.code !== "not_found") throw error;
    content = h("p", `No verdict has the id ${id}.`);
  }
  if (hash === location.hash) {
    show("fleet", content);
    reveal("fleet");
    document.title = `${host ?? id ?? "Machines"} · replayaudit`;
  }
  return answer.stale;
}

const isChosen = (run) => [run.run, run.full_name].includes(chosenRun());

/** The chosen run's status. One whose name has passed to another run is not listed, so it is asked for. */
async function findChosen(runs) {
  if (!chosenRun() || runs.some(isChosen)) return { run: runs.find(isChosen) };
  try {
    const { runs: [run], stale } = await call("Status", { run: chosenRun() });
    return { run, stale, refusal: "The node cannot answer yet." };
  } catch (error) {
    if (!["not_found", "invalid_argument", "failed_precondition"].includes(error.code)) throw error;
    return { refusal: error.code === "failed_precondition" && `Several runs are called ${chosenRun()}. Choose one above.` };
  }
}

function drawRuns(runs) {
  service.labels = new Map(runs.map((run) => [run.full_name, run.run]));
  if (!chosenRun() && !spansRuns() && runs.length) history.replaceState(null, "", `#run=${(runs.find(troubled) ?? runs[0]).run}`);
  show("run", runs.map((run) => new Option((troubled(run) ? "⚠ " : "") + run.run, run.run)));
  const chosen = runs.find(isChosen)?.run ?? "";
  if (byId("run").value !== chosen) byId("run").value = chosen;
  const others = runs.filter((run) => !isChosen(run) && troubled(run));
  show("others", others.length > 0 && h("span.warn", `⚠ ${count(others.length, chosen ? "other run" : "run")} in trouble: `,
    others.slice(0, 4).map((run) => runLink(run.full_name))));
}

/** Draws the hosts of the last details, and asks again if the search has changed since. */
async function drawHosts() {
  const mine = details;
  show("hosts", hosts(mine.table.answer, mine.table.search));
  if (mine.table.search === byId("search").value.trim()) return;
  mine.table = await fetchHosts(mine.run);
  if (mine === details && mine.run === chosenRun()) await drawHosts();
}

let nodes = { members: [] };

/**
 * Refreshes the nodes' health in the background, because asking a node that is down takes a second. What they said
 * is dropped when the ledger's state changes, and a complaint is checked again at every poll.
 */
function askNodes({ stale, leader }) {
  if (stale !== nodes.stale || leader !== nodes.leader) nodes = { stale, leader, members: [] };
  const mine = nodes;
  if (mine.asking || (Date.now() - mine.time < DETAILS_FRESH_MS && !mine.members.some((member) => member.problem))) return;
  Object.assign(mine, { asking: true, time: Date.now() });
  call("Status", { ask_nodes: true }).catch(() => ({ members: [] })).then(({ members }) => Object.assign(mine, { members, asking: false }));
}

let aimedAt;

/** Scrolls a run's timeline, once, to its resume point, or else to its newest steps. */
function aimTimeline(run) {
  if (aimedAt === run) return;
  aimedAt = run;
  const box = byId("timeline"), ring = box.querySelector(".ring")?.getBoundingClientRect();
  box.scrollLeft += ring ? ring.x - box.getBoundingClientRect().x - box.clientWidth / 2 : box.scrollWidth;
}

/** Draws the whole page. Returns why it may be out of date, if it may. */
async function draw() {
  const status = await call("Status", {});
  askNodes(status);
  show("ledger", ledger(status, nodes.members));
  if (status.stale && !status.runs.length) return status.problem;
  const asked = location.hash, found = await findChosen(status.runs);
  if (asked !== location.hash) return status.problem;
  drawRuns([...new Set([...status.runs, found.run].filter(Boolean))]);
  if (spansRuns()) return (await drawFleet()) ? status.problem || UNCONFIRMED : status.problem;
  const run = found.run ?? status.runs.find(isChosen);
  if (run) {
    history.replaceState(null, "", `#run=${run.full_name}`); // Its short name may pass to another run.
    const hash = location.hash;
    const { verdicts, checkpoints, stale } = await fetchDetails(run);
    if (hash !== location.hash) return status.problem;
    show("namesakes", namesakes(run, status.runs));
    drawHosts().catch(() => {}); // The next poll tries again.
    show("recovery", recovery(run));
    show("verdict", verdict(run, verdicts));
    show("resume", resume(run));
    show("figures", figures(run));
    show("timeline", timeline(run, checkpoints, verdicts));
    show("cases", cases(run, verdicts));
    document.title = `${troubled(run) ? "⚠ " : ""}${run.run} · replayaudit`;
    if (run.stale) status.problem ||= "the node has no recent look at this run's storage, so its checkpoints may be gone";
    if (stale || found.stale) status.problem ||= UNCONFIRMED;
  }
  show("empty", found.refusal || (status.runs.length ? `No run is called ${chosenRun()}. Choose one above.` : "No run has sent evidence yet."));
  reveal(run ? "details" : "empty");
  if (run) aimTimeline(run.full_name);
  return status.problem;
}

let confirmedAt, timer, polling = false;

async function poll() {
  if (polling) return;
  polling = true;
  clearTimeout(timer);
  let refused = false;
  const hash = location.hash;
  const problem = await draw().catch((error) => {
    refused = ["unauthenticated", "permission_denied"].includes(error.code);
    nodes = { members: [] };
    show("ledger", ledger());
    if (!refused) return `this node does not answer (${error.message}); try another`;
    show("refusal", localStorage.getItem("token") && h("span.bad", `✖ Refused: ${error.message}.`));
    reveal("sign-in");
  });
  if (!problem) confirmedAt = Date.now();
  byId("stale").hidden = !problem;
  show("stale", problem && `⚠ Stale: ${problem}.`);
  show("live", refused ? "Not signed in" : problem ? h("span.warn", "⚠ Stale", confirmedAt && ` for ${age(confirmedAt)}`) : h("span.good", "● Live"));
  polling = false;
  timer = setTimeout(poll, hash === location.hash ? POLL_MS : 0);
}

let typing;
byId("search").oninput = () => {
  clearTimeout(typing);
  typing = setTimeout(() => details.run === chosenRun() && drawHosts().catch(poll), 120);
};
byId("run").onchange = (event) => (location.hash = `run=${event.target.value}`);
byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  localStorage.setItem("token", byId("token").value.replace(/[^\w.-]/g, ""));
  event.target.reset();
  poll();
};
onhashchange = () => { // What is drawn belongs to the view that was left.
  show("empty", "The node has given no answer for this view yet.");
  aimedAt = undefined;
  if (byId("sign-in").hidden) reveal("empty");
  document.title = "replayaudit";
  poll();
};
document.onvisibilitychange = poll;
poll();
