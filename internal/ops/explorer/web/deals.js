import { badge, count, duration, html, list, note, show, table } from "./dom.js";

const tones = { rejected: "bad", split: "bad", refused: "warning", rehearsed: "accent" };
const ledgerColours = 8;

/** Until its root has been asked, nothing is said of whether a commit has been applied. The list has room only for brief words. */
function standing(deal, brief) {
  if (deal.status !== "committed") return badge(tones[deal.status] ?? "quiet", deal.status.replace("_", " "));
  if (deal.applied && deal.booked) return badge("good", brief ? "booked" : "committed, applied and booked");
  const unbooked = deal.orders || deal.unbooked;
  if (deal.applied && unbooked && brief) return badge("quiet", "committed");
  if (deal.applied && unbooked) return badge(deal.lookedUp ? "warning" : "quiet", "committed, not known to be booked");
  if (deal.applied) return badge("good", brief ? "committed" : "committed, and applied");
  return deal.lookedUp ? badge("warning", brief ? "not yet applied" : "committed, not yet applied") : badge("quiet", "committed");
}

const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");

const keyOf = (deal) => [deal.method, deal.signers[0], deal.id, deal.attempt, deal.status, deal.atMs].join(" ");
export const isSame = (a, b) => keyOf(a) === keyOf(b);

/** The list of failures shows a split by the root's notice of it, which says nothing of how the deal ran. */
const isNotice = (deal) => deal.status === "split" && deal.attempt === 0;

export function showDeals(deals, partial, chosen, choose) {
  const columns = [
    ["Time", (deal) => clock(deal.atMs)],
    ["Id", (deal) => html("button", { title: deal.id, "data-key": keyOf(deal) }, deal.id), "code"],
    ["Call", (deal) => html("span", { title: deal.method }, deal.method), "code spare shrinks"],
    ["By", (deal) => html("span", { title: deal.signers[0] }, deal.signers[0]), "spare shrinks"],
    ["Outcome", (deal) => standing(deal, true), "outcome"],
    ["Took", (deal) => (isNotice(deal) ? "" : duration(deal.tookMs)), "number spare"],
  ];
  const row = (deal) => ({ "aria-current": chosen.some((other) => isSame(other, deal)), onclick: () => choose(deal) });
  show(
    "deals",
    partial && note("Not every block has been read, so this list may lack some."),
    deals.length > 0 ? table(columns, deals, row) : !partial && note("None yet. They appear here as they are decided."),
  );
}

/** Draws each segment as a bar. One that the root never heard the end of is open, and runs until the decision. */
function timeline({ tree, tookMs }, ledgers) {
  const first = Math.min(0, ...tree.map((segment) => segment.startedMs));
  const last = Math.max(1, tookMs, ...tree.map((segment) => segment.endedMs ?? segment.startedMs));
  const percent = (ms) => `${(100 * ms) / (last - first)}%`;
  const rows = tree.map(({ branches, method, timing, startedMs, endedMs, failed }) => {
    const [ledger] = method.split("/");
    const colour = failed ? "bad" : `ledger-${Math.max(0, ledgers.indexOf(ledger)) % ledgerColours}`;
    const style = { left: percent(startedMs - first), width: percent(Math.max(0, (endedMs ?? last) - startedMs)) };
    return html(
      "li",
      { class: failed ? "failed" : "" },
      html("code", {}, html("span", {}, branches), method),
      html("div", {}, html("i", { class: `${colour} ${endedMs === null && !failed ? "open" : ""}`, style })),
      html("span", {}, timing),
    );
  });
  const axis = html(
    "li",
    { "aria-hidden": true },
    html("span", {}),
    html("p", {}, html("span", {}, duration(first)), duration(last)),
  );
  return html("ol", { class: "timeline", "aria-label": "Call tree" }, rows, axis);
}

function failure({ code, ledger, method, reason }) {
  const needs = method && !method.startsWith(`${ledger}/`) && code === "unavailable" ? `, which needs ${ledger}` : "";
  return html("p", { class: "failure" }, html("strong", {}, `${code} at ${method || ledger}${needs}`), html("bdi", {}, reason));
}

function account(deal, ledgers) {
  const fact = (term, ...details) => [html("dt", {}, term), html("dd", {}, details)];
  const block = deal.decidedIn > 0 ? `in block ${count(deal.decidedIn)}, ` : "";
  const again = deal.decidedIn > 0 && deal.decidedIn !== deal.height ? " again" : "";
  const when = deal.brief ? "where the ledger's history has the rest" : `at ${clock(deal.atMs)}, after ${duration(deal.tookMs)}`;
  const facts = [
    deal.brief ? fact("Submitted by", deal.signers[0]) : fact("Signed by", list(deal.signers)),
    deal.actors ? fact("Acting", list(deal.actors)) : [],
    deal.timer ? fact("Timer", html("code", {}, html("bdi", {}, deal.timer))) : [],
    deal.status === "running" || isNotice(deal) ? [] : fact("Decided", `${block}${when}, on attempt ${deal.attempt}`),
    fact(
      "Certified by",
      deal.certifiedBy.join(", "),
      html("small", {}, `${again} in block ${count(deal.height)}, epoch ${deal.epoch}`),
    ),
    ...(deal.orders ?? []).map(({ port, id }) => fact("Order", html("code", {}, id), ` of port ${port}`)),
    deal.result ? fact("Result", html("code", {}, html("bdi", {}, deal.result))) : [],
  ];
  const heading = html("h2", {}, deal.overtaken ? "Earlier attempt of " : "Deal ", html("code", {}, deal.id), standing(deal));
  const tree = deal.brief ? [] : timeline(deal, ledgers);
  return html("article", {}, heading, deal.fault && failure(deal.fault), tree, html("dl", {}, facts.flat()));
}

export function showChosen(deals, ledgers, otherwise, gaps) {
  const caution = gaps.map((gap) => html("p", { class: "gap warning" }, `This may not be all. ${gap}`));
  const drawn = deals.map((deal) => account(deal, ledgers));
  show("deal", deals.length > 0 ? [...caution, ...drawn] : [html("h2", {}, "Deal"), note(otherwise)]);
}
