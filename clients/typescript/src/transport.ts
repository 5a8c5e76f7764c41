import { randomUUID } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { mayHideACut, strictFetch } from "./download.js";
import { hasCode, isAnswer, KedgeError, notSent, unknownOutcome } from "./error.js";
import type * as types from "./types.js";

const maxAttempts = 8;
const firstPauseMilliseconds = 100;

export type Abortable = { signal?: AbortSignal };

interface Call {
  method: string;
  path: string;
  /**
   * How a late or repeated request is kept from applying.
   *
   * harmless: it stores nothing. key: it has an idempotency key, and is repeated until it is answered. repeat: the same,
   * and it needs no key. since, free_since: it is sent once, with the log's position as that parameter. none: nothing can.
   */
  guard: "harmless" | "key" | "repeat" | "since" | "free_since" | "none";
  names: Record<string, string>;
  /** All but the signal go in the query. */
  options: Abortable & Record<string, unknown>;
  body?: Record<string, unknown>;
  content?: Blob;
  /** The caller has named no position, so the client's own only dates the request. */
  mayRace?: boolean;
  /** The repository which is forked or merged from. One call's requests share this. */
  source?: { repo: string; position?: string | null };
}

function withDefault(call: Call, parameter: string, value: unknown): Call {
  return { ...call, options: { ...call.options, [parameter]: call.options[parameter] ?? value } };
}

function encode(value: unknown): string {
  try {
    return encodeURIComponent(String(value));
  } catch {
    throw notSent(`${JSON.stringify(value)} is not Unicode`);
  }
}

function checkRepo(name: string): void {
  const parts = name.split("/");
  if (parts.length !== 2 || parts.includes("") || parts.includes(".")) throw notSent(`"${name}" is not OWNER/NAME`);
}

function target({ path, names, options }: Call): string {
  const filled = path.replace(/\{(\w+)\}/g, (_, name: string) => {
    const value = names[name];
    if (typeof value !== "string") throw notSent(`${name} must be a string`);
    // Any of these could lead to another repository, or another route, than the caller named.
    const parts = value.split("/");
    if (parts.includes("..")) throw notSent(`"${value}" has ".." for a name`);
    if (name === "repo") checkRepo(value);
    return parts.map(encode).join("/");
  });
  const query = Object.entries(options)
    .filter(([name, value]) => name !== "signal" && value !== undefined && value !== null)
    .flatMap(([name, values]) => [values].flat().map((value) => `${encode(name)}=${encode(value)}`));
  return query.length > 0 ? `${filled}?${query.join("&")}` : filled;
}

/** Returns the outcome of a failed change that has no key. Another copy of it may have applied. */
function doubt(call: Call, error: unknown): unknown {
  // A token's scope never changes. But a fork may read a repository that was public a moment ago.
  const outOfScope = hasCode(error, "forbidden") && !call.path.endsWith("/forks");
  if (outOfScope || hasCode(error, "invalid", "unknown_outcome") || !(error instanceof KedgeError)) return error;
  return unknownOutcome(error);
}

export function pause(attempt: number, signal?: AbortSignal): Promise<void> {
  return setTimeout(firstPauseMilliseconds * 2 ** (Math.min(attempt, maxAttempts) - 1), undefined, { signal });
}

export class Transport {
  readonly server: string;
  readonly #token: string | undefined;
  readonly #fetch: typeof fetch;
  /** The Date of the last answer. */
  #seen = "";

