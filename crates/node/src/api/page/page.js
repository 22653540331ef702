// Asks for the overview a few times a second, and shows it.

import { showHarbour } from "./harbour.js";
import { showPauses } from "./pauses.js";
import { ago, clock, count, goal, percent, roughly, span } from "./words.js";

const ASK_EVERY_MS = 200;
const PATIENCE_MS = 2000;
// Most operations take less time than it takes to read of them.
const LINGER_US = 4e6;
const SHOWN_OPERATIONS = 6;
const PROMISED_PAUSE_US = 50_000;

const $ = (selector) => document.querySelector(selector);
const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);

function say(selector, text, tone = "") {
  Object.assign($(selector), { textContent: text, className: tone });
}

function element(tag, properties) {
  return Object.assign(document.createElement(tag), properties);
}

// What the tier turns away for reasons of its own, by fate. Strays are no sign of trouble.
function harms({ discarded }) {
  return Object.entries(Object.groupBy(discarded.filter((it) => !it.stray), (it) => it.fate));
}

function state({ status, unix_us }) {
  const { operation, orphaned_slots, instances } = status;
  const unreachable = instances.filter((instance) => !instance.reachable).map((instance) => instance.id);
  if (status.obstacle) return [status.obstacle[0].toUpperCase() + status.obstacle.slice(1), "bad"];
  if (orphaned_slots > 0) return [`${count(orphaned_slots)} slots have no living owner`, "bad"];
  if (unreachable.length > 0) return [`Out of reach: instance ${unreachable.join(", ")}`, "bad"];
  const cutOff = instances.filter((instance) => instance.cut_off).map((instance) => instance.id);
  if (cutOff.length > 0) return [`Cut off from its traffic: instance ${cutOff.join(", ")}`, "bad"];
  const stalled = instances.filter((instance) => instance.stalled_at.length > 0).map((instance) => instance.id);
  if (stalled.length > 0) return [`Packets are stuck on their way to instance ${stalled.join(", ")}`, "bad"];
  const harm = harms(status).map(([fate, kinds]) => `${count(sum(kinds, "per_s"))} ${fate}`).join(", ");
  if (operation && !operation.outcome) {
    const { slots_moved, slots_left } = operation;
    const settling = slots_left === 0 && status.switches.some((it) => it.reachable && it.version < status.version);
    const progress = settling ? "slots moved, waiting for switches" : `of ${count(slots_moved + slots_left)} slots moved`;
    return [`${goal(operation.goal)}: ${count(slots_moved)} ${progress}`, harm ? "bad" : "busy"];
  }
  if (harm) return [`Losing packets: ${harm} a second`, "bad"];
  if (operation && unix_us - operation.ended_unix_us < LINGER_US) {
    const took = span(operation.ended_unix_us - operation.began_unix_us);
    const [outcome, tone] = ending(operation);
    return [`${goal(operation.goal)} ${outcome}: ${count(operation.flows_moved)} flows moved in ${took}`, tone];
  }
  const serving = instances.filter((instance) => instance.slots > 0).length;
  return [`Steady: ${serving} serving, ${instances.length - serving} spare`, "good"];
}

function ending({ outcome }) {
  return outcome ? [outcome.replace("_", " "), outcome === "complete" ? "good" : "bad"] : ["running", "busy"];
}

function showLoad({ status }) {
  const serving = status.instances.filter((instance) => instance.slots > 0);
  for (const [id, field] of [["#flows", "flows"], ["#packets", "packets_per_s"]]) {
    const total = sum(serving, field);
    const most = Math.max(...serving.map((instance) => instance[field]));
    say(id, total < 1e6 ? count(total) : roughly(total));
    say(`${id}-note`, total > 0 ? `busiest is ${percent((most * serving.length) / total - 1)} over the mean` : "none");
  }
}

function showPause({ operations }) {
  const last = operations.findLast((operation) => operation.longest_hold_us > 0);
  say("#pause", last ? span(last.longest_hold_us) : "–", last?.longest_hold_us > PROMISED_PAUSE_US ? "bad" : "");
  say("#pause-note", last ? `in ${goal(last.goal)}, at ${clock(last.began_unix_us)}` : "nothing has moved lately");
}

function showPool({ status: { ports, ports_used, slots }, most_ports_in_a_slot }) {
  const [used, fullest] = [ports_used, most_ports_in_a_slot * slots].map((taken) => taken / Math.max(ports, 1));
  const tone = fullest >= 0.99 ? "bad" : fullest > 0.85 ? "busy" : "";
  say("#pool", percent(used), tone);
  say("#pool-note", `of ${roughly(ports)}; fullest slot ${percent(fullest)}`);
  $("#pool-bar").className = `bar ${tone}`;
  $("#pool-bar i").style.width = percent(Math.min(used, 1));
}

