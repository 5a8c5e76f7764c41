// The cluster's page. Reports hold running totals, so rates and latencies come from
// the difference between two, and the history lives only here.

import {keepLive} from "./console.js";
import {Plot, element, formatBytes, formatRate, formatSeconds} from "./plot.js";

const gapMillis = 2000;
// maxNamedReplicas bounds the servers that are named for one repository.
const maxNamedReplicas = 8;
const roles = ["primary", "follower", "resting"];

const rate = name => changes => changes.reduce((sum, change) => sum + change.rate(name), 0);
const latencies = name => ({p50: quantile(name, 0.5), p99: quantile(name, 0.99)});

const plots = [
  new Plot("Pushes/s", formatRate, {accepted: rate("acceptedPushes"), refused: rate("refusedPushes"), failed: rate("failedPushes")}),
  new Plot("Other requests/s", formatRate, {fetch: rate("fetch"), rest: rate("other")}),
  new Plot("Storage requests/s", formatRate, {all: rate("storage"), failed: rate("storageErrors")}),
  new Plot("Push latency", formatSeconds, latencies("acceptedPushes")),
  new Plot("Fetch latency", formatSeconds, latencies("fetch")),
  new Plot("Storage latency", formatSeconds, latencies("storage")),
  new Plot("Log writes/s", formatRate, {entries: rate("entries"), swaps: rate("swaps")}),
  new Plot("HTTP errors/s", formatRate, {refused: rate("refused"), failed: rate("failed")}),
  new Plot("Overload/s", formatRate, {"requests turned away": rate("shed")}),
];

// changeBetween returns what one process did between two of its answers, or null.
function changeBetween(before, after) {
  if (!before || !after || after.at <= before.at || after.values.cpuSeconds < before.values.cpuSeconds) return null;
  const grown = name => Math.max(0, (after.values[name] ?? 0) - (before.values[name] ?? 0));
  return {
    grown,
    rate: name => (grown(name) * 1000) / (after.at - before.at),
    buckets: name => (after.histograms[name] ?? []).map(([bound, n], i) => [bound, n - (before.histograms[name]?.[i][1] ?? 0)]),
  };
}

// quantile pools the servers' histograms, and interpolates within a bucket.
function quantile(name, q) {
  return changes => {
    const pooled = new Map();
    for (const [bound, n] of changes.flatMap(change => change.buckets(name))) pooled.set(bound, (pooled.get(bound) ?? 0) + n);
    const rank = q * changes.reduce((sum, change) => sum + change.grown(name), 0);
    if (rank === 0) return null;
    let low = 0, below = 0;
    for (const [bound, n] of pooled) {
      if (n >= rank) return low + ((bound - low) * (rank - below)) / (n - below);
      [low, below] = [bound, n];
    }
    return low;
  };
}

function formatAge(seconds) {
  const [length, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([length]) => seconds >= length) ?? [1, "s"];
  return `${Math.floor(seconds / length)} ${unit}`;
}

const cell = (className, ...children) => element("td", {class: className}, ...children);
const roleTag = (role, text, title = role) => element("span", {class: "tag " + role, title}, text);

const count = (n, noun) => `${n} ${noun}${n === 1 ? "" : "s"}`;

// troublesOf lists what is wrong now with a server that answers, and mishapsOf what has gone wrong since it started.
const troublesOf = ({unready, unreached, vitals}) => [
  unready,
  unreached && `cannot reach ${count(unreached, "other server")}`,
  vitals?.values.lostFiles && `${count(vitals.values.lostFiles, "file")} lost from the bucket`,
].filter(Boolean);
const mishapsOf = ({panics, failedUpkeep, diskRepairs}) => [
  panics && count(panics, "panic"),
  failedUpkeep && count(failedUpkeep, "failed upkeep job"),
  diskRepairs && count(diskRepairs, "cache repair"),
].filter(Boolean);

