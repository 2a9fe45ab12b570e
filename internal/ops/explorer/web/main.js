import { showCharts } from "./charts.js";
import { isSame, showChosen, showDeals } from "./deals.js";
import { html, list, show } from "./dom.js";
import { showLedgers, showSummary } from "./ledgers.js";

const beatMs = 1000;
/** The explorer gives its state from memory, so one that takes longer than this has hung. */
const statePatienceMs = 5000;
const findPatienceMs = 15_000;
/** How often a deal that was searched for is looked up again while it may yet commit or be split. */
const findAgainMs = 5000;
const onlyFailures = document.getElementById("only-failures");
const search = document.getElementById("search");

let state = { ledgers: [], deals: [], failures: [], dealsPartial: true, failuresPartial: true };
/**
 * The deals that are drawn, the gaps in the search for them, and what to say if there are none. Until the reader chooses, it is
 * the newest.
 */
let choice;

async function get(path, patienceMs) {
  const response = await fetch(path, { signal: AbortSignal.timeout(patienceMs) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** The address names what the reader has chosen, so that reload, Back and Forward bring it back. */
const place = () => new URLSearchParams(location.hash.slice(1));

function go(values) {
  const next = place();
  for (const [name, value] of Object.entries(values)) {
    if (value) next.set(name, value);
    else next.delete(name);
  }
  if (String(next) !== String(place())) history.pushState(null, "", `#${next}`);
}

/** Names a refused attempt, which a later one of the same deal may overtake. */
const refusalOf = (deal) => (deal.status === "refused" ? [deal.root, deal.signers[0], deal.attempt].join("/") : null);

function arrive() {
  const [id, refusal] = [place().get("deal"), place().get("refused")];
  onlyFailures.checked = place().has("failures");
  if (id === null) choice = undefined;
  else if (id !== choice?.id || refusal !== choice.refusal) find(id, refusal);
  showDealPanels();
}

function pick(deal) {
  const refusal = refusalOf(deal);
  go({ deal: deal.id, refused: refusal });
  const [rows, panel] = ["deals", "deal"].map((id) => document.getElementById(id).getBoundingClientRect());
  choice = { id: deal.id, refusal, deals: [deal], picked: deal, wanted: panel.top >= rows.bottom, looks: 0 };
  showDealPanels();
  follow(choice);
}

/** On a narrow screen the deal is far down the page, and moves while what is above it is being drawn. */
function reveal() {
  if (!choice?.wanted) return;
  const panel = document.getElementById("deal");
  if (panel.getBoundingClientRect().top > document.documentElement.clientHeight / 2) panel.scrollIntoView();
  choice.wanted = state.ledgers.length === 0 || choice.looks === 0;
}

/** Says at once which ledgers a search will wait for in vain. */
function hindrance() {
  const names = state.ledgers.filter((ledger) => ledger.condition === "stopped").map((ledger) => ledger.name);
  return names.length > 0 ? ` A deal of ${names.join(" or ")} cannot be found until that ledger runs again.` : "";
}

function showDealPanels() {
  const [listed, partial] = onlyFailures.checked ? [state.failures, state.failuresPartial] : [state.deals, state.dealsPartial];
  const { deals, otherwise, gaps } = choice ?? { deals: listed.slice(0, 1), otherwise: "A deal is drawn here as its call tree." };
  showDeals(listed, partial, deals, pick);
  showChosen(
    deals.map((deal) => ({ ...deal, applied: deal.applied || state.deals.some((row) => row.applied && isSame(row, deal)) })),
    state.ledgers.map((ledger) => ledger.name),
    choice ? (otherwise ?? `Looking for ${choice.id}…`) + hindrance() : otherwise,
    gaps ?? [],
  );
  reveal();
}

function showViewer({ viewer, auditor, ledgers }) {
  const sight = auditor ? "every member's deals" : "only the deals that it signed";
  const closed = ledgers.filter((ledger) => ledger.turnedAway).map((ledger) => ledger.name);
  const exception = closed.length > 0 ? `, but none on ${list(closed)}` : "";
  show("viewer", "Viewing as ", html("strong", {}, viewer), auditor !== null && `, who sees ${sight}${exception}`);
}

async function refresh() {
  const next = await get("state", statePatienceMs);
  // The list holds still while the reader is picking from it.
  const picking = document.querySelector("#deals tbody:hover, #deals :focus-visible");
  const { deals, failures, dealsPartial, failuresPartial } = picking ? state : next;
  const afresh = (deal) => next.deals.find((row) => isSame(row, deal)) ?? deal;
  state = { ...next, deals: deals.map(afresh), failures, dealsPartial, failuresPartial };
  show("paused", picking ? "paused" : undefined);
  showViewer(state);
  showLedgers(state);
  showCharts(state);
  showDealPanels();
}

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const isDone = (deal) => deal.applied && (deal.booked || !(deal.orders || deal.unbooked));
const maySplit = (deal) => (deal.status === "committed" && !isDone(deal)) || deal.unheard;
const mayChange = (deal) => !deal.overtaken && (deal.status === "refused" || deal.status === "running" || maySplit(deal));
const cutsOf = (ledger) => ledger?.epochs?.filter((epoch) => epoch.byCut) ?? [];
const anyCut = () => state.ledgers.flatMap(cutsOf).length > 0;

/** Reports whether a cut has lost the block that certified a deal. A cut takes the height before its epoch's first. */
function isLost(deal) {
  const root = state.ledgers.find((ledger) => ledger.name === deal.root);
  return cutsOf(root).some((cut) => deal.epoch < cut.number && deal.height >= cut.from - 1);
}

/** Returns how a picked attempt's deal stands now, and then that attempt if a later one has overtaken it. */
function sequel(picked, found) {
  const same = (deal) => deal.root === picked.root && deal.signers[0] === picked.signers[0];
  const now = found.find((deal) => same(deal) && !deal.status.startsWith("rehearsed"));
  // The notice of a split gives way to its deal, split or mended. But a root that has lost a deal may have run it again.
  const mended = now?.status === "committed" && picked.droppedBy !== picked.root;
  if (picked.droppedBy && (now?.status === "split" || mended)) return [now];
  if (now?.attempt === picked.attempt && (picked.status === "committed" || picked.unheard)) {
    const { status, applied, booked, unbooked, unheard, fault } = now;
    return [{ ...picked, status, applied, booked, unbooked, unheard, fault, lookedUp: true }];
  }
  const later = now && (now.attempt !== picked.attempt || now.status !== picked.status);
  return later ? [now, { ...picked, overtaken: true }] : [picked];
}

/** A page that has just opened may not have read as far back as the attempt that its link names. */
const seeks = ({ refusal, picked, looks }) => refusal !== null && !picked && looks < 4;

/** Returns what a look has found, and after a troubled one also what was known of the roots that it has nothing from. */
function gathered(known, found, trouble) {
  return [...found, ...known.filter((old) => trouble && !found.some((deal) => deal.root === old.root))];
}

/**
 * Looks a choice up until the reader makes another, unless its deals are final and every ledger has answered. A refused deal may
 * commit when it is sent again, one that is not found may yet be made, a commit may be split until every ledger has applied it, and
 * any root may have the id too. After a cut nothing is final, since a root may hear of a split at any later time.
 */
async function follow(chosen) {
  let patient = false;
  for (let waitMs = 0; ; waitMs = findAgainMs) {
    await sleep(waitMs);
    if (choice !== chosen) return;
    if (document.hidden && waitMs > 0) continue;
    if (!patient && chosen.deals.length > 0 && !chosen.deals.some(mayChange) && !anyCut() && !seeks(chosen)) continue;
    if (chosen.picked && isLost(chosen.picked)) chosen.picked = undefined;
    chosen.deals = chosen.deals.filter((deal) => !isLost(deal));
    const query = new URLSearchParams({ id: chosen.id, ...(patient && { patient }) });
    const {
      deals,
      refused = [],
      trouble,
      turnedAway,
    } = await get(`find?${query}`, findPatienceMs).catch((error) => ({
      deals: [],
      trouble: error.message,
    }));
    const linked = (deal) => chosen.refusal !== null && refusalOf(deal) === chosen.refusal;
    chosen.picked ??= [...refused, ...deals].find(linked);
    const { picked } = chosen;
    if (picked && chosen.deals.length === 0) chosen.deals = [picked];
    chosen.looks++;
    // A deal that was picked from the list is of one root, and the others do not matter.
    const enough = picked && deals.some((deal) => deal.root === picked.root);
    if (enough) chosen.deals = sequel(picked, deals);
    else if (!picked && deals.length > 0) chosen.deals = gathered(chosen.deals, deals, trouble);
    patient = Boolean(trouble) && !enough;
    chosen.gaps = enough ? [] : [trouble, turnedAway].filter(Boolean);
    if (chosen.refusal !== null && !picked) {
      chosen.gaps.push(
        "The link is to an earlier attempt that was refused. That is not listed, and a ledger keeps only the latest.",
      );
    }
    const none = `No ledger remembers a deal ${chosen.id} that ${state.viewer} may see, of any present or founding member.`;
    const absence = chosen.gaps.join(" ") || `${none} A dry run is found only while it is listed.`;
    chosen.otherwise = chosen.deals.length === 0 ? absence : undefined;
    showDealPanels();
  }
}

function find(id, refusal = null) {
  choice = { id, refusal, deals: [], wanted: true, looks: 0 };
  showDealPanels();
  follow(choice);
}

onlyFailures.addEventListener("change", () => {
  go({ failures: onlyFailures.checked && "only" });
  showDealPanels();
});
addEventListener("popstate", arrive);
search.addEventListener("submit", (event) => {
  event.preventDefault();
  const id = new FormData(search).get("id").trim();
  go({ deal: id, refused: null });
  find(id);
});

arrive();

for (;;) {
  try {
    if (!document.hidden) await refresh();
    document.body.className = "";
  } catch (error) {
    document.body.className = "stale";
    showSummary("bad", `The explorer does not answer, so this page is out of date: ${error.message}`);
  }
  await sleep(beatMs);
}
