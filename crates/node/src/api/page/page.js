// Asks for the overview a few times a second, and shows it.

import { showHarbour } from "./harbour.js";
import { showPauses } from "./pauses.js";
import { ago, bytes, clock, count, goal, percent, portion, roughly, span } from "./words.js";

const ASK_EVERY_MS = 200;
// A coordinator looks for a leader for five seconds before it says why there is none.
const TIMEOUT_MS = 6000;
const STALE_AFTER_MS = 2000;
// Most operations take less time than it takes to read of them.
const LINGER_US = 4e6;
const SHOWN_OPERATIONS = 6;
// The status has no more than these.
const SHOWN_TENANTS = 10;
const SHOWN_ACCOUNTS = 10;
const PORTS_PER_ADDRESS = 64_000;
const PROMISED_PAUSE_US = 50_000;

const $ = (selector) => document.querySelector(selector);
const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);

// Text that has not changed is left alone, so that a reader can select it.
function say(selector, textContent, className = "") {
  const shown = $(selector);
  if (shown.textContent !== textContent) shown.textContent = textContent;
  shown.className = className;
}

function fill(selector, children) {
  const [shown, html] = [$(selector), (nodes) => [...nodes].map((node) => node.outerHTML).join("")];
  if (html(shown.children) !== html(children)) shown.replaceChildren(...children);
}

function element(tag, properties) {
  return Object.assign(document.createElement(tag), properties);
}

// What the tier turns away for reasons of its own, by fate. Strays are no sign of trouble.
function harms({ discarded }) {
  return Object.entries(Object.groupBy(discarded.filter((it) => !it.stray), (it) => it.fate));
}

const sentence = (text) => text[0].toUpperCase() + text.slice(1);
const toneOf = (problem) => (problem.severity === "critical" ? "bad" : "busy");

function progress(operation) {
  const { slots_moved, slots_left } = operation;
  const rest = slots_left === 0 ? "slots moved, and not yet finished" : `of ${count(slots_moved + slots_left)} slots moved`;
  return `${goal(operation.goal)}: ${count(slots_moved)} ${rest}`;
}

// How an operation has just ended, if one has.
function lateEnding(operation, unix_us) {
  if (!operation || unix_us - operation.ended_unix_us >= LINGER_US) return [];
  const took = span(operation.ended_unix_us - operation.began_unix_us);
  const [outcome, tone] = ending(operation);
  const result = operation.reason ?? `${count(operation.flows_moved)} flows moved in ${took}`;
  return [`${goal(operation.goal)} ${outcome}: ${result}`, tone];
}

// The leader says what is wrong. A problem's first clause names it, and the list below has the rest.
function state({ status, unix_us }) {
  const { operation, instances, problems: [worst] } = status;
  const trouble = worst?.message.split(";")[0];
  const running = operation && !operation.outcome && progress(operation);
  const [news, tone] = running ? [running, "busy"] : lateEnding(operation, unix_us);
  if (worst?.severity === "critical") return [sentence(trouble) + (news ? ` · ${news}` : ""), "bad"];
  if (news) return trouble && tone === "good" ? [`${news}, but ${trouble}`, "busy"] : [news, tone];
  const serving = instances.filter((instance) => instance.slots > 0).length;
  const size = `${serving} serving, ${instances.length - serving} spare`;
  return trouble ? [`${size}, but ${trouble}`, "busy"] : [`Steady: ${size}`, "good"];
}

function showProblems({ status: { problems } }) {
  $("#problems").hidden = problems.length === 0;
  say("#problems h2", problems.length === 1 ? "One problem" : `${problems.length} problems`);
  const line = (it) => {
    const item = element("li", { className: toneOf(it) });
    // Commands stand between backticks.
    const parts = `${sentence(it.topic)}: ${it.message}`.split("`");
    item.append(...parts.map((textContent, n) => (n % 2 === 1 ? element("code", { textContent }) : textContent)));
    return item;
  };
  fill("#problems ul", problems.map(line));
}

function ending({ outcome }) {
  return outcome ? [outcome.replace("_", " "), outcome === "complete" ? "good" : "bad"] : ["running", "busy"];
}

