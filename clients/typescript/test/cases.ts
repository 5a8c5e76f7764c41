// Makes the calls in clients/cases.json, and prints their results for cases_test.go.

import { readFileSync } from "node:fs";
import { Client, KedgeError } from "kedge-client";

const [file, server] = process.argv.slice(2);

async function* perform(client: Client, [operation, repo, ...args]: string[]): AsyncGenerator<string> {
  switch (operation) {
    case "file":
      return yield (await client.getFile(repo, args[1], { ref: args[0] })).text();
    case "commit":
      return yield (await client.createCommit(repo, { branch: "main", message: "work", idempotency_key: args[0] })).id;
    case "land":
      return yield (await client.land(repo, { source: "topic", target: "main" })).id;
    case "revert":
      return yield ((await client.revert(repo, { commit: "abc", target: "main" })) as { id: string }).id;
    case "report":
      await client.reportCheck(repo, { commit: "abc", name: "ci", state: "success" });
      return yield "done";
    case "configure":
      await client.changeSettings(repo, { revision: 1 });
      return yield "done";
    case "create":
      await client.createRepo(repo);
      return yield "done";
    case "fork":
      await client.fork(repo, { name: args[0] });
      return yield "done";
    case "delete":
      await client.deleteRepo(repo);
      return yield "done";
    case "cancel":
      await client.cancelWait(repo, args[0]);
      return yield "done";
    case "audit":
      for await (const event of client.iterAudit(repo, { actor: args[0] })) yield event.kind;
      return;
    case "suspend":
      return yield String((await client.changeOwner(repo, { suspended: true })).servers_unheard);
    case "revoke-subject":
      return yield String((await client.revokeToken({ subject: repo })).servers_unheard);
    case "purge":
      return yield* (await client.purge(repo, { objects: [] })).purged;
    case "forks":
      for await (const fork of client.iterForks(repo)) yield fork.name;
      return;
    case "candidates":
      return yield* client.candidates(repo, "main");
    case "waits":
      for await (const wait of client.iterWaits(repo)) yield wait.source;
      return;
    case "grep":
      for await (const found of client.iterGrep(repo, { pattern: args[0] })) yield found.path;
      return;
    default:
      return yield `no operation ${operation}`;
  }
}

async function result({ call }: { call: string[] }, number: number): Promise<string[]> {
  const got: string[] = [];
  try {
    for await (const item of perform(new Client(server, String(number)), call)) got.push(item);
  } catch (error) {
    got.push(error instanceof KedgeError ? `!${error.code}` : "!other");
  }
  return got;
}

console.log(JSON.stringify(await Promise.all(JSON.parse(readFileSync(file, "utf8")).map(result))));
