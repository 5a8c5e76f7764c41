// The cluster's page. Reports hold running totals, so rates and latencies come from
// the difference between two, and the history lives only here.

import {setPulse, whileVisible} from "./console.js";
import {Plot, element, formatBytes, formatRate, formatSeconds} from "./plot.js";

const gapMillis = 2000, goneMillis = 300_000;
// maxNamedReplicas bounds the servers that are named for one repository.
const maxNamedReplicas = 8;
const roles = ["primary", "follower", "resting"];

const rate = name => changes => changes.reduce((sum, change) => sum + change.rate(name), 0);
const latencies = name => ({p50: quantile(name, 0.5), p99: quantile(name, 0.99)});

const plots = [
  new Plot("Requests/s", formatRate, {push: rate("push"), fetch: rate("fetch"), other: rate("other")}),
  new Plot("Log writes/s", formatRate, {entries: rate("entries"), swaps: rate("swaps")}),
  new Plot("Storage requests/s", formatRate, {all: rate("storage"), failed: rate("storageErrors")}),
  new Plot("Push latency", formatSeconds, latencies("push")),
  new Plot("Fetch latency", formatSeconds, latencies("fetch")),
  new Plot("Storage latency", formatSeconds, latencies("storage")),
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

function serverRow(server, change) {
  const name = cell("strong", element("span", {class: server.vitals ? "dot" : "dot down", title: server.url}), server.name);
  if (!server.vitals) return element("tr", {}, name, element("td", {class: "problem", colspan: 8}, "did not answer"));
  const {at, values} = server.vitals;
  const tags = roles.filter(role => server.roles[role]).map(role => roleTag(role, `${role} × ${server.roles[role]}`));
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

// lastListed keeps a server that has dropped out on the page, for goneMillis.
const lastListed = new Map();

function withDeparted(servers) {
  const now = performance.now();
  for (const server of servers) lastListed.set(server.name, {server, time: now});
  for (const [name, {time}] of lastListed) if (now - time > goneMillis) lastListed.delete(name);
  return [...lastListed.values()].map(({server, time}) => (time === now ? server : {...server, vitals: null}));
}

function show(report) {
  report.servers = withDeparted(report.servers);
  latest = new Map(report.servers.map(({name, vitals}) => {
    const last = latest.get(name);
    return [name, vitals && vitals.at === last?.vitals?.at ? last : {vitals, change: changeBetween(last?.vitals, vitals)}];
  }));
  const changes = [...latest.values()].map(server => server.change).filter(Boolean);
  if (changes.length) plots.forEach(plot => plot.add(changes));

  const answered = report.servers.filter(server => server.vitals).length;
  document.getElementById("summary").textContent = `${answered} of ${report.servers.length} servers answering`;
  document.getElementById("servers").replaceChildren(...report.servers.map(s => serverRow(s, latest.get(s.name).change)));
  const none = element("tr", {}, element("td", {class: "notice", colspan: 3}, "No server has a replica of anything."));
  document.getElementById("repos").replaceChildren(...(report.repos.length ? report.repos.map(repoRow) : [none]));
}

async function poll(signal) {
  while (!signal.aborted) {
    try {
      const response = await fetch("/-/cluster/report", {signal});
      if (response.status === 401) return location.reload();
      show(await response.json());
      setPulse("live");
    } catch {
      setPulse("reconnecting");
    }
    await new Promise(resolve => setTimeout(resolve, gapMillis));
  }
}

document.getElementById("plots").append(...plots.map(plot => plot.figure));
whileVisible(() => {
  const polling = new AbortController();
  poll(polling.signal);
  return () => polling.abort();
});
