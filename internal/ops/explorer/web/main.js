import { showCharts } from "./charts.js";
import { showChosen, showDeals } from "./deals.js";
import { html, show } from "./dom.js";
import { showLedgers, showSummary } from "./ledgers.js";

const beatMs = 1000;
const onlyFailures = document.getElementById("only-failures");
const search = document.getElementById("search");

let state = { ledgers: [], deals: [], failures: [] };
/** The deals that are drawn, and what to say if there are none. Until the reader chooses, it is the newest. */
let choice;

async function get(path) {
  const response = await fetch(path);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function choose(deals, otherwise) {
  choice = { deals, otherwise };
  showDealPanels();
}

function showDealPanels() {
  const listed = onlyFailures.checked ? state.failures : state.deals;
  const { deals, otherwise } = choice ?? { deals: listed.slice(0, 1), otherwise: "A deal is drawn here as its call tree." };
  showDeals(listed, deals, (deal) => choose([deal]));
  showChosen(
    deals,
    state.ledgers.map((ledger) => ledger.name),
    otherwise,
  );
}

async function refresh() {
  const next = await get("state");
  // The list holds still while the reader is picking from it.
  const picking = document.querySelector("#deals tbody:hover, #deals :focus-visible");
  state = picking ? { ...next, deals: state.deals, failures: state.failures } : next;
  const sight = state.auditor ? "every member's deals" : "only the deals that it signed";
  show("viewer", "Viewing as ", html("strong", {}, state.viewer), `, who sees ${sight}`);
  showLedgers(state);
  showCharts(state);
  showDealPanels();
}

async function find(id) {
  choose([], `Looking for ${id}…`);
  const asked = choice;
  const { deals, trouble } = await get(`find?${new URLSearchParams({ id })}`).catch((error) => ({
    deals: [],
    trouble: error.message,
  }));
  if (choice === asked) choose(deals, trouble ?? `No ledger remembers a deal ${id} that ${state.viewer} may see.`);
}

onlyFailures.addEventListener("change", showDealPanels);
search.addEventListener("submit", (event) => {
  event.preventDefault();
  find(new FormData(search).get("id").trim());
});

for (;;) {
  try {
    if (!document.hidden) await refresh();
    document.body.className = "";
  } catch (error) {
    document.body.className = "stale";
    showSummary("bad", `The explorer does not answer, so this page is out of date: ${error.message}`);
  }
  await new Promise((resolve) => setTimeout(resolve, beatMs));
}
