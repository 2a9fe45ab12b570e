import { badge, count, duration, html, list, note, show, table } from "./dom.js";

const tones = {
  asking: "quiet",
  healthy: "good",
  running: "quiet",
  warned: "warning",
  troubled: "warning",
  "cut off": "bad",
  stopped: "bad",
  expelled: "bad",
};
const oldMs = 2000;

export function showSummary(tone, text) {
  document.getElementById("summary").className = tone;
  show("summary", text);
}

/** Returns the ledgers that others deal with, but that the explorer cannot ask. */
function unknownPeers(ledgers) {
  const peers = ledgers.flatMap(({ links = {} }) => Object.keys(links).filter((name) => links[name].state !== "expelled"));
  return [...new Set(peers)].filter((peer) => !ledgers.some(({ name }) => name === peer));
}

const sentence = (names, state) => (names.length > 0 ? [`${list(names)} ${names.length > 1 ? "are" : "is"} ${state}.`] : []);

function summarize(ledgers) {
  const unknown = sentence(unknownPeers(ledgers), "not shown, for lack of a genesis in the network folder");
  const [tone, text] = judge(ledgers, unknown.length > 0 ? "Every ledger that is shown" : "Every ledger");
  return [tone === "good" && unknown.length > 0 ? "warning" : tone, [text, ...unknown].join(" ")];
}

function judge(ledgers, every) {
  const named = (condition) => ledgers.filter((ledger) => ledger.condition === condition).map((ledger) => ledger.name);
  const grave = [
    ...sentence(named("cut off"), "cut off from the other ledgers"),
    ...sentence(named("stopped"), "stopped"),
    ...ledgers.flatMap(({ name, expelledBy }) => (expelledBy ? sentence([name], `expelled by ${list(expelledBy)}`) : [])),
  ];
  if (grave.length > 0) return ["bad", `${grave.join(" ")} Deals that need a missing ledger wait or are refused.`];
  if (named("asking").length > 0) return ["quiet", "Asking the validators…"];
  if (named("troubled").length > 0) return ["warning", `${every} is running, but ${sentence(named("troubled"), "troubled")}`];
  if (named("warned").length > 0) return ["warning", `${every} is running, but validators of ${list(named("warned"))} warn.`];
  if (named("running").length > 0) return ["quiet", `${every} is running.`];
  const warning = ledgers.filter((ledger) => ledger.warnings).map((ledger) => ledger.name);
  if (warning.length > 0) return ["warning", `${every} is healthy, but there are warnings about ${list(warning)}.`];
  const slowed = ledgers.filter((ledger) => ledger.slow).map((ledger) => ledger.name);
  if (slowed.length > 0) return ["warning", `${every} is healthy, but ${sentence(slowed, "being slowed")}`];
  return ["good", `${every} is healthy.`];
}

function portLine({ name, state, tries, held, endings, splits, booked }) {
  const open = Object.entries({ unanswered: tries, held, ending: endings, split: splits }).filter(([, orders]) => orders > 0);
  const counts = [["booked", booked], ...open].map(([stage, orders]) => ` · ${count(orders)} ${stage}`);
  return html("p", {}, `port ${name} is ${state}${counts.join("")}`);
}

/** The ledgers whose findings the reader has unfolded, and what was last shown. */
const unfolded = new Set();
let shown = [];

/** Shows the first few lines of what is wrong with a ledger, and the rest on request. */
function findings({ name, problems = [], lately = [], warnings = [], slow = [] }) {
  const foldsAt = 120;
  const parts = [
    ["problems", problems.join("; ")],
    ["problems", lately.length > 0 ? `a moment ago: ${lately.join("; ")}` : ""],
    ["warnings", warnings.join("; ")],
    ["slow", slow.join("; ")],
  ].filter(([, text]) => text);
  const toggle = () => {
    if (!unfolded.delete(name)) unfolded.add(name);
    show("ledgers", shown.map(card));
  };
  const open = unfolded.has(name);
  const line = ([kind, text]) =>
    open || text.length <= foldsAt
      ? html("p", { class: kind }, text)
      : html("p", { class: `${kind} folded` }, text.slice(0, foldsAt), html("span", { hidden: "" }, text.slice(foldsAt)));
  return [
    ...parts.map(line),
    parts.some(([, text]) => text.length > foldsAt) &&
      html("button", { "data-key": name, "aria-expanded": open, onclick: toggle }, open ? "Show less" : "Show all"),
  ];
}

function card(ledger) {
  const { name, condition, height, trees, inspected, turnedAway, seats = [], cut = [], ports = [] } = ledger;
  const dot = ({ name, up, ready, leader }) => {
    if (!up) return html("i", { class: "missing", title: `${name}, which does not answer` });
    if (!ready) return html("i", { class: "unready", title: `${name}, which is up but not ready` });
    return html("i", { class: leader ? "leader" : "", title: name + (leader ? ", the leader" : "") });
  };
  const [up, ready] = ["up", "ready"].map((state) => seats.filter((seat) => seat[state]).length);
  const tally = ready === 0 && up > 0 ? `${up} of ${seats.length} up` : `${ready} of ${seats.length} ready`;
  return html(
    "li",
    { class: tones[condition], "aria-label": name },
    html("h2", {}, name, badge(tones[condition], condition)),
    html("p", { class: "seats" }, seats.map(dot), seats.length > 0 && html("span", {}, tally)),
    html(
      "p",
      {},
      height > 0 ? `block ${count(height)}` : condition !== "asking" && "down",
      inspected && ` · ${count(trees)} open`,
    ),
    turnedAway &&
      html("p", { class: "note", title: turnedAway }, "It turns your key away, so its deals, links and holds are not shown."),
    ...ports.map(portLine),
    findings(ledger),
    cut.length > 0 && html("p", { class: "note" }, `It has been recovered: ${cut.join("; ")}.`),
  );
}