// Nobody knows what an instance that is out of reach carries.
function showLoad({ status }) {
  const { true: serving = [], false: unheard = [] } = Object.groupBy(status.instances.filter((it) => it.slots > 0), (it) => it.reachable);
  for (const [id, field] of [["#flows", "flows"], ["#packets", "packets_per_s"]]) {
    const total = sum(serving, field);
    const most = Math.max(...serving.map((instance) => instance[field]));
    const spread = total > 0 ? `busiest is ${percent((most * serving.length) / total - 1)} over the mean` : "none";
    say(id, serving.length === 0 && unheard.length > 0 ? "–" : total < 1e6 ? count(total) : roughly(total));
    say(`${id}-note`, unheard.length > 0 ? `not counting ${unheard.length} out of reach` : spread);
  }
}

// Of the same moves as the chart.
function showPause({ moves }) {
  const longest = moves.reduce((most, move) => (move.held_us > (most?.held_us ?? 0) ? move : most), null);
  say("#pause", longest ? span(longest.held_us) : "–", longest?.held_us > PROMISED_PAUSE_US ? "bad" : "");
  say("#pause-note", longest ? `of the last ${moves.length} moves, at ${clock(longest.closed_unix_us)}` : "nothing has moved lately");
}

function showPool({ status: { ports, ports_used, slots, tenants }, most_ports_in_a_slot }) {
  const [used, ofPool] = [ports_used, most_ports_in_a_slot * slots].map((taken) => taken / Math.max(ports, 1));
  // A tenant with addresses of its own can use no others.
  const own = tenants.filter((it) => it.public?.length).map((it) => it.ports_used / (Math.max(1, it.public.length - (it.retired_addresses ?? 0)) * PORTS_PER_ADDRESS));
  const fullest = Math.max(ofPool, Math.min(Math.max(0, ...own), 1));
  const tone = fullest >= 0.99 ? "bad" : fullest > 0.85 ? "busy" : "";
  say("#pool", portion(used), tone);
  say("#pool-note", `of ${roughly(ports)}; fullest slot ${portion(fullest)}`);
  $("#pool-bar").className = `bar ${tone}`;
  $("#pool-bar i").style.width = percent(Math.min(used, 1));
}

function showSwitches({ status: { switches, version, quorum, expected_switches } }) {
  const tone = (it) => (!it.reachable ? "bad" : it.version < version ? "busy" : "good");
  const trouble = (it) => (!it.reachable ? "is out of reach" : it.version < version ? `is ${version - it.version} behind` : "is up to date");
  const late = switches.filter((it) => tone(it) !== "good").sort((a, b) => a.reachable - b.reachable || a.version - b.version);
  const missing = Math.max(expected_switches - switches.length, 0);
  const more = late.length > 1 ? `, +${late.length - 1} more` : "";
  say("#current", `${switches.length - late.length} of ${switches.length + missing}`, missing > 0 ? "bad" : late.length > 0 ? tone(late[0]) : "");
  const lost = quorum.reachable < quorum.majority ? "no quorum: " : "";
  say("#switches-note", lost + (late.length > 0 ? `switch ${late[0].id} ${trouble(late[0])}${more}` : missing > 0 ? `${missing} missing` : "none lags"));
  $("#switches").className = switches.length > 32 ? "many" : "";
  fill("#switches", switches.map((it) => element("i", { className: tone(it), title: `Switch ${it.id} ${trouble(it)}` })));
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
  fill("#discarded div", lines.length > 0 ? lines : [element("p", { textContent: "none" })]);
}

function showTenants({ status: { tenants } }) {
  $("#tenants").hidden = tenants.length === 0;
  say("#tenants h2", tenants.length < SHOWN_TENANTS ? "Tenants" : `The ${tenants.length} busiest tenants; ferry tenant list has all`);
  const row = ({ name, vni, ports_used, max_ports, refused }) => {
    const cells = [name, vni, count(ports_used), max_ports === null ? "none" : count(max_ports), count(refused)];
    const line = element("tr");
    line.append(...cells.map((textContent) => element("td", { textContent })));
    return line;
  };
  fill("#tenants tbody", tenants.map(row));
}

