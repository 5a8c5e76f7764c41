// What pages do after they have loaded. All but the cluster's work without it.

// answerMillis is how long a live page waits before it says that it is out of date.
const answerMillis = 5000;

// setTrouble says why the page is out of date, or with no reason, that it is live.
function setTrouble(reason, updated) {
  const pulse = document.getElementById("pulse"), trouble = document.getElementById("trouble");
  pulse.textContent = pulse.dataset.state = reason ? "reconnecting" : "live";
  trouble.hidden = !reason;
  trouble.textContent = reason ? `Not updated since ${updated.toLocaleTimeString()}: ${reason}` : "";
}

// reasonOf reads one of the console's error pages. A proxy's has only its status.
async function reasonOf(response) {
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  return page.getElementById("reason")?.textContent ?? `the answer had status ${response.status}.`;
}

// A reload would cancel the way to the page that follows a sign-out.
let signingOut = false;
document.querySelector(".top form")?.addEventListener("submit", () => signingOut = true);

// keepLive fetches url() again and again, and shows each answer. Every request carries the
// present cookie, so none outlasts the session. A hidden tab costs the server nothing.
export async function keepLive(url, gapMillis, show) {
  const giveUpMillis = 15_000, silent = "the server does not answer.";
  let updated = new Date();
  for (;;) {
    while (document.hidden) await new Promise(resolve => document.addEventListener("visibilitychange", resolve, {once: true}));
    const overdue = setTimeout(() => setTrouble(silent, updated), answerMillis);
    try {
      const response = await fetch(url(), {signal: AbortSignal.timeout(giveUpMillis)});
      if (response.status === 401) return signingOut || location.reload();
      if (response.ok) {
        show(await response.json());
        updated = new Date();
      }
      setTrouble(response.ok ? "" : await reasonOf(response), updated);
    } catch {
      setTrouble(silent, updated);
    }
    clearTimeout(overdue);
    await new Promise(resolve => setTimeout(resolve, gapMillis));
  }
}

function enableCopy(button) {
  button.hidden = !navigator.clipboard;
  button.addEventListener("click", async () => {
    await navigator.clipboard.writeText(button.dataset.copy);
    button.textContent = "Copied";
    setTimeout(() => (button.textContent = "Copy"), 1500);
  });
}

// searchAsTyped fetches the page that the form would lead to, and takes its results.
function searchAsTyped(form) {
  const pauseMillis = 150;
  let timer, latest;
  async function search() {
    const url = (latest = "?" + new URLSearchParams(new FormData(form)));
    const html = await fetch(url).then(response => response.text()).catch(() => "");
    if (url !== latest) return;
    const results = new DOMParser().parseFromString(html, "text/html").getElementById("results");
    if (!results) return form.submit();
    document.getElementById("results").replaceWith(results);
    history.replaceState(null, "", url);
  }
  form.addEventListener("input", () => {
    clearTimeout(timer);
    timer = setTimeout(search, pauseMillis);
  });
}

function followTimeline(list) {
  const maxRows = 200, gapMillis = 1000;
  const url = new URL(list.dataset.live, location), older = document.getElementById("older");

  function show({position, rows, skipped}) {
    url.searchParams.set("after", position);
    document.getElementById("position").textContent = position;
    if (skipped) list.replaceChildren();
    if (rows.trim()) document.getElementById("nothing")?.remove();
    list.classList.add("live");
    list.insertAdjacentHTML("afterbegin", rows);
    if (!skipped && list.children.length <= maxRows) return;
    while (list.children.length > maxRows) list.lastElementChild.remove();
    const query = new URLSearchParams(location.search);
    query.set("before", list.lastElementChild?.dataset.position ?? position);
    older.href = "?" + query;
    older.hidden = false;
  }

  keepLive(() => url, gapMillis, show);
}

document.querySelectorAll("button[data-copy]").forEach(enableCopy);
document.querySelectorAll("form.search").forEach(searchAsTyped);
document.querySelectorAll("#timeline:not([data-live=''])").forEach(followTimeline);