function showSwitches({ status: { switches, version, quorum } }) {
  const tone = (it) => (!it.reachable ? "bad" : it.version < version ? "busy" : "good");
  const trouble = (it) => (!it.reachable ? "is out of reach" : it.version < version ? `is ${version - it.version} behind` : "is up to date");
  const late = switches.filter((it) => tone(it) !== "good").sort((a, b) => a.reachable - b.reachable || a.version - b.version);
  const more = late.length > 1 ? `, +${late.length - 1} more` : "";
  say("#current", `${switches.length - late.length} of ${switches.length}`, late.length > 0 ? tone(late[0]) : "");
  const lost = quorum.reachable < quorum.majority ? "no quorum: " : "";
  say("#switches-note", lost + (late.length > 0 ? `switch ${late[0].id} ${trouble(late[0])}${more}` : "none lags"));
  $("#switches").className = switches.length > 32 ? "many" : "";
  $("#switches").replaceChildren(...switches.map((it) => element("i", { className: tone(it), title: `Switch ${it.id} ${trouble(it)}` })));
}

function showDiscarded({ status }) {
  const strays = status.discarded.filter((it) => it.stray);
  const line = (heading, kinds, className) => {
    const reasons = Object.entries(Object.groupBy(kinds, (it) => it.reason));
    const rates = reasons.map(([reason, some]) => `${reason} ${count(sum(some, "per_s"))}`);
    return element("p", { className, textContent: `${heading}: ${rates.join(", ")}` });
  };
  const lines = harms(status).map(([fate, kinds]) => line(fate, kinds, "bad"));
  if (strays.length > 0) lines.push(line("strays", strays, ""));
  $("#discarded div").replaceChildren(...(lines.length > 0 ? lines : [element("p", { textContent: "none" })]));
}

function showAutoscale({ status: { autoscale } }) {
  $("#autoscale").hidden = !autoscale;
  if (!autoscale) return;
  const { min, max, wanted, why, why_age_s, available, yielding, obstacle } = autoscale;
  const trouble = obstacle ?? (wanted > available && `only ${available} can serve; start ${wanted - available} more`);
  const wish = yielding ? `Yields to an operator’s command for now, at ${wanted}` : `Wants ${wanted}. ${ago(why_age_s)}: ${why}`;
  say("#autoscale h2", `Autoscaling from ${min} to ${max} instances`);
  say("#autoscale p", trouble ? `${wish}. But ${trouble}` : wish, trouble ? "bad" : "");
}

function showOperations({ operations, unix_us }) {
  const row = (operation) => {
    const [outcome, tone] = ending(operation);
    const cells = [
      clock(operation.began_unix_us),
      goal(operation.goal),
      outcome,
      count(operation.flows_moved),
      span((operation.ended_unix_us ?? unix_us) - operation.began_unix_us),
      operation.longest_hold_us > 0 ? span(operation.longest_hold_us) : "–",
      count(operation.aborted_moves),
    ].map((textContent) => element("td", { textContent }));
    Object.assign(cells[2], { className: tone, title: operation.reason ?? "" });
    const line = element("tr");
    line.append(...cells);
    if (!operation.goal.autoscale) return [line];
    const why = element("tr", { className: "why" });
    why.append(element("td"), element("td", { colSpan: cells.length - 1, textContent: operation.goal.autoscale.why }));
    return [line, why];
  };
  $("#operations").replaceChildren(...operations.slice(-SHOWN_OPERATIONS).reverse().flatMap(row));
}

function show(overview) {
  const { leader, term, version, slots } = overview.status;
  say("#state", ...state(overview));
  say("#leader", `coordinator ${leader} leads · term ${term} · table ${count(version)} · ${count(slots)} slots`);
  for (const part of [showLoad, showPause, showPool, showSwitches, showDiscarded, showAutoscale, showOperations, showHarbour]) part(overview);
  showPauses(overview, PROMISED_PAUSE_US);
}

async function refresh() {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const response = await fetch("v1/overview", { headers, signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => null);
  const overview = response?.ok && (await response.json().catch(() => null));
  $("main").classList.toggle("stale", !overview);
  if (overview) {
    $("main").hidden = false;
    show(overview);
  } else if (response?.status === 401) {
    delete sessionStorage.token;
    $("main").hidden = true;
    say("#state", "That token is not this tier’s", "bad");
  } else {
    say("#state", "No answer: this coordinator is down, or none leads", "bad");
  }
}

// The token comes after the `#`, and is taken out of the address so that it stays out of bookmarks.
function takeToken(token) {
  if (token) sessionStorage.token = token;
  history.replaceState(null, "", location.pathname);
}

takeToken(location.hash.slice(1));
addEventListener("hashchange", () => takeToken(location.hash.slice(1)));
$("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  takeToken($("#token").value.trim());
});
if (!sessionStorage.token) say("#state", "Not signed in");
for (;;) {
  $("#sign-in").hidden = Boolean(sessionStorage.token);
  if (sessionStorage.token && !document.hidden) await refresh();
  await new Promise((wake) => setTimeout(wake, ASK_EVERY_MS));
}