function showTraffic({ traffic = [] }) {
  $("#traffic").hidden = traffic.length === 0;
  const cut = "The busiest accounts, and those that discard the most; ferry traffic has all";
  say("#traffic h2", traffic.length < SHOWN_ACCOUNTS ? "Traffic, and what was discarded" : cut);
  const row = ({ tenant, vip, protocol, counts: { inbound, outbound, discarded } }) => {
    const name = tenant ? `tenant ${tenant}` : vip ? `VIP ${vip}/${protocol}` : "other";
    const reasons = Object.entries(discarded).sort((a, b) => b[1] - a[1]).map(([reason, packets]) => `${reason} ${count(packets)}`);
    const cells = [name, bytes(inbound.bytes), bytes(outbound.bytes), reasons.join(", ") || "none"];
    const line = element("tr");
    line.append(...cells.map((textContent) => element("td", { textContent })));
    return line;
  };
  fill("#traffic tbody", traffic.map(row));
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
    cells[2].className = tone;
    const line = element("tr");
    line.append(...cells);
    const reasons = [operation.goal.autoscale?.why, operation.reason].filter(Boolean);
    if (reasons.length === 0) return [line];
    const why = element("tr", { className: "why" });
    why.append(element("td"), element("td", { colSpan: cells.length - 1, textContent: reasons.join("; ") }));
    return [line, why];
  };
  fill("#operations", operations.slice(-SHOWN_OPERATIONS).reverse().flatMap(row));
}

function show(overview) {
  const { leader, term, version, slots } = overview.status;
  say("#state", ...state(overview));
  say("#leader", `coordinator ${leader} leads · term ${term} · table ${count(version)} · ${count(slots)} slots`);
  for (const part of [showProblems, showLoad, showPause, showPool, showSwitches, showDiscarded, showTenants, showTraffic, showAutoscale, showOperations, showHarbour]) part(overview);
  showPauses(overview, PROMISED_PAUSE_US);
}

function refuseToken() {
  delete sessionStorage.token;
  $("main").hidden = true;
  say("#state", "That token is not this tier’s", "bad");
}

let answeredAt;
let coordinators = [];

function showFailure(why) {
  $("main").classList.add("stale");
  say("#state", why, "bad");
  const age = answeredAt ? `What is shown is from ${clock(answeredAt * 1000)}. ` : "";
  say("#leader", age + (coordinators.length > 1 ? `The coordinators are at ${coordinators.join(", ")}.` : ""));
}

async function refresh() {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const silence = () => showFailure("No answer from this coordinator");
  // A failure that is on show stays until there is a new answer.
  const slow = setTimeout(() => $("main").classList.contains("stale") || silence(), STALE_AFTER_MS);
  const response = await fetch("v1/overview", { headers, signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(() => null);
  const answer = await response?.json().catch(() => null);
  clearTimeout(slow);
  if (response?.status === 401) return refuseToken();
  if (!answer) return silence();
  if (!response.ok) return showFailure(sentence(answer.error));
  $("main").classList.remove("stale");
  $("main").hidden = false;
  [answeredAt, coordinators] = [Date.now(), answer.coordinators];
  show(answer);
}

// The token comes after the `#`, and is taken out of the address so that it stays out of bookmarks.
function takeToken(token) {
  history.replaceState(null, "", location.pathname);
  // A browser sends no request at all if a header has other characters, such as curly quotes.
  // A coordinator drops one with a very long header.
  if (/^[!-~]{1,8192}$/.test(token)) sessionStorage.token = token;
  else if (token) refuseToken();
}

if (!sessionStorage.token) say("#state", "Not signed in");
takeToken(location.hash.slice(1));
addEventListener("hashchange", () => takeToken(location.hash.slice(1)));
$("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  takeToken($("#token").value.trim());
});
for (;;) {
  $("#sign-in").hidden = Boolean(sessionStorage.token);
  if (sessionStorage.token && !document.hidden) await refresh();
  await new Promise((wake) => setTimeout(wake, ASK_EVERY_MS));
}