function linkCell(from, to) {
  const link = from.links?.[to.name];
  if (!link) return html("td", {});
  const [tone, text, meaning] = {
    up: ["good", link.roundTripMs || "up", `up, with ${count(link.backlogBytes)} bytes unacknowledged`],
    unused: ["quiet", "idle", "no deal has used it yet"],
    down: ["bad", "down", `no round trip, with ${count(link.backlogBytes)} bytes waiting`],
    cut: ["bad", "cut", "cut by the devnet, in this direction"],
    expelled: ["bad", "expelled", `${from.name} has expelled ${to.name}`],
  }[link.state];
  return html("td", { class: tone, title: `${from.name} to ${to.name}: ${meaning}` }, text);
}

function linkTable(ledgers) {
  const headings = ledgers.map(({ name }) => html("th", { scope: "col" }, name));
  const row = (from) =>
    html(
      "tr",
      {},
      html("th", { scope: "row" }, from.name),
      ledgers.map((to) => linkCell(from, to)),
    );
  return html("table", { class: "matrix" }, html("tr", {}, html("td", {}), headings), ledgers.map(row));
}

/** Gathers a list of every ledger's, noting whose each item is. */
const gather = (ledgers, field) =>
  ledgers.flatMap((ledger) => (ledger[field] ?? []).map((item) => ({ ...item, on: ledger.name })));
const oldestFirst = (holds) => holds.toSorted((a, b) => b.oldestMs - a.oldestMs);
const age = ["Oldest", ({ oldestMs }) => html("span", { class: oldestMs > oldMs ? "old" : "" }, duration(oldestMs)), "number"];

/** Says which ledgers have not told what they hold, or else perhaps that none holds anything. */
function caveat(ledgers, told, empty) {
  const silent = ledgers.filter((ledger) => !ledger[told]).map((ledger) => ledger.name);
  return silent.length > 0 ? note(`What is held on ${list(silent)} is not known.`) : empty && note("Nothing is held.");
}

function rootTable(ledgers) {
  const roots = oldestFirst(gather(ledgers, "roots"));
  const holds = (r) => count(r.locks + r.inserts + r.reservations);
  const kinds = (r) => ({ title: `${r.locks} locks, ${r.inserts} inserts, ${r.reservations} reservations` });
  const columns = [["Root", (r) => r.root], ["Held on", (r) => r.on], ["Holds", holds, "number"], age];
  return [caveat(ledgers, "inspected", roots.length === 0), roots.length > 0 && table(columns, roots, kinds)];
}

function describeHold({ mode, debits, credits }) {
  if (mode === "outside") return "hold in an outside system";
  if (mode !== "reservation") return mode === "insert" ? mode : `${mode} lock`;
  const amounts = [-BigInt(debits), BigInt(credits)].filter(Boolean);
  return `reserved ${amounts.map((amount) => amount.toLocaleString("en", { signDisplay: "always" })).join(" and ") || 0}`;
}

function keyTable(ledgers, auditor) {
  if (auditor === false) return note("Keys name other members' accounts, so only auditors are shown them.");
  const keys = oldestFirst(gather(ledgers, "keys"));
  const abridged = ledgers.filter((ledger) => ledger.abridged).map((ledger) => ledger.name);
  const more = ledgers.filter((ledger) => ledger.moreKeys > 0).map(({ name, moreKeys }) => `${count(moreKeys)} more on ${name}`);
  const columns = [
    ["Key", (k) => k.key, "code wraps"],
    ["Hold", describeHold],
    ["Root", (k) => k.root],
    ["Deals", (k) => count(k.trees), "number"],
    age,
  ];
  return [
    caveat(ledgers, "keysKnown", keys.length + abridged.length === 0),
    abridged.length > 0 && note(`Only holds over 2 s old are listed for ${list(abridged)}.`),
    more.length > 0 && note(`Not listed: ${list(more)}.`),
    keys.length > 0 && table(columns, keys),
  ];
}

function epochTable(ledgers) {
  const change = ({ number, joined, left, from, byCut }) => {
    const seats =
      joined && left
        ? `${list(joined)} replaced ${list(left)}`
        : joined
          ? `${list(joined)} joined`
          : left && `${list(left)} left`;
    const what = [byCut && "a cut", seats].filter(Boolean).join(", in which ") || "the same validators";
    return number > 0 ? `${what} at block ${count(from)}` : "the founders";
  };
  const epochs = gather(ledgers, "epochs").toSorted((a, b) => b.fromMs - a.fromMs || b.number - a.number);
  return table(
    [
      ["Ledger", (e) => e.on],
      ["Epoch", (e) => e.number, "number"],
      ["Validators", change, "wraps"],
    ],
    epochs,
  );
}

export function showLedgers({ ledgers, auditor }) {
  showSummary(...summarize(ledgers));
  shown = ledgers;
  show("ledgers", ledgers.map(card));
  show("links", linkTable(ledgers));
  show("roots", rootTable(ledgers));
  show("keys", keyTable(ledgers, auditor));
  show("epochs", epochTable(ledgers));
}
