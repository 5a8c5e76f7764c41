import { createHash, randomUUID } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { mayHideACut, strictFetch } from "./download.js";
import { isAnswer, isShutOut, isUnanswered, KedgeError, notSent, unknownOutcome } from "./error.js";
import type * as types from "./types.js";

const maxAttempts = 8;
/** A change that others keep overtaking is sent anew up to this many times. Each time, one of those has succeeded. */
const maxRounds = 256;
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

/** Returns the key for a change that is sent anew. A repeat of the call meets the same keys, and so its answer. */
function nextKey(key: unknown): string {
  return createHash("sha256").update(String(key)).digest("hex");
}

function isOvertaken(error: unknown): error is KedgeError {
  return error instanceof KedgeError && error.details.overtaken === true;
}

export function pause(attempt: number, signal?: AbortSignal): Promise<void> {
  return setTimeout(firstPauseMilliseconds * 2 ** (Math.min(attempt, maxAttempts) - 1), undefined, { signal });
}

export class Transport {
  readonly server: string;
  readonly #token: string | undefined;
  readonly #fetch: typeof fetch;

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

  protected async json<T>(call: Call): Promise<T> {
    const namesNoPosition = (call.options.since ?? null) === null;
    // Each attempt must be the same request, even if the caller goes on to change the body.
    const copyBody = () => JSON.parse(JSON.stringify(call.body));
    switch (call.guard) {
      case "key":
        if (call.body?.dry_run) return this.#once({ ...call, guard: "harmless" });
        return this.#untilCurrent(call, copyBody(), namesNoPosition ? maxRounds : 1);
      case "repeat":
        return this.#untilAnswered({ ...call, body: copyBody() });
      case "since":
        if (namesNoPosition) return this.#fromNow(call);
        break;
      case "free_since": {
        const repo = String(call.body?.name ?? call.names.repo);
        for (const name of [repo, call.names.repo]) if (name) checkRepo(name);
        if (call.path.startsWith("repos/{repo}/") && repo !== call.names.repo && namesNoPosition) {
          call = { ...call, source: { repo: String(call.names.repo) } };
        }
        call = withDefault(call, "free_since", await this.#position({ ...call, names: { repo } }));
        if (call.source) {
          const since = call.source.position || (await this.#position(call)) || (await this.#describe(call));
          call = withDefault(call, "since", since);
        }
      }
    }
    return this.#once(call);
  }

  async #fromNow<T>(asked: Call): Promise<T> {
    let call = withDefault(asked, "since", await this.#describe(asked));
    for (let round = 1; ; round++) {
      try {
        return await this.#once(call);
      } catch (error) {
        if (!isOvertaken(error) || round === maxRounds) throw error;
        // Only a deletion is overtaken. The pause lets it through in a busy repository.
        call = { ...call, options: { ...call.options, since: error.details.position, pause: true } };
      }
    }
  }

  /** Sends an overtaken change anew, from a new position. A caller that has given up sends nothing more. */
  async #untilCurrent<T>(call: Call, body: Record<string, unknown>, rounds: number): Promise<T> {
    body.idempotency_key ||= randomUUID();
    for (let round = 1; ; round++) {
      const source = body.source_repo ? { repo: String(body.source_repo) } : undefined;
      try {
        return await this.#untilAnswered({ ...call, body, source });
      } catch (error) {
        if (!isOvertaken(error) || round === rounds) throw error;
        body.idempotency_key = nextKey(body.idempotency_key);
        if (error.details.source) body.source = error.details.source;
      }
    }
  }

  /** Shared hooks and limits belong to no repository, and their lists have positions of their own. */
  async #describe({ path: changed, names, options: { signal }, source }: Call): Promise<number> {
    const path = "repo" in names ? "repos/{repo}" : changed;
    const call: Call = { method: "GET", path, guard: "harmless", names, options: { signal }, source };
    return (await this.#once<types.Repo>(call)).position;
  }

  /** Returns the end of a name's log, or 0 if it has none, or the token does not cover it. */
  async #position(call: Call, mustBeUsed = false): Promise<number> {
    try {
      return await this.#describe(call);
    } catch (error) {
      // A token that one server refuses may still be good on another, so nothing more is sent with it.
      if (!(error instanceof KedgeError) || isShutOut(error) || !isAnswer(error, false)) throw error;
      if (mustBeUsed && error.status === 404 && !error.details.position) throw error;
      return error.details.position ?? 0;
    }
  }

  async #untilAnswered<T>(asked: Call): Promise<T> {
    const { signal } = asked.options;
    let call: Call | undefined;
    let isDoubted = false;
    for (let attempt = 1; ; attempt++) {
      try {
        if (attempt > 1) await pause(attempt - 1, signal);
        // All attempts name one position, so that none passes for a new request.
        call ??= withDefault(asked, "since", (await this.#position(asked, true)) || undefined);
        return await this.#once(call);
      } catch (error) {
        // Access that was good a moment ago may also have been good for a copy that a proxy has sent.
        isDoubted ||= call !== undefined && (isUnanswered(error) || isShutOut(error));
        const isAnswered = isAnswer(error, isDoubted);
        if (isAnswered && (asked.guard === "key" || !isDoubted)) throw error;
        if (isAnswered || isShutOut(error) || attempt === maxAttempts || signal?.aborted) {
          throw call ? unknownOutcome(error) : error;
        }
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
