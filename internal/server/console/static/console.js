// What pages do after they have loaded. All but the cluster's work without it.

export function setPulse(state) {
  const pulse = document.getElementById("pulse");
  pulse.textContent = pulse.dataset.state = state;
}

// whileVisible keeps a hidden tab from costing the server anything. Start returns
// what stops it.
export function whileVisible(start) {
  let stop = document.hidden ? null : start();
  document.addEventListener("visibilitychange", () => {
    stop?.();
    stop = document.hidden ? null : start();
  });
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
    const html = await (await fetch(url)).text();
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
  const maxRows = 200, retryMillis = 5000;
  const url = new URL(list.dataset.live, location), older = document.getElementById("older");
  let source, retry;

  function show({position, rows, skipped}) {
    setPulse("live");
    url.searchParams.set("after", position);
    document.getElementById("position").textContent = position;
    if (skipped) list.replaceChildren();
    list.classList.add("live");
    list.insertAdjacentHTML("afterbegin", rows);
    if (!skipped && list.children.length <= maxRows) return;
    while (list.children.length > maxRows) list.lastElementChild.remove();
    older.href = "?before=" + (list.lastElementChild?.dataset.position ?? position);
    older.hidden = false;
  }

  // After an HTTP error a browser does not reconnect by itself, though the error may be transient.
  function connect() {
    source = new EventSource(url);
    source.onmessage = message => show(JSON.parse(message.data));
    source.onerror = () => {
      setPulse("reconnecting");
      if (source.readyState === EventSource.CLOSED) retry = setTimeout(connect, retryMillis);
    };
  }

  whileVisible(() => {
    connect();
    return () => {
      clearTimeout(retry);
      source.close();
    };
  });
}

document.querySelectorAll("button[data-copy]").forEach(enableCopy);
document.querySelectorAll("form.search").forEach(searchAsTyped);
document.querySelectorAll("#timeline:not([data-live=''])").forEach(followTimeline);
