// Receives a repository's events. Run it as task.ts is run.
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { Client, SignatureError, verifyWebhook } from "kedge-client";

const repo = `example/hooked-${crypto.randomUUID()}`;
const secret = crypto.randomUUID();
let handled = 0;

const receiver = createServer(async (request, response) => {
  try {
    const delivery = verifyWebhook(secret, request.headers["kedge-signature"], await buffer(request));
    for (const event of delivery.events) {
      if (event.position <= handled) continue; // An event may come again.
      console.log(event.kind, ...(event.updates ?? []).map((update) => update.ref));
      handled = event.position;
    }
    response.writeHead(204).end();
    receiver.emit("handled");
  } catch (error) {
    response.writeHead(error instanceof SignatureError ? 401 : 500).end();
  }
});
await once(receiver.listen(0, "127.0.0.1"), "listening");

const platform = new Client(process.env.KEDGE_SERVER ?? "", process.env.KEDGE_TOKEN);
await platform.createRepo(repo);
const hook = await platform.createHook(repo, {
  url: `http://127.0.0.1:${(receiver.address() as AddressInfo).port}`,
  secret,
});
const commit = await platform.createCommit(repo, {
  branch: "main",
  message: "Begin",
  files: [{ path: "README", content: "Hello\n" }],
});
while (handled < commit.position) await once(receiver, "handled");
await platform.deleteHook(repo, hook.id);
receiver.close();