  /** The server is a URL with no path, such as http://127.0.0.1:7401. Give a fetch for other timeouts or trust. */
  constructor(server: string, token?: string, options: { fetch?: typeof fetch } = {}) {
    if (!/^https?:\/\//.test(server))
      throw new TypeError("the server must be a URL that starts with http:// or https://");
    this.server = server.replace(/\/$/, "");
    this.#token = token;
    this.#fetch = options.fetch ?? fetch;
  }

  /** Returns a download, whose body fails unless it is whole. */
  protected async bytes(call: Call): Promise<Response> {
    const response = await this.#send(call);
    if (!mayHideACut(response)) return response;
    await response.body?.cancel();
    if (this.#fetch === fetch) return this.#send(call, strictFetch);
    throw new Error("the download has no length and closes its connection, so the given fetch may hide a cut");
  }

  /** Sends a request once, and returns a successful answer with its body unread. */
  async #send(call: Call, send = this.#fetch): Promise<Response> {
    const headers = new Headers();
    if (this.#token) headers.set("Authorization", `Bearer ${this.#token}`);
    if (call.body) headers.set("Content-Type", "application/json");
    if (call.guard === "key") headers.set("Idempotency-Final", "true");
    if (call.mayRace) headers.set("Kedge-May-Race", "true");
    if (call.mayRace) headers.set("Kedge-Seen-At", this.#seen);
    if (call.source) headers.set("Kedge-Source", call.source.repo.split("/").map(encode).join("/"));
    if (call.source?.position) headers.set("Kedge-Source-Position", call.source.position);
    const response = await send(`${this.server}/api/v1/${target(call)}`, {
      method: call.method,
      headers,
      body: call.content ?? JSON.stringify(call.body),
      signal: call.options.signal,
      // A redirect may turn a change into a GET, whose success would say nothing of the change.
      redirect: "manual",
    });
    this.#seen = response.headers.get("Date") ?? this.#seen;
    if (call.source) call.source.position ??= response.headers.get("Kedge-Source-Position");
    if (response.ok) return response;
    const failure = (await response.json().catch(() => undefined)) as Partial<types.Failure> | undefined;
    // A gateway's own errors may be JSON too.
    if (failure?.error?.code && failure.error.status === response.status) throw new KedgeError(failure.error);
    const advice = response.headers.has("Location") ? "; give the server's final address" : "";
    throw new Error(`not the API's answer: ${response.status}${advice}`);
  }

  async #once<T>(call: Call): Promise<T> {
    return (await (await this.#send(call)).json()) as T;
  }

  /** Sends a request with the client's own since. In mid-upgrade a server may not yet take one on the route. */
  async #dated<T>(call: Call): Promise<T> {
    try {
      return await this.#once(call);
    } catch (error) {
      if (!(error instanceof KedgeError) || !error.message.startsWith('unknown query parameter "since"')) throw error;
    }
    return this.#once({ ...call, options: { ...call.options, since: undefined } });
  }

  protected async json<T>(call: Call): Promise<T> {
    const namesNoPosition = (call.options.since ?? null) === null;
    const send = () => (namesNoPosition ? this.#dated<T>(call) : this.#once<T>(call));
    switch (call.guard) {
      case "harmless":
        return this.#once(call);
      case "key":
        if (call.body?.dry_run) return this.#once({ ...call, guard: "harmless" });
        call = { ...call, body: { ...call.body, idempotency_key: call.body?.idempotency_key || randomUUID() } };
        if (call.body?.source_repo) call.source = { repo: String(call.body.source_repo) };
        return this.#untilAnswered({ ...call, mayRace: namesNoPosition });
      case "repeat":
        return this.#untilAnswered(call);
      case "since":
        call = withDefault(call, "since", await this.#describe(call));
        break;
      case "free_since": {
        const repo = String(call.body?.name ?? call.names.repo);
        for (const name of [repo, call.names.repo]) if (name) checkRepo(name);
        if (call.path.startsWith("repos/{repo}/") && repo !== call.names.repo && namesNoPosition) {
          call = { ...call, source: { repo: String(call.names.repo) } };
        }
        const { position, isFree } = await this.#position({ ...call, names: { repo } });
        call = withDefault(call, "free_since", position);
        if (call.source) {
          const since = call.source.position || (await this.#position(call)).position || (await this.#describe(call));
          call = withDefault(call, "since", since);
        }
        if (!isFree) return send(); // Every copy of it must be refused.
      }
    }
    try {
      return await send();
    } catch (error) {
      const deletes = call.method === "DELETE" && call.path === "repos/{repo}";
      if (!deletes || !namesNoPosition || !hasCode(error, "conflict")) throw doubt(call, error);
    }
    // A busy repository has always changed. Only a caller who is still waiting sends the request that may pass that.
    return this.json({ ...call, guard: "none", mayRace: true });
  }

  /** Shared hooks and limits belong to no repository, and their lists have positions of their own. */
  async #describe({ path: changed, names, options: { signal }, source }: Call): Promise<number> {
    const path = "repo" in names ? "repos/{repo}" : changed;
    const call: Call = { method: "GET", path, guard: "harmless", names, options: { signal }, source };
    return (await this.#once<types.Repo>(call)).position;
  }

  /** Returns the end of a name's log, or 0 if the token does not cover it. */
  async #position(call: Call): Promise<{ position: number; isFree: boolean }> {
    try {
      return { position: await this.#describe(call), isFree: false };
    } catch (error) {
      // A token that one server refuses may still be good on another, so nothing more is sent with it.
      if (!(error instanceof KedgeError) || error.code === "unauthenticated" || !isAnswer(error, 1)) throw error;
      return { position: error.details.position ?? 0, isFree: error.status === 404 };
    }
  }

  async #untilAnswered<T>(asked: Call): Promise<T> {
    // Each attempt must be the same request, even if the caller goes on to change the body.
    let call: Call = { ...asked, body: JSON.parse(JSON.stringify(asked.body)) };
    const { signal } = call.options;
    let sent = 0;
    for (let attempt = 1; ; attempt++) {
      try {
        if (attempt > 1) await pause(attempt - 1, signal);
        // All attempts name one position, so that none passes for a new request.
        if (sent === 0) call = withDefault(call, "since", (await this.#position(call)).position || undefined);
        sent++;
        return await this.#once(call);
      } catch (error) {
        // A token that was good a moment ago may also have been good for a copy, which a proxy sent.
        const justEnded = sent > 0 && hasCode(error, "unauthenticated");
        if (isAnswer(error, sent) && !justEnded) throw sent > 0 && call.guard === "repeat" ? doubt(call, error) : error;
        if (justEnded || attempt === maxAttempts || signal?.aborted) throw sent > 0 ? unknownOutcome(error) : error;
      }
    }
  }

  protected async *items<T>(call: Call, field: string, pins: boolean): AsyncGenerator<T, void> {
    for (;;) {
      const page = await this.#once<Record<string, unknown>>(call);
      yield* page[field] as T[];
      if (page.next === undefined) return;
      call = { ...call, options: { ...call.options, after: page.next } };
      if (pins) call = withDefault(call, "at", page.position);
    }
  }

  protected async job<T>(call: Call): Promise<T> {
    for (;;) {
      const lines = (await (await this.#send(call)).text()).trim().split("\n");
      const last: { report?: T; error?: types.Error } = JSON.parse(lines.at(-1) || "{}");
      if (last.report) return last.report;
      if (!last.error) throw new Error("the answer ended before the job did");
      if (last.error.code !== "queued") throw new KedgeError(last.error); // Asking again keeps its place in the queue.
    }
  }
}
