import { API } from "./api.js";
import { hasCode, isAnswer, KedgeError, notSent } from "./error.js";
import { type Abortable, pause } from "./transport.js";
import type * as types from "./types.js";

const pollSeconds = "30";
const pageEvents = 1000;

/**
 * Calls one server.
 *
 * A refusal is a KedgeError. After any other error, as after "unknown_outcome", a change may have been made.
 */
export class Client extends API {
  /** Merges now, and returns the target's new value. A conflict is a KedgeError that has the paths. */
  async land(repo: string, landing: types.NewMerge, options: Abortable = {}): Promise<types.Committed> {
    if (landing.dry_run || landing.wait_for_checks) throw notSent("for dry_run or wait_for_checks, call merge");
    return (await this.merge(repo, landing, options)) as types.Committed;
  }

  /** Yields each event after a position, once and in order, for ever. Once it has begun, it outlasts outages. */
  async *follow(
    repo: string,
    options: { after?: number; ref?: string } & Abortable = {},
  ): AsyncGenerator<types.Event, never> {
    const page = await this.events(repo, { ...options, limit: pageEvents });
    yield* page.events;
    return yield* this.poll(repo, page.cursor, options);
  }

  private async *poll(
    repo: string,
    start: number,
    options: { ref?: string } & Abortable,
  ): AsyncGenerator<types.Event, never> {
    for (let failures = 0, after = start; ;) {
      let page: types.Events;
      try {
        page = await this.events(repo, { ...options, after, limit: pageEvents, wait: pollSeconds });
      } catch (error) {
        if (isAnswer(error, false) || hasCode(error, "damaged") || options.signal?.aborted) throw error;
        await pause(++failures, options.signal);
        continue;
      }
      failures = 0;
      after = page.cursor;
      yield* page.events;
    }
  }

  /** Yields the commits that a branch's merge queue needs to have tested, and then each new one, for ever. */
  async *candidates(repo: string, branch: string, options: Abortable = {}): AsyncGenerator<string, void> {
    const folder = `refs/queue/${branch.replace(/^refs\/heads\//, "")}/`;
    const page = await this.listRefs(repo, { ...options, prefix: folder, limit: pageEvents });
    for (const ref of page.refs) if (ref.name === folder + ref.id) yield ref.id;
    for await (const event of this.poll(repo, page.position, { ...options, ref: `${folder}*` })) {
      for (const update of event.updates ?? []) if (update.ref === folder + update.new) yield update.new;
    }
  }

  /** Resolves once the landing that began to wait for its checks at a position has landed or been dropped. */
  async outcome(repo: string, source: string, position: number, options: Abortable = {}): Promise<types.Wait> {
    // The event that begins it may end it too.
    for await (const event of this.follow(repo, { ...options, after: position - 1, ref: source })) {
      const wait = event.waits?.find((wait) => wait.position === position && wait.state !== "waiting");
      if (wait) return wait;
      if (event.kind === "undelete") break;
    }
    throw new KedgeError({ status: 404, code: "not_found", message: "the repository was deleted meanwhile" });
  }
}