function absenceCell({absentSeconds}, className, text) {
  return element("td", {class: className, colspan: 8, "data-age": absentSeconds ? ` for ${formatAge(absentSeconds)}` : ""}, text);
}

const stoppedRow = server => element("tr", {}, cell("dim", element("span", {class: "dot stopped", title: server.url}), server.name), absenceCell(server, "dim", "stopped"));

function serverRow(server, change) {
  const troubles = troublesOf(server);
  const state = !server.vitals ? "down" : troubles.length ? "troubled" : "up";
  const name = cell("strong", element("span", {class: "dot " + state, title: server.url}), server.name);
  if (!server.vitals) return element("tr", {}, name, absenceCell(server, "problem", "did not answer"));
  const {at, values} = server.vitals;
  const tags = [
    ...troubles.map(text => element("span", {class: "tag trouble"}, text)),
    ...mishapsOf(values).map(text => element("span", {class: "tag mishap", title: "Since it started"}, text)),
    ...roles.filter(role => server.roles[role]).map(role => roleTag(role, `${role} × ${server.roles[role]}`)),
  ];
  if (server.moreReplicas) tags.push("and more");
  const figures = [
    server.lag, values.copies, formatBytes(values.cacheBytes), formatBytes(values.heapBytes),
    change?.rate("cpuSeconds").toFixed(2),
    change && formatRate(change.rate("push") + change.rate("fetch") + change.rate("other")),
    values.started && formatAge(at / 1000 - values.started),
  ];
  return element("tr", {}, name, cell("tags dim", ...(tags.length ? tags : ["idle"])), ...figures.map(n => cell("end", n ?? "–")));
}

function repoRow(repo) {
  const replicas = repo.copies.toSorted((a, b) => roles.indexOf(a.role) - roles.indexOf(b.role) || b.lag - a.lag);
  const tags = replicas.slice(0, maxNamedReplicas).map(replica => roleTag(
    replica.role,
    replica.server + (replica.lag ? ` −${replica.lag}` : ""),
    replica.role + (replica.parent ? `, fed by ${replica.parent}` : ""),
  ));
  if (replicas.length > tags.length) tags.push(`and ${replicas.length - tags.length} more`);
  const name = element("a", {href: "/-/repos/" + repo.name}, repo.name);
  return element("tr", {}, cell("strong", name), cell("tags dim", ...tags), cell("end", repo.position));
}

// latest has each server's last vitals, and the change that led to them.
let latest = new Map();

function show(report) {
  latest = new Map(report.servers.map(({name, vitals}) => {
    const last = latest.get(name);
    return [name, vitals && vitals.at === last?.vitals?.at ? last : {vitals, change: changeBetween(last?.vitals, vitals)}];
  }));
  const changes = [...latest.values()].map(server => server.change).filter(Boolean);
  if (changes.length) plots.forEach(plot => plot.add(changes));

  const answered = report.servers.filter(server => server.vitals).length;
  const troubled = report.servers.filter(server => troublesOf(server).length).length;
  const summary = document.getElementById("summary");
  summary.textContent = `${answered} of ${report.servers.length} servers answering` + (troubled ? `, ${troubled} in trouble` : "");
  summary.classList.toggle("problem", troubled > 0 || answered < report.servers.length);
  document.getElementById("servers").replaceChildren(...report.servers.map(s => serverRow(s, latest.get(s.name).change)), ...report.stopped.map(stoppedRow));
  const rows = report.repos.map(repoRow);
  const note = (className, text) => element("tr", {}, element("td", {class: className, colspan: 3}, text));
  if (!rows.length) rows.push(note("notice", "No server that answers has a replica of anything."));
  const atLeast = report.servers.some(server => server.moreReplicas) ? "at least " : "";
  if (report.moreRepos) rows.push(note("dim", `and ${atLeast}${report.moreRepos} more`));
  document.getElementById("repos").replaceChildren(...rows);
}

document.getElementById("plots").append(...plots.map(plot => plot.figure));
keepLive(() => "/-/cluster/report", gapMillis, show);
